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

/**
 * Copies one snapshot of the directory to the providers. Each byte goes to 12 nodes over the link
 * that rounds use, so it sends under 1 MB/s, unless the backup cannot continue without it or {@link
 * FullBackupPacer} raises the rate.
 */
final class FullBackupWriter {
  private static final int TARGET_BATCH_BYTES = 32 << 10;
  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final LeaderContext context;
  private final BackupTail tail;
  private final BackupExtent extent;
  private final FullBackupPacer pacer;
  private final BooleanConsumer onComplete;

  private FullBackupWriter(
      BackupContext backup,
      BackupExtent extent,
      FullBackupPacer pacer,
      BooleanConsumer onComplete) {
    context = backup.leader();
    tail = backup.tail();
    this.extent = extent;
    this.pacer = pacer;
    this.onComplete = onComplete;
  }

  /** Writes the present state to {@code extent}, and tells {@code onComplete} if it is durable. */
  static void writeSnapshot(
      BackupContext backup,
      BackupExtent extent,
      FullBackupPacer pacer,
      BooleanConsumer onComplete) {
    LeaderContext context = backup.leader();
    var writer = new FullBackupWriter(backup, extent, pacer, onComplete);
    Snapshot snapshot = backup.snapshots().get();
    int pageCapacity = BackupFormat.getPageCapacity(context.settings.pageBytes());
    backup
        .backgroundExecutor()
        .execute(
            () -> {
              ArrayDeque<byte[]> batches =
                  serializeSnapshot(
                      snapshot, Math.ceilDiv(TARGET_BATCH_BYTES, pageCapacity) * pageCapacity);
              context.execute(() -> writer.writeNextBatch(batches));
            });
  }

  private void writeNextBatch(ArrayDeque<byte[]> batches) {
    extent.writeBatch(
        takeMergedBatch(batches),
        isDurable -> {
          if (isDurable && !batches.isEmpty()) {
            boolean isUrgent = !tail.hasLogEntriesAfter(tail.getConfirmedPosition());
            context.schedule(isUrgent ? 0 : BATCH_DELAY_NANOS, () -> writeNextBatch(batches));
          } else {
            onComplete.accept(isDurable);
          }
        });
  }

  /**
   * Removes and joins as many batches as the rate multiple. The empty batch that marks the end of a
   * full backup is never joined to another.
   */
  private byte[] takeMergedBatch(ArrayDeque<byte[]> batches) {
    var merged = new ByteArrayOutputStream();
    for (int count = Math.clamp(batches.size() - 1L, 1, pacer.getRateMultiple());
        count > 0;
        count--) {
      merged.writeBytes(batches.remove());
    }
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
