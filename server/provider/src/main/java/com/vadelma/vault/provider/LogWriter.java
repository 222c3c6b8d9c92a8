package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.WireFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends shares with group commit: whatever arrives during one sync shares the next write and
 * sync. A share enters the catalog only once it is durable.
 *
 * <p>Each commit is padded to whole blocks. So the kernel never reads a block in order to update
 * it, and a torn write cannot touch a block that an earlier commit acknowledged.
 */
final class LogWriter {
  static final int BLOCK_BYTES = 4096;
  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final int MAX_COMMIT_BYTES = 2 << 20;

  private final Scheduler scheduler;
  private final Catalog catalog;
  private final SegmentPool pool;

  // Guarded by this.
  private List<Append> queue = new ArrayList<>();
  private long queuedBytes;

  // The commit being built, on the writer thread.
  private final ByteBuffer buffer;
  private final List<StagedChunk> stagedChunks = new ArrayList<>();
  private final List<Append> stagedAppends = new ArrayList<>();

  /** The room that the active segment keeps for its summary, staged chunks included. */
  private int summaryBytes;

  private record StagedChunk(Chunk chunk, Append append) {}

  LogWriter(Scheduler scheduler, Catalog catalog, SegmentPool pool, int segmentBytes) {
    this.scheduler = scheduler;
    this.catalog = catalog;
    this.pool = pool;
    buffer = ByteBuffer.allocateDirect(Math.min(MAX_COMMIT_BYTES, segmentBytes));
  }

  /** Thread-safe. */
  void appendDurably(Append append) {
    String failure = validateAppend(append);
    if (failure == null && !enqueueAppend(append)) {
      failure = "the write queue is full; the disk is too slow for this load";
    }
    if (failure != null) {
      String reason = failure;
      scheduler.execute(() -> append.callback.accept(reason));
    }
  }

  /** Runs {@code task} on the writer thread after all earlier appends. Thread-safe. */
  void executeAfterAppends(Runnable task) {
    scheduler.execute(
        () -> {
          drainQueue();
          task.run();
        });
  }

  private @Nullable String validateAppend(Append append) {
    int labelCount = append.put.labels().size();
    int byteCount = append.put.shares().length;
    int maxShareBytes = Math.min(WireFormat.MAX_SHARE_BYTES, buffer.capacity() - BLOCK_BYTES);
    if (labelCount == 0
        || byteCount == 0
        || byteCount % labelCount != 0
        || byteCount / labelCount > maxShareBytes) {
      return "%d bytes are not %d shares of one size from 1 to %d bytes"
          .formatted(byteCount, labelCount, maxShareBytes);
    }
    return null;
  }

  private boolean enqueueAppend(Append append) {
    boolean wasEmpty;
    synchronized (this) {
      if (queuedBytes >= MAX_QUEUED_BYTES) {
        return false;
      }
      queuedBytes += append.put.shares().length;
      wasEmpty = queue.isEmpty();
      queue.add(append);
    }
    if (wasEmpty) {
      scheduler.execute(this::drainQueue);
    }
    return true;
  }

  private void drainQueue() {
    List<Append> appends;
    synchronized (this) {
      appends = queue;
      queue = new ArrayList<>();
      queuedBytes = 0;
    }
    for (Append append : appends) {
      try {
        stageAppend(append);
      } catch (IOException e) {
        append.failure = String.valueOf(e.getMessage());
      }
      stagedAppends.add(append);
    }
    commitStagedChunks();
  }

  private void stageAppend(Append append) throws IOException {
    IntList indexes = selectSharesToWrite(append);
    int shareBytes = append.getShareBytes();
    int stagedCount = 0;
    while (stagedCount < indexes.size() && append.failure == null) {
      int count =
          Math.min(
              indexes.size() - stagedCount,
              Math.min(
                  ChunkFormat.countFittingShares(MAX_COMMIT_BYTES - buffer.position(), shareBytes),
                  countSharesFittingSegment(buffer.position(), shareBytes)));
      if (count > 0) {
        stageChunk(append, indexes.subList(stagedCount, stagedCount + count));
        stagedCount += count;
      } else if (buffer.position() > 0) {
        commitStagedChunks();
      } else {
        pool.activateNextSegment(append.movedFrom != null);
        summaryBytes = SegmentSummary.FOOTER_BYTES;
      }
    }
  }

