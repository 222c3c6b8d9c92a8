package com.vadelma.vault.directory.schedule;

import com.vadelma.vault.directory.blocks.Addresses;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Expands a command's seed with AES-256-CTR, so that all replicas make the same choices. */
public final class SeedStream {
  private static final int BUFFER_BYTES = 512;
  private static final byte[] ZEROS = new byte[BUFFER_BYTES];
  private static final IvParameterSpec FIRST_COUNTER = new IvParameterSpec(new byte[16]);

  private final Cipher cipher;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int offset;

  public SeedStream() {
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES-CTR", e);
    }
  }

  /** Starts the stream of a 32-byte {@code seed}. */
  public void setSeed(byte[] seed) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(seed, "AES"), FIRST_COUNTER);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("a seed of " + seed.length + " bytes is no AES key", e);
    }
    offset = BUFFER_BYTES;
  }

  /** Returns a uniform bucket. */
  public int drawBucket() {
    return (drawByte() << Byte.SIZE | drawByte()) & (Addresses.BUCKET_COUNT - 1);
  }

  /** Returns 0 or 1. */
  int drawBit() {
    return drawByte() & 1;
  }

  private int drawByte() {
    if (offset == BUFFER_BYTES) {
      fillBuffer();
    }
    return Byte.toUnsignedInt(buffer[offset++]);
  }

  private void fillBuffer() {
    try {
      cipher.update(ZEROS, 0, BUFFER_BYTES, buffer);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR refused a buffer of its input's length", e);
    }
    offset = 0;
  }
}
