package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * The secret order of an array's slots, which maps ranks to positions. Immutable.
 *
 * <p>It is a Feistel network on pairs of digits below ceil(sqrt(size)), with cycle walking. Its
 * round functions are tables of AES-CTR output, so it takes 48 sqrt(size) bytes.
 */
public final class Permutation {
  private static final int ROUND_COUNT = 24;
  private static final int MAX_SIZE = 1 << 30;

  private final int size;
  private final int radix;
  private final char[] roundTables;

  private Permutation(byte[] key, int size) {
    this.size = size;
    radix = (int) Math.ceil(Math.sqrt(size));
    roundTables = new char[ROUND_COUNT * radix];
    var keystream = new Keystream();
    keystream.setKey(key, 0);
    var segment = ByteBuffer.allocate(0);
    for (int index = 0; index < roundTables.length; index++) {
      if (!segment.hasRemaining()) {
        segment = ByteBuffer.wrap(keystream.generateSegment(index, Keystream.SEGMENT_BYTES));
      }
      // 64 bits for each digit keep the bias below 2^-49.
      roundTables[index] = (char) Math.unsignedMultiplyHigh(segment.getLong(), radix);
    }
  }

  /** Returns the permutation of {@code size} slots of the array with the given name. */
  public static Permutation forArray(
      Keyring keyring,
      int shard,
      int provider,
      long epoch,
      long counter,
      int keyGeneration,
      int size) {
    if (size < 1 || size > MAX_SIZE) {
      throw new IllegalArgumentException("size is " + size + ", not from 1 to " + MAX_SIZE);
    }
    String purpose = "permutation/" + shard + "/" + provider + "/" + epoch + "/" + counter;
    return new Permutation(
        keyring.deriveGenerationBytes(keyGeneration, purpose, Keystream.KEY_BYTES), size);
  }

  public int getPosition(int rank) {
    return walkCycle(computeImage(Objects.checkIndex(rank, size)));
  }

  private int walkCycle(int image) {
    int value = image;
    while (value >= size) {
      value = computeImage(value);
    }
    return value;
  }

  private int computeImage(int value) {
    int left = value / radix;
    int right = value % radix;
    for (int offset = 0; offset < roundTables.length; offset += radix) {
      int sum = addDigits(left, roundTables[offset + right]);
      left = right;
      right = sum;
    }
    return left * radix + right;
  }

  /**
   * Replaces each of {@code ranks} by its position in the permutation with the same index.
   *
   * <p>The 24 table loads of one rank depend on each other, and most miss the processor's cache. So
   * this runs each Feistel round for all ranks, whose loads then overlap.
   */
  public static void convertRanksToPositions(Permutation[] permutations, int[] ranks) {
    int[] left = new int[ranks.length];
    int[] right = new int[ranks.length];
    for (int index = 0; index < ranks.length; index++) {
      Permutation permutation = permutations[index];
      left[index] = Objects.checkIndex(ranks[index], permutation.size) / permutation.radix;
      right[index] = ranks[index] % permutation.radix;
    }
    for (int round = 0; round < ROUND_COUNT; round += 2) {
      applyRoundOfEach(permutations, round, left, right);
      applyRoundOfEach(permutations, round + 1, right, left);
    }
    for (int index = 0; index < ranks.length; index++) {
      Permutation permutation = permutations[index];
      ranks[index] = permutation.walkCycle(left[index] * permutation.radix + right[index]);
    }
  }

  private static void applyRoundOfEach(
      Permutation[] permutations, int round, int[] targets, int[] arguments) {
    for (int index = 0; index < targets.length; index++) {
      Permutation permutation = permutations[index];
      int digit = permutation.roundTables[round * permutation.radix + arguments[index]];
      targets[index] = permutation.addDigits(targets[index], digit);
    }
  }

  /** Returns the position of each rank, faster than {@link #getPosition} could. */
  public int[] computePositions() {
    int[] images = computeImages();
    int[] positions = new int[size];
    for (int rank = 0; rank < size; rank++) {
      int value = images[rank];
      while (value >= size) {
        value = images[value];
      }
      positions[rank] = value;
    }
    return positions;
  }

  /** Returns the rank at each position. */
  public int[] computeRanks() {
    int[] positions = computePositions();
    int[] ranks = new int[size];
    for (int rank = 0; rank < size; rank++) {
      ranks[positions[rank]] = rank;
    }
    return ranks;
  }

  /** Runs each round on a whole row of values, so that no load waits for the previous one. */
  private int[] computeImages() {
    int[] images = new int[radix * radix];
    int[] left = new int[radix];
    int[] right = new int[radix];
    for (int row = 0; row < radix; row++) {
      Arrays.fill(left, row);
      Arrays.setAll(right, column -> column);
      for (int offset = 0; offset < roundTables.length; offset += 2 * radix) {
        applyRound(offset, left, right);
        applyRound(offset + radix, right, left);
      }
      for (int column = 0; column < radix; column++) {
        images[row * radix + column] = left[column] * radix + right[column];
      }
    }
    return images;
  }

  private void applyRound(int tableOffset, int[] targets, int[] arguments) {
    for (int column = 0; column < targets.length; column++) {
      targets[column] = addDigits(targets[column], roundTables[tableOffset + arguments[column]]);
    }
  }

  /** Has no branch, since a branch on a random sum is mispredicted half of the time. */
  private int addDigits(int first, int second) {
    int difference = first + second - radix;
    return difference + ((difference >> 31) & radix);
  }
}
