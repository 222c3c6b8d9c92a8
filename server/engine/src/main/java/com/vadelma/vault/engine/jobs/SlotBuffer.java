package com.vadelma.vault.engine.jobs;

import java.util.ArrayDeque;
import java.util.Arrays;

/** The values that one job carries from its inputs to its outputs, in pooled chunks. */
final class SlotBuffer {
  /** Below half of the smallest region of the G1 collector, so that no chunk is humongous. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** The chunks of one worker thread that no job uses. */
  static final class Pool {
    /** Enough for the largest array of a shard with 10 million blocks. */
    private static final int MAX_CHUNK_COUNT = (48 << 20) / CHUNK_BYTES;

    private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();

    private byte[] takeChunk() {
      return chunks.isEmpty() ? new byte[CHUNK_BYTES] : chunks.pop();
    }

    private void returnChunk(byte[] chunk) {
      Arrays.fill(chunk, (byte) 0);
      if (chunks.size() < MAX_CHUNK_COUNT) {
        chunks.push(chunk);
      }
    }
  }

  private final Pool pool;
  private final int valueBytes;
  private final int valuesPerChunk;
  private byte[][] chunks;

  SlotBuffer(Pool pool, int valueCount, int valueBytes) {
    this.pool = pool;
    this.valueBytes = valueBytes;
    valuesPerChunk = CHUNK_BYTES / valueBytes;
    chunks = new byte[Math.ceilDiv(valueCount, valuesPerChunk)][];
    Arrays.setAll(chunks, _ -> pool.takeChunk());
  }

  void storeValue(int index, byte[] source, int offset) {
    System.arraycopy(source, offset, getChunk(index), getOffset(index), valueBytes);
  }

  void copyValue(int index, byte[] target, int offset) {
    System.arraycopy(getChunk(index), getOffset(index), target, offset, valueBytes);
  }

  /** Erases the chunks and returns them to the pool. Any later access throws. */
  void releaseChunks() {
    Arrays.stream(chunks).forEach(pool::returnChunk);
    chunks = new byte[0][];
  }

  private byte[] getChunk(int index) {
    return chunks[index / valuesPerChunk];
  }

  private int getOffset(int index) {
    return index % valuesPerChunk * valueBytes;
  }
}
