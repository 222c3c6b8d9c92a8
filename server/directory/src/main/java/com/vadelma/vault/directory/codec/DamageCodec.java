package com.vadelma.vault.directory.codec;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.damage.SlotId;
import java.util.ArrayList;
import java.util.List;

/**
 * Serializes damage. Every field has a fixed width, and a job's references are padded with zeros to
 * the count of damaged slots, so that the size of the backup does not show which slots are live.
 *
 * <pre>
 * slot:       counter (8) | provider (4) | rank (4)
 * reference:  output index (4) | rank (4) | slot | share offset (4)
 * job damage: damaged slots (4) | added (4) | removed (4) | references | padding
 * </pre>
 */
final class DamageCodec {
  private static final int HEADER_BYTES = 12;
  private static final int REFERENCE_BYTES = 28;

  private DamageCodec() {}

  static int computeMaxBytes(JobDamage damage) {
    int count = damage.added().size() + damage.removed().size();
    return HEADER_BYTES + REFERENCE_BYTES * count + computePaddingBytes(damage);
  }

  private static int computePaddingBytes(JobDamage damage) {
    int paddedCount = Math.clamp(damage.damagedSlotCount(), 0, Addresses.MAX_SLOT_COUNT);
    return REFERENCE_BYTES
        * Math.max(0, paddedCount - damage.added().size() - damage.removed().size());
  }

  static void writeSlot(FieldWriter output, SlotId slot) {
    output.writeFixedLong(slot.counter());
    output.writeFixedInt(slot.provider());
    output.writeFixedInt(slot.rank());
  }

  static SlotId readSlot(FieldReader input) {
    return new SlotId(input.readFixedLong(), input.readFixedInt(), input.readFixedInt());
  }

  static void writeJobDamage(FieldWriter output, JobDamage damage) {
    output.writeFixedInt(damage.damagedSlotCount());
    output.writeFixedInt(damage.added().size());
    output.writeFixedInt(damage.removed().size());
    damage.added().forEach(reference -> writeReference(output, reference));
    damage.removed().forEach(reference -> writeReference(output, reference));
    output.writeZeros(computePaddingBytes(damage));
  }

  static JobDamage readJobDamage(FieldReader input) {
    int damagedSlotCount = input.readFixedInt();
    int addedCount = input.readFixedInt();
    int removedCount = input.readFixedInt();
    var damage =
        new JobDamage(
            damagedSlotCount,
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
