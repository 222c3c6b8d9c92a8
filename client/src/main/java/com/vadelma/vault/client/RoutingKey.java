package com.vadelma.vault.client;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The {@code routing_key} of {@code /v1/routing}, which maps ids to shards. Thread-safe. */
final class RoutingKey {
  private static final String ALGORITHM = "HmacSHA256";

  private final ThreadLocal<Mac> macs;

  RoutingKey(String hexKey) {
    var key = new SecretKeySpec(HexFormat.of().parseHex(hexKey), ALGORITHM);
    macs = ThreadLocal.withInitial(() -> createMac(key));
  }

  private static Mac createMac(SecretKeySpec key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
  }

  int computeShard(byte[] id, int shardCount) {
    byte[] message =
        ByteBuffer.allocate(Integer.BYTES + id.length).putInt(id.length).put(id).array();
    return Integer.remainderUnsigned(
        ByteBuffer.wrap(macs.get().doFinal(message)).getInt(), shardCount);
  }
}
