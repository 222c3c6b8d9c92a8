package com.vadelma.vault.directory.blocks;

import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** The steps of one committed round. Immutable. A {@code stepIndex} counts from its first step. */
public final class TakenRound {
  private final long firstStep;
  private final int[] blocks;
  private final int[] addresses;
  private final byte[] realTiers;

  /** Takes ownership of the arrays. {@code addresses} and {@code realTiers} are by reading step. */
  public TakenRound(long firstStep, int[] blocks, int[] addresses, byte[] realTiers) {
    this.firstStep = firstStep;
    this.blocks = blocks;
    this.addresses = addresses;
    this.realTiers = realTiers;
  }

  public long getFirstStep() {
    return firstStep;
  }

  public int getStepCount() {
    return blocks.length;
  }

  public int getReadingStepCount() {
    return realTiers.length;
  }

  /** Returns the block that the step took, or {@link Addresses#NONE}. It may be removed since. */
  public int getBlock(int stepIndex) {
    return blocks[stepIndex];
  }

  /**
   * Returns the slot that a reading step selected in {@code tier}, or {@link Addresses#NONE} if
   * that level had no array. After an overflow, two steps can have the same address.
   */
  public int getAddress(int stepIndex, int tier) {
    return addresses[stepIndex * Addresses.TIER_COUNT + tier];
  }

  /** Returns a bit for each tier whose slot is a share of the step's block; 0 unless a miss. */
  public int getRealTiers(int stepIndex) {
    return stepIndex < realTiers.length ? realTiers[stepIndex] : 0;
  }

  void writeTo(DataOutputStream output) throws IOException {
    Streams.writeInts(output, blocks);
    Streams.writeInts(output, addresses);
    Streams.writeBytes(output, realTiers);
  }

  static TakenRound readFrom(DataInputStream input, long firstStep) throws IOException {
    return new TakenRound(
        firstStep, Streams.readInts(input), Streams.readInts(input), Streams.readBytes(input));
  }
}
