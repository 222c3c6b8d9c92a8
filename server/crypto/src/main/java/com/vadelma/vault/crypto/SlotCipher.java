package com.vadelma.vault.crypto;

import java.nio.ByteBuffer;

/**
 * Seals the slots of one shard at one provider with AES-256-SIV, in batches. Not thread-safe.
 *
 * <p>The associated data is the extent's name and the slot's position, in the layout of {@link
 * ArrayLabels}. So a forged, moved or old slot fails, and a share that a job carries gets new
 * bytes. If a position is sealed twice, as after the restore of a memory image, the two slots
 * reveal only whether their values are equal.
 *
 * <p>A <em>key group</em> of 2^20 consecutive extents shares a key, so that one batch can open the
 * slots of many arrays. A full shard seals about 2^39 blocks under it, which bounds an attacker's
 * advantage by about 2^-50.
 *
 * <pre>
 * slot: synthetic IV (16) | ciphertext
 * </pre>
 */
public final class SlotCipher {
  /** The bytes by which a slot is longer than its value. */
  public static final int OVERHEAD_BYTES = AesCmac.BLOCK_BYTES;

  public static final int MAX_BATCH_SIZE = AesSiv.MAX_BATCH_SIZE;

  private static final int KEY_GROUP_BITS = 20;
  private static final int ID_BYTES = 2 * Long.BYTES;

  private final AesSiv siv;
  private final ByteBuffer ids = ByteBuffer.allocate(MAX_BATCH_SIZE * ID_BYTES);

  public SlotCipher(Keyring keyring, int generation, int shard, int provider, long keyGroup) {
    String purpose = "slot/" + shard + "/" + provider + "/" + keyGroup;
    siv = new AesSiv(keyring.deriveGenerationBytes(generation, purpose, AesSiv.KEY_BYTES));
  }

  public static long getKeyGroup(long counter) {
    return counter >>> KEY_GROUP_BITS;
  }

  /** Sets the associated data of the slot at {@code index} of the next batch. */
  public void setSlotId(int index, long epoch, long counter, int position) {
    ids.putLong(index * ID_BYTES, epoch);
    ids.putLong(index * ID_BYTES + Long.BYTES, ArrayLabels.packIndex(counter, position));
  }

  /** Seals the first {@code count} concatenated {@code values} to consecutive {@code slots}. */
  public void sealSlots(int count, byte[] values, int valueBytes, byte[] slots, int slotsOffset) {
    siv.sealBatch(count, ids.array(), ID_BYTES, values, valueBytes, slots, slotsOffset);
  }

  /**
   * Opens the first {@code count} concatenated {@code slots} to consecutive {@code values}.
   *
   * @return a bit for each authentic slot; the values of the others are zeros
   */
  public int openSlots(int count, byte[] slots, byte[] values, int valueBytes) {
    return siv.openBatch(count, ids.array(), ID_BYTES, slots, values, valueBytes);
  }
}
