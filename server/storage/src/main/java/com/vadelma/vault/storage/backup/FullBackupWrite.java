package com.vadelma.vault.storage.backup;

import static com.vadelma.vault.storage.backup.BackupFormat.CHUNK_BYTES;
import static com.vadelma.vault.storage.backup.BackupFormat.HEADER_BYTES;
import static com.vadelma.vault.storage.backup.BackupFormat.SEALED_CHUNK_BYTES;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.storage.backup.BackupHost.Event;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongToDoubleFunction;

/** Copies one snapshot of the directory to all providers, with one put in flight at each. */
final class FullBackupWrite {
  /** Where the latency would limit the rate, a put has up to this many chunks. */
  private static final int MAX_PUT_CHUNKS = 8;

  /** The number of chunks shows the directory's size no better than the arrays do. */
  private static final int CHUNK_COUNT_BITS = 5;

  private static final double NANOS_PER_SECOND = 1e9;

  final BackupExtent extent;
  final LogPosition end;

  private final BackupContext context;
  private final LongToDoubleFunction rateBySize;
  private final BooleanConsumer onComplete;
  private final long durablePosition;
  private final long timeMillis = System.currentTimeMillis();

  /**
   * Freezes the directory.
   *
   * @param rateBySize gives the bytes per second for a snapshot's size, before each put
   */
  FullBackupWrite(
      BackupContext context,
      long durablePosition,
      LongToDoubleFunction rateBySize,
      BooleanConsumer onComplete) {
    this.context = context;
    this.durablePosition = durablePosition;
    this.rateBySize = rateBySize;
    this.onComplete = onComplete;
    end = context.tail.getLogPosition(context.tail.getPosition());
    extent = context.openExtent(end.position(), BackupName.Kind.FULL_BACKUP);
    extent.keyGeneration = context.getKeyGeneration();
  }

  void start() {
    context.host.countEvents(Event.FULL_BACKUP, 1);
    FrozenState directory = context.host.captureDirectory();
    context
        .host
        .getSnapshotExecutor()
        .execute(
            () -> {
              ArrayDeque<byte[]> chunks = serializeChunks(directory);
              context.table.schedule(0, () -> startPuts(chunks));
            });
  }

  private void startPuts(ArrayDeque<byte[]> chunks) {
    extent.bodyBytes = (long) chunks.size() * CHUNK_BYTES;
    var header =
        new ItemHeader(
            context.host.getTerm(),
            extent.keyGeneration,
            end,
            end,
            durablePosition,
            timeMillis,
            chunks.size(),
            null);
    putChunks(header, chunks, 1);
  }

  private void putChunks(ItemHeader header, ArrayDeque<byte[]> chunks, int maxCount) {
    // The keyring may have retired the generation, which nothing that is confirmed needs.
    if (header.keyGeneration() < context.getKeyGeneration()) {
      onComplete.accept(false);
      return;
    }
    int firstIndex = header.partCount() - chunks.size();
    int count = Math.min(maxCount, chunks.size());
    var items = new ByteBuffer[Membership.PROVIDER_COUNT];
    Arrays.setAll(items, _ -> ByteBuffer.allocate(count * (HEADER_BYTES + SEALED_CHUNK_BYTES)));
    byte[] pad = new byte[SEALED_CHUNK_BYTES];
    for (int index = firstIndex; index < firstIndex + count; index++) {
      byte[] share = context.format.sealBody(extent.name, index, header, chunks.remove());
      for (int provider = 0; provider < items.length; provider++) {
        boolean isClosing = provider == items.length - 1;
        if (!isClosing) {
          context.random.nextBytes(pad);
          BackupFormat.xorBytes(pad, 0, share);
        }
        items[provider].put(context.format.sealHeader(provider, extent.name, index, header));
        items[provider].put(isClosing ? share : pad);
      }
    }
    context.host.countEvents(Event.CELL, count * CHUNK_BYTES / BackupFormat.CELL_BYTES);
    long sentNanos = context.nanoTime();
    extent.putAtAllProviders(
        firstIndex,
        count,
        Arrays.stream(items).map(ByteBuffer::array).toArray(byte[][]::new),
        isDurable -> {
          if (isDurable && !chunks.isEmpty()) {
            scheduleChunks(header, chunks, count, context.nanoTime() - sentNanos);
          } else {
            onComplete.accept(isDurable);
          }
        });
  }

  private void scheduleChunks(
      ItemHeader header, ArrayDeque<byte[]> chunks, int sentCount, long elapsedNanos) {
    double chunkNanos = CHUNK_BYTES * NANOS_PER_SECOND / rateBySize.applyAsDouble(extent.bodyBytes);
    double dueCount = Math.ceil((double) (elapsedNanos + 1) / chunkNanos);
    int nextCount = (int) Math.clamp(dueCount, 1, MAX_PUT_CHUNKS);
    context.table.schedule(
        (long) (sentCount * chunkNanos) - elapsedNanos, () -> putChunks(header, chunks, nextCount));
  }

  /** Returns the bytes of {@code state}, followed by zeros. */
  private static ArrayDeque<byte[]> serializeChunks(FrozenState state) {
    var output = new ChunkOutputStream();
    try {
      state.writeTo(new DataOutputStream(output));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int chunkCount = BackupFormat.roundUp(Math.max(1, output.chunks.size()), CHUNK_COUNT_BITS);
    byte[] zeros = new byte[CHUNK_BYTES];
    while (output.chunks.size() < chunkCount) {
      output.chunks.add(zeros);
    }
    return output.chunks;
  }

  private static final class ChunkOutputStream extends OutputStream {
    final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    private ByteBuffer chunk = ByteBuffer.allocate(0);

    private ByteBuffer getOpenChunk() {
      if (!chunk.hasRemaining()) {
        chunk = ByteBuffer.allocate(CHUNK_BYTES);
        chunks.add(chunk.array());
      }
      return chunk;
    }

    @Override
    public void write(int value) {
      getOpenChunk().put((byte) value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int written = 0; written < length; ) {
        int count = Math.min(length - written, getOpenChunk().remaining());
        chunk.put(bytes, offset + written, count);
        written += count;
      }
    }
  }
}
