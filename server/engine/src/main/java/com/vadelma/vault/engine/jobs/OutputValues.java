package com.vadelma.vault.engine.jobs;

import com.vadelma.vault.crypto.PadStream;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.schedule.PlannedJob.Evictions;
import com.vadelma.vault.storage.arrays.ArrayStore.ValueSource;
import java.util.Arrays;

/**
 * Computes each slot of an output when it is written: a carried share, a closing share or a dummy.
 */
final class OutputValues implements ValueSource {
  private final JobSpecification.Output output;
  private final int padBytes;
  private final int[] ranksByPosition;
  private final SlotBuffer carriedValues;
  private final int firstCarriedIndex;
  private final PadStream dummySlots;
  private final PadStream boundPads;

  /** {@code carriedValues} has the sources of {@code output} from {@code firstCarriedIndex} on. */
  OutputValues(
      JobSpecification.Output output,
      int padBytes,
      int[] ranksByPosition,
      SlotBuffer carriedValues,
      int firstCarriedIndex) {
    this.output = output;
    this.padBytes = padBytes;
    this.ranksByPosition = ranksByPosition;
    this.carriedValues = carriedValues;
    this.firstCarriedIndex = firstCarriedIndex;
    dummySlots = new PadStream(output.padSeed());
    boundPads = new PadStream(output.padSeed());
  }

  @Override
  public void copyValue(int position, byte[] buffer, int offset) {
    int rank = ranksByPosition[position];
    int evictionIndex = rank - output.sources().length;
    if (evictionIndex < 0) {
      carriedValues.copyValue(firstCarriedIndex + rank, buffer, offset);
      if (!output.corrections().isEmpty()) {
        applyCorrection(rank, buffer, offset);
      }
      return;
    }
    byte[] block =
        evictionIndex < output.blocks().size() ? output.blocks().get(evictionIndex) : null;
    if (block == null) {
      dummySlots.copyValue(rank, output.array().valueBytes(), buffer, offset);
    } else {
      writeClosingShare(evictionIndex, block, buffer, offset);
    }
  }

  private void applyCorrection(int rank, byte[] buffer, int offset) {
    byte[] correction = output.corrections().get(rank);
    for (int index = 0; correction != null && index < correction.length; index++) {
      buffer[offset + index] ^= correction[index];
    }
  }

  private void writeClosingShare(int evictionIndex, byte[] block, byte[] buffer, int offset) {
    System.arraycopy(block, 0, buffer, offset, block.length);
    Arrays.fill(buffer, offset + block.length, offset + StoredArray.SHARE_BYTES, (byte) 0);
    Evictions evictions = output.evictions();
    for (int padIndex = 0; padIndex < PlannedJob.PAD_COUNT; padIndex++) {
      boundPads.setSeed(evictions.getPadSeed(evictionIndex, padIndex));
      boundPads.xorPad(evictions.getPadRank(evictionIndex, padIndex), padBytes, buffer, offset);
    }
  }
}
