package com.vadelma.vault.engine.failover;

import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One message from a leader to its successor.
 *
 * <pre>
 * update:    format (1) | stream (8) | index (8) | epoch (8) | sequence (8) | mark (16)
 *            | block count (4) | blocks
 * block:     number (4) | length (4) | value | reference count (4) | references
 * reference: counter (8) | provider (4) | rank (4) | share offset (4)
 * </pre>
 *
 * @param epoch with {@code sequence}, the last log entry that the leader had applied
 * @param mark holds once this and all earlier updates of the stream are applied
 */
record BlockUpdate(
    long streamId, long index, long epoch, long sequence, CopyMark mark, List<Block> blocks) {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + 6 * Long.BYTES + Integer.BYTES;
  private static final int BLOCK_HEADER_BYTES = 3 * Integer.BYTES;
  private static final int REFERENCE_BYTES = Long.BYTES + 3 * Integer.BYTES;

  /** A pinned block. Nobody changes {@code value}, so any thread may encode it. */
  record Block(int number, byte[] value, List<MissingSlotReference> missingSlots) {}

  byte[] encodeUpdate() {
    int byteCount = HEADER_BYTES;
    for (Block block : blocks) {
      byteCount +=
          BLOCK_HEADER_BYTES + block.value.length + REFERENCE_BYTES * block.missingSlots.size();
    }
    ByteBuffer output = ByteBuffer.allocate(byteCount).put(FORMAT_VERSION);
    output.putLong(streamId).putLong(index).putLong(epoch).putLong(sequence);
    output.putLong(mark.step()).putLong(mark.logOffset()).putInt(blocks.size());
    for (Block block : blocks) {
      output.putInt(block.number).putInt(block.value.length).put(block.value);
      output.putInt(block.missingSlots.size());
      for (MissingSlotReference reference : block.missingSlots) {
        SlotId slot = reference.slot();
        output.putLong(slot.counter()).putInt(slot.provider()).putInt(slot.rank());
        output.putInt(reference.shareOffset());
      }
    }
    return output.array();
  }

  /** Throws IllegalArgumentException if {@code bytes} is not an update. */
  static BlockUpdate decodeUpdate(byte[] bytes) {
    var input = ByteBuffer.wrap(bytes);
    try {
      byte formatVersion = input.get();
      if (formatVersion != FORMAT_VERSION) {
        throw new IllegalArgumentException("an update has format version " + formatVersion);
      }
      var update =
          new BlockUpdate(
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              new CopyMark(input.getLong(), input.getLong()),
              readBlocks(input));
      if (input.hasRemaining()) {
        throw new IllegalArgumentException("an update has " + input.remaining() + " extra bytes");
      }
      return update;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("an update of " + bytes.length + " bytes is truncated", e);
    }
  }

  private static List<Block> readBlocks(ByteBuffer input) {
    var blocks = new ArrayList<Block>();
    for (int count = input.getInt(); count > 0; count--) {
      int number = input.getInt();
      int length = input.getInt();
      if (length <= 0 || length > StoredArray.SHARE_BYTES) {
        throw new IllegalArgumentException("an update has a block of " + length + " bytes");
      }
      byte[] value = new byte[length];
      input.get(value);
      blocks.add(new Block(number, value, readReferences(input)));
    }
    return blocks;
  }

  private static List<MissingSlotReference> readReferences(ByteBuffer input) {
    var references = new ArrayList<MissingSlotReference>();
    for (int count = input.getInt(); count > 0; count--) {
      var slot = new SlotId(input.getLong(), input.getInt(), input.getInt());
      references.add(new MissingSlotReference(slot, input.getInt()));
    }
    return List.copyOf(references);
  }
}