  private int countSharesFittingSegment(int stagedBytes, int shareBytes) {
    return SegmentSummary.countFittingShares(
        pool.getRemainingBytes() - stagedBytes - summaryBytes, shareBytes);
  }

  /** Skips shares that are already stored and, for compaction, those that have died since. */
  private IntList selectSharesToWrite(Append append) {
    List<Label> labels = append.put.labels();
    var indexes = new IntArrayList(labels.size());
    for (int index = 0; index < labels.size(); index++) {
      if (isExpected(append, labels.get(index))) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  private boolean isExpected(Append append, Label label) {
    ShareLocation current = catalog.findShare(label);
    return Objects.equals(append.movedFrom, current == null ? null : current.chunk());
  }

  private void stageChunk(Append append, IntList indexes) {
    int start = buffer.position();
    int shareBytes = append.getShareBytes();
    byte[] shares = append.put.shares();
    var chunk =
        new Chunk(
            Objects.requireNonNull(pool.getActive()),
            pool.getWriteOffset() + start,
            append.put.owner(),
            append.put.extent(),
            shareBytes,
            indexes.size());
    for (int position = 0; position < indexes.size(); position++) {
      int index = indexes.getInt(position);
      int checksum = Chunk.computeChecksum(ByteBuffer.wrap(shares, index * shareBytes, shareBytes));
      chunk.setShare(position, append.put.labels().get(index), checksum);
    }
    ChunkFormat.writeHeader(buffer, chunk);
    indexes.forEach(index -> buffer.put(shares, index * shareBytes, shareBytes));
    Zeros.appendZeros(buffer, start + chunk.getLength() - buffer.position());
    summaryBytes += SegmentSummary.computeHeaderCopyBytes(indexes.size());
    stagedChunks.add(new StagedChunk(chunk, append));
  }

  private void commitStagedChunks() {
    if (!stagedChunks.isEmpty()) {
      Segment segment = stagedChunks.getFirst().chunk().segment;
      int offset = pool.getWriteOffset();
      try {
        writeBufferDurably(segment);
        for (StagedChunk staged : stagedChunks) {
          catalog.addChunk(staged.chunk(), share -> isExpected(staged.append(), share.getLabel()));
        }
      } catch (IOException e) {
        stagedChunks.forEach(staged -> staged.append().failure = "a write failed: " + e);
        segment.addGarbage(offset, pool.getWriteOffset(), scheduler.nanoTime());
        segment.isDamaged = true;
        pool.sealActiveSegment();
      }
      stagedChunks.clear();
      buffer.clear();
    }
    stagedAppends.forEach(append -> append.callback.accept(append.failure));
    stagedAppends.clear();
  }

  /**
   * Pads to a block boundary, or ends the segment with its summary if no further share would fit.
   */
  private void writeBufferDurably(Segment segment) throws IOException {
    int offset = pool.getWriteOffset();
    int paddedBytes = ChunkFormat.alignUp(buffer.position(), BLOCK_BYTES);
    boolean isLastCommit =
        countSharesFittingSegment(paddedBytes, stagedChunks.getLast().chunk().shareBytes) == 0;
    ByteBuffer commit = buffer;
    if (isLastCommit) {
      if (pool.getRemainingBytes() > buffer.capacity()) {
        commit = ByteBuffer.allocate(pool.getRemainingBytes()).put(buffer.flip());
      }
      var chunks = new ArrayList<>(segment.chunks);
      stagedChunks.forEach(staged -> chunks.add(staged.chunk()));
      Zeros.appendZeros(commit, pool.getRemainingBytes() - summaryBytes - commit.position());
      commit.put(SegmentSummary.encodeSummary(chunks));
    } else {
      Zeros.appendZeros(commit, paddedBytes - commit.position());
    }
    pool.advanceWriteOffset(segment, commit.position());
    segment.file.write(commit.flip(), offset);
    segment.file.sync();
    segment.summaryBytes = isLastCommit ? summaryBytes : 0;
  }
}
