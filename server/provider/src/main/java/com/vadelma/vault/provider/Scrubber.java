package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.WireFormat;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/**
 * Reads all shares in turn at a limited rate and drops the corrupt ones. The extent's share count
 * then falls, which makes its shard's leader order a repair. Runs on the maintenance thread.
 *
 * <p>A quicker first pass reads only chunk headers, since recovery took most from summaries.
 */
final class Scrubber {
  private static final int STEPS_PER_SECOND = 16;
  private static final long STEP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND;
  private static final long PASS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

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
  }

  private void scrubChunksAfter(int startId) {
    long budgetBytes = environment.settings().scrubBytesPerSecond() / STEPS_PER_SECOND;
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
      if (isHeaderPass && ChunkFormat.isHeaderOnDisk(chunk)) {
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
