package com.vadelma.vault.engine.failover;

import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One message from a leader to its successor.
 *
 * <pre>
 * update:    format (1) | stream (8) | index (8) | epoch (8) | sequence (8) | mark (16)
 *            | capacity (8) | block count (4) | blocks | use count (4) | uses
 * block:     number (4) | length (4) | value | reference count (4) | references
 * reference: counter (8) | provider (4) | rank (4) | share offset (4)
 * use:       number (4) | length, or 0 without a value (4) | value
 * </pre>
 *
 * @param epoch with {@code sequence}, the last log entry that the leader had applied
 * @param mark holds once this and all earlier updates of the stream are applied
 * @param capacityBytes that of the leader's cache
 */
record BlockUpdate(
    long streamId,
    long index,
    long epoch,
    long sequence,
    CopyMark mark,
    long capacityBytes,
    List<Block> blocks,
    List<Use> uses) {
  private static final byte FORMAT_VERSION = 2;
  private static final int HEADER_BYTES = 1 + 7 * Long.BYTES + 2 * Integer.BYTES;
  private static final int USE_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int BLOCK_HEADER_BYTES = 3 * Integer.BYTES;
  private static final int REFERENCE_BYTES = Long.BYTES + 3 * Integer.BYTES;

  /** A pinned block. Nobody changes {@code value}, so any thread may encode it. */
  record Block(int number, byte[] value, List<MissingSlotReference> missingSlots) {}

  /** A request's use of an unpinned block. Only the first of a stream has the value. */
  record Use(int number, byte @Nullable [] value) {
    int getValueLength() {
      return value == null ? 0 : value.length;
    }
  }

  byte[] encodeUpdate() {
    int byteCount = HEADER_BYTES;
    for (Use use : uses) {
      byteCount += USE_HEADER_BYTES + use.getValueLength();
    }
    for (Block block : blocks) {
      byteCount +=
          BLOCK_HEADER_BYTES + block.value.length + REFERENCE_BYTES * block.missingSlots.size();
    }
    ByteBuffer output = ByteBuffer.allocate(byteCount).put(FORMAT_VERSION);
    output.putLong(streamId).putLong(index).putLong(epoch).putLong(sequence);
    output.putLong(mark.step()).putLong(mark.logOffset());
    output.putLong(capacityBytes).putInt(blocks.size());
    for (Block block : blocks) {
      output.putInt(block.number).putInt(block.value.length).put(block.value);
      output.putInt(block.missingSlots.size());
      for (MissingSlotReference reference : block.missingSlots) {
        SlotId slot = reference.slot();
        output.putLong(slot.counter()).putInt(slot.provider()).putInt(slot.rank());
        output.putInt(reference.shareOffset());
      }
    }
    output.putInt(uses.size());
    for (Use use : uses) {
      output.putInt(use.number).putInt(use.getValueLength());
      if (use.value != null) {
        output.put(use.value);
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
              input.getLong(),
              readBlocks(input),
              readUses(input));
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
      blocks.add(new Block(number, readValue(input, input.getInt()), readReferences(input)));
    }
    return blocks;
  }

  private static List<Use> readUses(ByteBuffer input) {
    var uses = new ArrayList<Use>();
    for (int count = input.getInt(); count > 0; count--) {
      int number = input.getInt();
      int length = input.getInt();
      uses.add(new Use(number, length == 0 ? null : readValue(input, length)));
    }
    return uses;
  }

  private static byte[] readValue(ByteBuffer input, int length) {
    if (length <= 0 || length > StoredArray.SHARE_BYTES) {
      throw new IllegalArgumentException("an update has a block of " + length + " bytes");
    }
    byte[] value = new byte[length];
    input.get(value);
    return value;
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
