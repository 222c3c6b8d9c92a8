package com.vadelma.vault.shard.store.backup;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.shard.core.LeaderContext;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Copies one snapshot of the directory to the providers, at the rate of {@link FullBackupPacer}, or
 * without pauses if the backup cannot continue without it.
 */
final class FullBackupWriter {
  private static final int TARGET_BATCH_BYTES = 32 << 10;

  /** Bounds the sealing that one task of the worker thread does for a merged batch. */
  private static final int MAX_MERGED_PAGE_COUNT = 64;

  private final LeaderContext context;
  private final BooleanSupplier isUrgent;
  private final BackupExtent extent;
  private final FullBackupPacer pacer;
  private final BooleanConsumer onComplete;
  private final int pageCapacity;
  private long snapshotBytes;

  private FullBackupWriter(
      BackupContext backup,
      BackupExtent extent,
      FullBackupPacer pacer,
      BooleanSupplier isUrgent,
      BooleanConsumer onComplete) {
    context = backup.leader();
    this.isUrgent = isUrgent;
    this.extent = extent;
    this.pacer = pacer;
    pageCapacity = BackupFormat.getPageCapacity(context.settings.pageBytes());
    this.onComplete = onComplete;
  }

  /** Writes the present state to {@code extent}, and tells {@code onComplete} if it is durable. */
  static void writeSnapshot(
      BackupContext backup,
      BackupExtent extent,
      FullBackupPacer pacer,
      BooleanSupplier isUrgent,
      BooleanConsumer onComplete) {
    LeaderContext context = backup.leader();
    var writer = new FullBackupWriter(backup, extent, pacer, isUrgent, onComplete);
    Snapshot snapshot = backup.snapshots().get();
    int batchBytes = Math.ceilDiv(TARGET_BATCH_BYTES, writer.pageCapacity) * writer.pageCapacity;
    backup
        .backgroundExecutor()
        .execute(
            () -> {
              ArrayDeque<byte[]> batches = serializeSnapshot(snapshot, batchBytes);
              context.execute(() -> writer.startWriting(batches));
            });
  }

  private void startWriting(ArrayDeque<byte[]> batches) {
    snapshotBytes = (long) batches.size() * batches.element().length;
    writeNextBatch(batches, 0);
  }

  /**
   * Writes at least one batch. Only one write is in flight, so where its latency would limit the
   * rate, batches are merged up to {@code dueBytes}.
   */
  private void writeNextBatch(ArrayDeque<byte[]> batches, long dueBytes) {
    long sentNanos = context.nanoTime();
    byte[] batch =
        takeMergedBatch(batches, Math.min(dueBytes, (long) MAX_MERGED_PAGE_COUNT * pageCapacity));
    extent.writeBatch(
        batch,
        isDurable -> {
          if (!isDurable || batches.isEmpty()) {
            onComplete.accept(isDurable);
          } else if (isUrgent.getAsBoolean()) {
            context.execute(() -> writeNextBatch(batches, Long.MAX_VALUE));
          } else {
            double bytesPerNano =
                (double) pacer.getBytesPerSecond(snapshotBytes) / TimeUnit.SECONDS.toNanos(1);
            long elapsedNanos = context.nanoTime() - sentNanos;
            context.schedule(
                Math.max(0, (long) (batch.length / bytesPerNano) - elapsedNanos),
                () -> writeNextBatch(batches, (long) (elapsedNanos * bytesPerNano)));
          }
        });
  }

  /**
   * Removes one batch, and joins those that follow up to {@code maxBytes}. The empty batch that
   * marks the end of a full backup is never joined to another.
   */
  private static byte[] takeMergedBatch(ArrayDeque<byte[]> batches, long maxBytes) {
    var merged = new ByteArrayOutputStream();
    do {
      merged.writeBytes(batches.remove());
    } while (batches.size() > 1 && (long) merged.size() + batches.element().length <= maxBytes);
    return merged.toByteArray();
  }

  /** Returns the snapshot in batches of {@code batchBytes}, followed by the empty one. */
  private static ArrayDeque<byte[]> serializeSnapshot(Snapshot snapshot, int batchBytes) {
    var output = new BatchOutputStream(batchBytes);
    try (var data = new DataOutputStream(output)) {
      snapshot.writeTo(data);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.batches;
  }

  private static final class BatchOutputStream extends OutputStream {
    final ArrayDeque<byte[]> batches = new ArrayDeque<>();
    private final ByteBuffer buffer;

    BatchOutputStream(int batchBytes) {
      buffer = ByteBuffer.allocate(batchBytes);
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int written = 0; written < length; ) {
        if (!buffer.hasRemaining()) {
          finishBatch();
        }
        int count = Math.min(length - written, buffer.remaining());
        buffer.put(bytes, offset + written, count);
        written += count;
      }
    }

    @Override
    public void close() {
      finishBatch();
      batches.add(new byte[0]);
    }

    private void finishBatch() {
      batches.add(Arrays.copyOf(buffer.array(), buffer.position()));
      buffer.clear();
    }
  }
}
