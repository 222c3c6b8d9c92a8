package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request.Put.Stream;
import com.vadelma.vault.protocol.WireFormat;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Appends the shares of one stream to its own files, on its own thread, with group commit: whatever
 * arrives during one sync shares the next write and sync. A share enters the catalog only once it
 * is durable.
 *
 * <p>Each commit is padded to whole blocks. So the kernel never reads a block in order to update
 * it, and a torn write cannot touch a block that an earlier commit acknowledged.
 */
final class StreamWriter {
  static final int BLOCK_BYTES = 4096;
  static final int MAX_QUEUED_DATA_BYTES = 64 << 20;

  /** The limit on the queue of {@link Stream#LOG} and {@link Stream#BACKUP}. */
  static final int MAX_QUEUED_BYTES = 16 << 20;

  static final int MAX_COMMIT_BYTES = 2 << 20;

  private final Stream stream;
  private final Scheduler scheduler;
  private final Catalog catalog;
  private final SegmentPool pool;

  private final AppendQueue queue;
  private final AtomicBoolean isSealingScheduled = new AtomicBoolean();

  /** Short-lived files are so few that recovery can read all their headers. */
  private final boolean writesSummaries;

  private volatile @Nullable Segment active;

  // The commit being built, on the stream's thread.
  private ByteBuffer buffer = ByteBuffer.allocateDirect(BLOCK_BYTES);
  private final List<StagedChunk> stagedChunks = new ArrayList<>();
  private final List<Append> stagedAppends = new ArrayList<>();

  /** The room that the active segment keeps for its summary, staged chunks included. */
  private int summaryBytes;

  private record StagedChunk(Chunk chunk, Append append) {}

  StreamWriter(Stream stream, StorageEnvironment environment, Catalog catalog, SegmentPool pool) {
    this.stream = stream;
    this.catalog = catalog;
    this.pool = pool;
    scheduler = environment.getWriter(stream);
    queue =
        new AppendQueue(
            scheduler,
            stream.isBulk() ? MAX_QUEUED_DATA_BYTES : MAX_QUEUED_BYTES,
            () ->
                environment
                    .settings()
                    .commitSchedule()
                    .computeDelayNanos(stream, scheduler.nanoTime()),
            this::writeGroup);
    writesSummaries = !stream.isShortLived();
  }

  /** Thread-safe. */
  void appendDurably(Append append) {
    submitAppend(append, false);
  }

  /** Like {@link #appendDurably}, but the commit may wait for the {@link CommitSchedule}. */
  void appendDurablyOnSchedule(Append append) {
    submitAppend(append, true);
  }

  private void submitAppend(Append append, boolean isDeferrable) {
    String failure = validateAppend(append);
    if (failure == null && !queue.offerAppend(append, isDeferrable)) {
      failure = "the write queue is full; the disk is too slow for this load";
    }
    if (failure != null) {
      String reason = failure;
      scheduler.execute(() -> append.callback.accept(reason));
    }
  }

  /** Runs {@code task}, on any thread, after all earlier appends. Thread-safe. */
  void runAfterAppends(Runnable task) {
    queue.runAfterAppends(task);
  }

  /**
   * Schedules the sealing of the active segment if it holds bytes that died before {@code nanos}.
   * Thread-safe.
   */
  void sealIfGarbageBefore(long nanos) {
    if (needsSealing(nanos) && !isSealingScheduled.getAndSet(true)) {
      scheduler.execute(
          () -> {
            isSealingScheduled.set(false);
            if (needsSealing(nanos)) {
              sealActiveSegment();
            }
          });
    }
  }

  private boolean needsSealing(long nanos) {
    Segment segment = active;
    return segment != null && segment.needsSealing(nanos);
  }

  private void sealActiveSegment() {
    Segment segment = active;
    if (segment != null) {
      active = null;
      segment.seal(scheduler.nanoTime());
    }
  }

  /** Returns how many more bytes the active segment takes. */
  private int getRemainingBytes() {
    Segment segment = active;
    return segment == null ? 0 : segment.capacityBytes - segment.getWriteOffset();
  }

  private void ensureBufferCapacity(int capacityBytes) {
    if (capacityBytes > buffer.capacity()) {
      buffer =
          ByteBuffer.allocateDirect(HashCommon.nextPowerOfTwo(capacityBytes)).put(buffer.flip());
    }
  }

  private @Nullable String validateAppend(Append append) {
    int labelCount = append.put.labels().size();
    int byteCount = append.getByteCount();

    if (labelCount == 0
        || byteCount == 0
        || byteCount % labelCount != 0
        || byteCount / labelCount > WireFormat.MAX_SHARE_BYTES) {
      return "%d bytes are not %d shares of one size from 1 to %d bytes"
          .formatted(byteCount, labelCount, WireFormat.MAX_SHARE_BYTES);
    }
    return null;
  }

