package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Seals the items of one shard's directory backup with AES-256-SIV. Not thread-safe.
 *
 * <p>An item's header holds only positions, sizes and times. Its key derives from the index secret,
 * so a gateway with an outdated keyring can still tell how far the backup goes, and which
 * generation it lacks. A body's key derives from that generation.
 */
public final class BackupSealer {
  /** The bytes that sealing adds. */
  public static final int OVERHEAD_BYTES = AesCmac.BLOCK_BYTES;

  private final int shard;
  private final AesSiv headerCipher;

  public BackupSealer(Keyring keyring, int shard) {
    this.shard = shard;
    var key = ByteBuffer.allocate(AesSiv.KEY_BYTES);
    for (int half = 0; half < 2; half++) {
      key.put(keyring.deriveIndexKey("backup-header/" + shard + "/" + half, "AES").getEncoded());
    }
    headerCipher = new AesSiv(key.array());
  }

  public byte[] sealHeader(byte[] associatedData, byte[] header) {
    return headerCipher.sealMessage(associatedData, header);
  }

  /** Returns null if {@code sealed} is not authentic. */
  public byte @Nullable [] openHeader(byte[] associatedData, byte[] sealed) {
    return headerCipher.openMessage(associatedData, sealed);
  }

  public byte[] sealBody(Keyring keyring, int generation, byte[] associatedData, byte[] body) {
    return createBodyCipher(keyring, generation).sealMessage(associatedData, body);
  }

  /** Returns null if {@code sealed} is not authentic. */
  public byte @Nullable [] openBody(
      Keyring keyring, int generation, byte[] associatedData, byte[] sealed) {
    return createBodyCipher(keyring, generation).openMessage(associatedData, sealed);
  }

  /** Bodies are few and large, so no cipher is cached, and none outlives a retired generation. */
  private AesSiv createBodyCipher(Keyring keyring, int generation) {
    return new AesSiv(
        keyring.deriveGenerationBytes(generation, "backup-body/" + shard, AesSiv.KEY_BYTES));
  }
}
