package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTag;

/**
 * An entry that a log batch or flush writes. Each write makes exactly one of the two outcome calls.
 */
interface OutgoingEntry {
  RecordTag getTag();

  PageEntry getEntry();

  /** Like {@link #isFragment}, it may avoid the cache misses of {@link #getEntry}. */
  default int getEncodedSize() {
    return getEntry().getEncodedSize();
  }

  default boolean isFragment() {
    return getEntry().fragmentIndex() != RecordLocation.WHOLE_RECORD;
  }

  /** Returns the number of entries of its record. */
  int getFragmentCount();

  boolean isRelocation();

  /** All four shares of page {@code slot} are durable; the entry proposes its placement. */
  void onPageDurable(long slot);

  /** The page will never be committed; the entry must go into another. */
  void onPageFailed();
}
