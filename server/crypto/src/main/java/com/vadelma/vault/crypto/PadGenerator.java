package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Expands a fresh random seed into pads with AES-256-CTR. The keys cannot reproduce a pad. Not
 * thread-safe.
 */
public final class PadGenerator {
  private static final int SEED_BYTES = 32;
  private static final int BLOCK_BYTES = 16;

  private SecretKey seed;
  private final Cipher cipher = Ciphers.createCipher("AES/CTR/NoPadding");

  private PadGenerator(byte[] seed) {
    this.seed = new SecretKeySpec(seed, "AES");
  }

  /** Draws a new seed. */
  public static PadGenerator generate(SecureRandom random) {
    byte[] seed = new byte[SEED_BYTES];
    random.nextBytes(seed);
    return new PadGenerator(seed);
  }

  /** Creates a generator for {@link #applySeededPad}. */
  public static PadGenerator forSeededPads() {
    return new PadGenerator(new byte[SEED_BYTES]);
  }

  /** Like {@link #applyPad}, for the single pad that a provider stores as {@code padSeed}. */
  public void applySeededPad(byte[] padSeed, byte[] input, byte[] output) {
    seed = new SecretKeySpec(padSeed, "AES");
    applyPad(0, 0, input, output, 0);
  }

  /**
   * Writes {@code input} XOR the pad of ({@code provider}, {@code slot}) to {@code output}. An
   * input of zeros yields the pad itself.
   */
  public void applyPad(int provider, long slot, byte[] input, byte[] output, int outputOffset) {
    // The counter block is slot, provider and a 32-bit block count, so pads under 64 GiB never
    // overlap.
    byte[] counter = ByteBuffer.allocate(BLOCK_BYTES).putLong(slot).putInt(provider).array();
    try {
      cipher.init(Cipher.ENCRYPT_MODE, seed, new IvParameterSpec(counter));
      cipher.doFinal(input, 0, input.length, output, outputOffset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("generating the pad of slot " + slot + " failed", e);
    }
  }
}