  private void writeGroup(List<Append> appends) {
    for (Append append : appends) {
      try {
        stageAppend(append);
      } catch (IOException e) {
        append.failure = String.valueOf(e.getMessage());
      } finally {
        append.put.items().release();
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
        sealActiveSegment();
        int minFileBytes = ChunkFormat.alignUp(shareBytes, BLOCK_BYTES) + BLOCK_BYTES;
        active =
            pool.activateSegment(
                stream, minFileBytes, append.movedFrom != null, scheduler.nanoTime());
        summaryBytes = writesSummaries ? SegmentSummary.FOOTER_BYTES : 0;
      }
    }
  }

  private int countSharesFittingSegment(int stagedBytes, int shareBytes) {
    return SegmentSummary.countFittingShares(
        getRemainingBytes() - stagedBytes - summaryBytes, shareBytes);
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
    if (append.movedFrom == null && stream == Stream.DATA) {
      // Replaces an unreadable share too, which only the writer thread may remove.
      return catalog.isMissing(label);
    }
    ShareLocation current = catalog.findShare(label);
    return Objects.equals(append.movedFrom, current == null ? null : current.chunk());
  }

  private void stageChunk(Append append, IntList indexes) {
    int start = buffer.position();
    int shareBytes = append.getShareBytes();
    ByteBuf items = append.put.items();
    Segment segment = Objects.requireNonNull(active);
    var chunk =
        new Chunk(
            segment,
            segment.getWriteOffset() + start,
            append.put.owner(),
            append.put.extent(),
            shareBytes,
            indexes.size());
    ensureBufferCapacity(start + chunk.getLength());
    int sharesStart = start + ChunkFormat.computeHeaderBytes(indexes.size());
    for (int position = 0; position < indexes.size(); position++) {
      int index = indexes.getInt(position);
      ByteBuffer share = buffer.slice(sharesStart + position * shareBytes, shareBytes);
      items.getBytes(items.readerIndex() + index * shareBytes, share);
      chunk.setShare(position, append.put.labels().get(index), Chunk.computeChecksum(share.flip()));
    }
    ChunkFormat.writeHeader(buffer, chunk);
    buffer.position(sharesStart + indexes.size() * shareBytes);
    Zeros.appendZeros(buffer, start + chunk.getLength() - buffer.position());
    summaryBytes += writesSummaries ? SegmentSummary.computeHeaderCopyBytes(indexes.size()) : 0;
    stagedChunks.add(new StagedChunk(chunk, append));
  }

  private void commitStagedChunks() {
    if (!stagedChunks.isEmpty()) {
      Segment segment = stagedChunks.getFirst().chunk().segment;
      int offset = segment.getWriteOffset();
      try {
        writeBufferDurably(segment);
        for (StagedChunk staged : stagedChunks) {
          catalog.addChunk(staged.chunk(), share -> isExpected(staged.append(), share.getLabel()));
        }
      } catch (IOException e) {
        stagedChunks.forEach(staged -> staged.append().failure = "a write failed: " + e);
        segment.addGarbage(offset, segment.getWriteOffset(), scheduler.nanoTime());
        segment.isDamaged = true;
        sealActiveSegment();
      }
      stagedChunks.clear();
      buffer.clear();
    }
    stagedAppends.forEach(append -> append.callback.accept(append.failure));
    stagedAppends.clear();
  }

  /**
   * Pads to a block boundary. If no further share would fit, fills the file instead, which erases
   * the rest of its stale bytes, and ends it with its summary.
   */
  private void writeBufferDurably(Segment segment) throws IOException {
    int offset = segment.getWriteOffset();
    int paddedBytes = ChunkFormat.alignUp(buffer.position(), BLOCK_BYTES);
    boolean isLastCommit =
        countSharesFittingSegment(paddedBytes, stagedChunks.getLast().chunk().shareBytes) == 0;
    if (isLastCommit) {
      ensureBufferCapacity(getRemainingBytes());
      Zeros.appendZeros(buffer, getRemainingBytes() - summaryBytes - buffer.position());
      if (writesSummaries) {
        var chunks = new ArrayList<>(segment.listChunks());
        stagedChunks.forEach(staged -> chunks.add(staged.chunk()));
        buffer.put(SegmentSummary.encodeSummary(chunks));
      }
    } else {
      Zeros.appendZeros(buffer, paddedBytes - buffer.position());
    }
    segment.advanceWriteOffset(buffer.position());
    if (stream.isBulk()) {
      segment.file.writeBulk(buffer.flip(), offset);
    } else {
      segment.file.write(buffer.flip(), offset);
    }
    segment.file.sync();
    segment.summaryBytes = isLastCommit ? summaryBytes : 0;
  }
}
