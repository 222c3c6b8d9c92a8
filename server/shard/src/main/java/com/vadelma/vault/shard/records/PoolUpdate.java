package com.vadelma.vault.shard.records;

import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordTag;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One message of the stream from a leader to its successor.
 *
 * <pre>
 * format version (1) | stream id (8) | index (8) | epoch (8) | sequence (8) | covered slot (8)
 * | length (4) | the entries, as the plaintext of one page of that length
 * | for each entry: source slot (8), tag (12)
 * </pre>
 *
 * @param index counts the updates of the stream from 0
 * @param epoch the epoch of the last log entry that the leader had applied
 * @param sequence the sequence of that log entry
 * @param coveredSlot the leader's {@link PoolCopy#getCoveredSlot} if this update leaves no backlog,
 *     and otherwise none
 */
record PoolUpdate(
    long streamId,
    long index,
    long epoch,
    long sequence,
    long coveredSlot,
    List<PoolCopy.Entry> entries) {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + 5 * Long.BYTES + Integer.BYTES;
  private static final int KEY_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int PAGE_OVERHEAD_BYTES = -PageCodec.getCapacity(0);

  byte[] encodeUpdate() {
    List<PageEntry> bodies = entries.stream().map(PoolCopy.Entry::body).toList();
    byte[] plaintext =
        PageCodec.encodeEntries(
            bodies,
            PAGE_OVERHEAD_BYTES + bodies.stream().mapToInt(PageEntry::getEncodedSize).sum());
    var output = ByteBuffer.allocate(HEADER_BYTES + plaintext.length + KEY_BYTES * entries.size());
    output.put(FORMAT_VERSION).putLong(streamId).putLong(index).putLong(epoch).putLong(sequence);
    output.putLong(coveredSlot).putInt(plaintext.length).put(plaintext);
    for (PoolCopy.Entry entry : entries) {
      output.putLong(entry.sourceSlot()).putLong(entry.tag().high()).putInt(entry.tag().low());
    }
    return output.array();
  }

  /** Throws IllegalArgumentException if {@code bytes} is truncated or has another format. */
  static PoolUpdate decodeUpdate(byte[] bytes) {
    try {
      return readUpdate(ByteBuffer.wrap(bytes));
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(
          "a pool update of " + bytes.length + " bytes is truncated", e);
    }
  }

  private static PoolUpdate readUpdate(ByteBuffer input) {
    byte formatVersion = input.get();
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "pool update format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    var entries = new ArrayList<PoolCopy.Entry>();
    var update =
        new PoolUpdate(
            input.getLong(),
            input.getLong(),
            input.getLong(),
            input.getLong(),
            input.getLong(),
            entries);
    byte[] plaintext = new byte[Math.clamp(input.getInt(), 0, input.capacity())];
    input.get(plaintext);
    for (PageEntry body : PageCodec.decodeEntries(plaintext)) {
      long sourceSlot = input.getLong();
      entries.add(
          new PoolCopy.Entry(new RecordTag(input.getLong(), input.getInt()), body, sourceSlot));
    }
    return update;
  }
}
