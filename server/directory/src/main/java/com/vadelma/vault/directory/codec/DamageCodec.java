package com.vadelma.vault.directory.codec;

import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Serializes damage. Every rank has a fixed width, and a job's references are padded with zeros, so
 * that the size of the backup does not show which slots are live.
 *
 * <pre>
 * set damage: counter (8) | provider (1) | state (1) | rank count (4) | ranks (4 each)
 * reference:  output index (4) | rank (4) | counter (8) | provider (4) | rank (4) | share offset (4)
 * job damage: bitmaps | padded count (4) | added (4) | removed (4) | references | padding
 * </pre>
 */
final class DamageCodec {
  private static final int HEADER_BYTES = 13;
  private static final int MAX_BITMAP_HEADER_BYTES = 5;
  private static final int REFERENCE_BYTES = 28;

  private DamageCodec() {}

  static int computeMaxBytes(JobDamage damage) {
    int count = damage.added().size() + damage.removed().size();
    int bitmapBytes =
        damage.zeroedRanks().stream()
            .mapToInt(words -> MAX_BITMAP_HEADER_BYTES + Long.BYTES * words.length)
            .sum();
    return HEADER_BYTES + bitmapBytes + REFERENCE_BYTES * count + computePaddingBytes(damage);
  }

  private static int computePaddingBytes(JobDamage damage) {
    int paddedCount = Math.clamp(damage.paddedCount(), 0, JobDamage.MAX_PADDED_COUNT);
    return REFERENCE_BYTES
        * Math.max(0, paddedCount - damage.added().size() - damage.removed().size());
  }

  static void writeSetDamage(FieldWriter output, Command.SetDamage damage) {
    output.writeFixedLong(damage.counter());
    output.writeByte(damage.provider());
    output.writeByte(damage.state().ordinal());
    output.writeFixedInt(damage.ranks().length);
    Arrays.stream(damage.ranks()).forEach(output::writeFixedInt);
  }

  static Command.SetDamage readSetDamage(FieldReader input) {
    long counter = input.readFixedLong();
    int provider = input.readByte();
    SlotState state = SlotState.values()[input.readByte()];
    int[] ranks = new int[input.checkCount(input.readFixedInt())];
    Arrays.setAll(ranks, _ -> input.readFixedInt());
    return new Command.SetDamage(counter, provider, ranks, state);
  }

  private static void writeSlot(FieldWriter output, SlotId slot) {
    output.writeFixedLong(slot.counter());
    output.writeFixedInt(slot.provider());
    output.writeFixedInt(slot.rank());
  }

  private static SlotId readSlot(FieldReader input) {
    return new SlotId(input.readFixedLong(), input.readFixedInt(), input.readFixedInt());
  }

  static void writeJobDamage(FieldWriter output, JobDamage damage) {
    output.writeList(damage.zeroedRanks(), output::writeLongs);
    output.writeFixedInt(damage.paddedCount());
    output.writeFixedInt(damage.added().size());
    output.writeFixedInt(damage.removed().size());
    damage.added().forEach(reference -> writeReference(output, reference));
    damage.removed().forEach(reference -> writeReference(output, reference));
    output.writeZeros(computePaddingBytes(damage));
  }

  static JobDamage readJobDamage(FieldReader input) {
    List<long[]> zeroedRanks = input.readList(input::readLongs);
    int paddedCount = input.readFixedInt();
    int addedCount = input.readFixedInt();
    int removedCount = input.readFixedInt();
    var damage =
        new JobDamage(
            zeroedRanks,
            paddedCount,
            readReferences(input, addedCount),
            readReferences(input, removedCount));
    input.skipBytes(computePaddingBytes(damage));
    return damage;
  }

  private static void writeReference(FieldWriter output, RankReference reference) {
    output.writeFixedInt(reference.outputIndex());
    output.writeFixedInt(reference.rank());
    writeSlot(output, reference.reference().slot());
    output.writeFixedInt(reference.reference().shareOffset());
  }

  private static List<RankReference> readReferences(FieldReader input, int count) {
    var references = new ArrayList<RankReference>(input.checkCount(count));
    while (references.size() < count) {
      references.add(
          new RankReference(
              input.readFixedInt(),
              input.readFixedInt(),
              new MissingSlotReference(readSlot(input), input.readFixedInt())));
    }
    return references;
  }
}
