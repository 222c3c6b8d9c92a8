package com.vadelma.vault.crypto;

/**
 * The dummy slots of one array: AES-256-CTR of its pad seed and the rank. The seed is fresh
 * randomness, so the keyring cannot reproduce a pad. Not thread-safe.
 */
public final class PadStream {
  private final Keystream keystream = new Keystream();
  private final PadExpander expander = new PadExpander();

  public PadStream(byte[] seed) {
    setSeed(seed);
  }

  /** Switches to another array, which is several times cheaper than a new instance. */
  public void setSeed(byte[] seed) {
    if (seed.length != Keystream.KEY_BYTES) {
      throw new IllegalArgumentException("seed has " + seed.length + " bytes, not 32");
    }
    keystream.setKey(seed, 0);
  }

  /** Writes the value of the dummy slot {@code rank} to {@code target}. */
  public void copyValue(int rank, int valueBytes, byte[] target, int offset) {
    System.arraycopy(keystream.generateSegment(rank, valueBytes), 0, target, offset, valueBytes);
  }

  /** XORs the 1,008-byte pad for which the dummy slot {@code rank} stands into {@code target}. */
  public void xorPad(int rank, int valueBytes, byte[] target, int offset) {
    byte[] value = keystream.generateSegment(rank, valueBytes);
    expander.xorShare(value, 0, valueBytes, target, offset, Keystream.SEGMENT_BYTES);
  }
}
