package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/**
 * Reads all shares in turn at a limited rate and drops the corrupt ones. The extent's share count
 * then falls, which makes its shard's leader order a repair. Runs on the maintenance thread.
 *
 * <p>It also compares each chunk's header, without which the next start would not find the shares,
 * and retries the shares that could not be read.
 *
 * <p>A quicker first pass reads only chunk headers, since recovery took most from summaries.
 */
final class Scrubber {
  private static final int STEPS_PER_SECOND = 16;
  private static final long STEP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND;
  private static final long PASS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What reading a header counts against the rate limit. */
  private static final int HEADER_COST_BYTES = StreamWriter.BLOCK_BYTES;

  private final StorageEnvironment environment;
  private final Catalog catalog;
  private boolean isHeaderPass = true;

  /** Reused, because an array for each share would be most of an idle node's garbage. */
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(WireFormat.MAX_SHARE_BYTES);

  Scrubber(StorageEnvironment environment, Catalog catalog) {
    this.environment = environment;
    this.catalog = catalog;
  }

  void start() {
    environment.maintenance().schedule(STEP_DELAY_NANOS, () -> scrubChunksAfter(0));
    environment.maintenance().schedule(RETRY_DELAY_NANOS, this::retryUnreadableShares);
  }

  /** Pauses after a failure, because a read of a bad sector can take seconds. */
  private void retryUnreadableShares() {
    long budgetBytes = getStepBytes();
    long readBytes;
    do {
      readBytes = catalog.retryUnreadableShares();
      budgetBytes -= readBytes;
    } while (readBytes > 0 && budgetBytes > 0);
    environment
        .maintenance()
        .schedule(
            readBytes > 0 ? STEP_DELAY_NANOS : RETRY_DELAY_NANOS, this::retryUnreadableShares);
  }

  private long getStepBytes() {
    return environment.settings().scrubBytesPerSecond() / STEPS_PER_SECOND;
  }

  /** Returns whether the header is intact. Otherwise compaction rewrites it from the catalog. */
  private boolean checkHeader(Chunk chunk) {
    try {
      if (ChunkFormat.isHeaderOnDisk(chunk)) {
        return true;
      }
      catalog.markDamaged(chunk, "a corrupt header");
    } catch (IOException e) {
      catalog.markDamaged(chunk, "an unreadable header (" + e.getMessage() + ")");
    }
    return false;
  }

  private void scrubChunksAfter(int startId) {
    long budgetBytes = getStepBytes();
    int chunkId = startId;
    while (budgetBytes > 0) {
      Chunk chunk = catalog.findChunkAfter(chunkId);
      if (chunk == null) {
        environment
            .maintenance()
            .schedule(
                isHeaderPass ? STEP_DELAY_NANOS : PASS_DELAY_NANOS, () -> scrubChunksAfter(0));
        isHeaderPass = false;
        return;
      }
      // A miss would start read-ahead, whose window of up to 8 MiB delays the reads of rounds.
      chunk.segment.file.prefetch(
          chunk.offset,
          isHeaderPass ? chunk.getSharePosition(0) - chunk.offset : chunk.getLength());
      boolean isHeaderIntact = checkHeader(chunk);
      if (isHeaderPass && isHeaderIntact) {
        budgetBytes -= HEADER_COST_BYTES;
      } else {
        if (!chunk.areSharesIntact(buffer)) {
          var _ = catalog.readLiveShares(chunk);
        }
        budgetBytes -= chunk.getLength();
      }
      chunkId = chunk.id;
    }
    int lastId = chunkId;
    environment.maintenance().schedule(STEP_DELAY_NANOS, () -> scrubChunksAfter(lastId));
  }
}
