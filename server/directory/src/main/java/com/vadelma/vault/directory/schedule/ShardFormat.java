package com.vadelma.vault.directory.schedule;

import com.vadelma.vault.directory.extents.StoredArray;

/** What is fixed when a shard is created. */
public record ShardFormat(int closingProvider, int padBytes) {
  /** Returns the provider of share 0, the closing one, or of the pads 1 to 3. */
  public int getProvider(int shareIndex) {
    if (shareIndex == 0) {
      return closingProvider;
    }
    return shareIndex <= closingProvider ? shareIndex - 1 : shareIndex;
  }

  int getShareIndex(int provider) {
    if (provider == closingProvider) {
      return 0;
    }
    return provider < closingProvider ? provider + 1 : provider;
  }

  int getValueBytes(int shareIndex) {
    return shareIndex == 0 ? StoredArray.SHARE_BYTES : padBytes;
  }
}
