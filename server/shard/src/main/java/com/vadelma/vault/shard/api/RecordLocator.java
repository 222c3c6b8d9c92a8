package com.vadelma.vault.shard.api;

import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.network.ShardHash;

/**
 * Maps record ids to tags and tags to shards. Not thread-safe: use one per thread.
 *
 * <p>The low 32 bits of a tag select the shard and have a key of their own, so a client with that
 * routing key can compute shards but not tags.
 */
public final class RecordLocator {
  private static final String ROUTING_PURPOSE = "record-routing";

  private final KeyedHash hash;
  private final ShardHash routingHash;

  public RecordLocator(Keyring keyring) {
    hash = new KeyedHash(keyring, "record-tag");
    routingHash = new ShardHash(deriveRoutingKey(keyring));
  }

  public static byte[] deriveRoutingKey(Keyring keyring) {
    return KeyedHash.deriveKey(keyring, ROUTING_PURPOSE).getEncoded();
  }

  public RecordTag computeTag(byte[] id) {
    return new RecordTag(hash.computeHash(id).getLong(), routingHash.computeHash(id));
  }
}
