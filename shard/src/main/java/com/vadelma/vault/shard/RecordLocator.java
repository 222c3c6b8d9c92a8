package com.vadelma.vault.shard;

import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.RecordTag;
import java.nio.ByteBuffer;

/** Maps record ids to tags and tags to shards. Not thread-safe: use one per thread. */
public final class RecordLocator {
  private final KeyedHash hash;

  public RecordLocator(Keyring keyring) {
    hash = new KeyedHash(keyring, "record-tag");
  }

  public RecordTag computeTag(byte[] id) {
    ByteBuffer digest = hash.computeHash(id);
    return new RecordTag(digest.getLong(), digest.getInt());
  }

  public static int selectShard(RecordTag tag, int shardCount) {
    return Integer.remainderUnsigned(tag.low(), shardCount);
  }
}
