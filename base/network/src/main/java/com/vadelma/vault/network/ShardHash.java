package com.vadelma.vault.network;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Maps record ids to shards, for gateways and clients. Not thread-safe: use one per thread. */
public final class ShardHash {
  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;
  private final ByteBuffer idLength = ByteBuffer.allocate(Integer.BYTES);

  /** {@code routingKey} is the {@code routing_key} of {@code /v1/routing}. */
  public ShardHash(byte[] routingKey) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(routingKey, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
  }

  public int computeHash(byte[] id) {
    mac.update(idLength.putInt(0, id.length).array());
    return ByteBuffer.wrap(mac.doFinal(id)).getInt();
  }

  /**
   * Returns the last of {@code children} whose class has {@code hash}, or else the initial shard.
   */
  public static int selectShard(int hash, int initialShardCount, List<ChildShard> children) {
    for (int index = children.size() - 1; index >= 0; index--) {
      ChildShard child = children.get(index);
      if (Integer.remainderUnsigned(hash, child.modulus()) == child.residue()) {
        return child.shard();
      }
    }
    return selectShard(hash, initialShardCount);
  }

  public static int selectShard(int hash, int shardCount) {
    return Integer.remainderUnsigned(hash, shardCount);
  }
}
