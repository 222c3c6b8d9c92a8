package com.vadelma.vault.engine.split;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.split.RecordSource.FetchedRecord;
import com.vadelma.vault.engine.split.SplitRequest.ListVersions;
import com.vadelma.vault.shard.api.Requester;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the parent's and the child's directories slice by slice, and supplies the records that
 * differ at a steady rate.
 *
 * <p>Its fetches take the steps that clients leave. If the child's log followed them, it would show
 * the clients' misses of each round. So it reads a second ahead, and after running empty supplies
 * nothing until it has done so again.
 */
final class RecordScanner {
  /** Fits in the reading steps of the smallest rounds, which leave anyway. */
  private static final int MIN_BLOCKS_PER_SECOND = 1000;

  /** About half of the steps that a full shard is sized for. */
  private static final int MAX_BLOCKS_PER_SECOND = 4000;

  /** Between the two limits, the rate would read the whole shard in this time. */
  private static final int TARGET_SCAN_SECONDS = 120;

  /** More blocks could wait for rounds until their fetches time out. */
  private static final int MAX_FETCHING_BLOCKS = 128;

  /** The next slice is compared while fewer tags wait. */
  private static final int MIN_QUEUED_TAGS = 256;

  /** The rate is not made up for after a longer pause. */
  private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(20);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);

  private final LeaderContext context;
  private final RecordSource source;
  private final ChildSession session;
  private final Predicate<RecordTag> needsScan;
  private final SliceCursor cursor;
  private final int blocksPerSecond;
  private final SequencedSet<RecordTag> queuedTags = new LinkedHashSet<>();
  private final ArrayDeque<BufferedRecord> buffer = new ArrayDeque<>();
  private int fetchingBlockCount;
  private int bufferedBlockCount;
  private long nextSupplyNanos;
  private boolean isListing;
  private boolean isBuffering = true;

  private record BufferedRecord(FetchedRecord record, int blockCount) {}

  /** {@code needsScan} selects the tags of the hash class that no other copy covers. */
  RecordScanner(
      LeaderContext context,
      RecordSource source,
      ChildSession session,
      Predicate<RecordTag> needsScan,
      long childRecordCount) {
    this.context = context;
    this.source = source;
    this.session = session;
    this.needsScan = needsScan;
    long rowCount = Math.max(context.directory.getRecordCount(), childRecordCount);
    cursor = new SliceCursor(rowCount, context.random);
    blocksPerSecond =
        Math.clamp(
            context.directory.getPublicBlockCount() / TARGET_SCAN_SECONDS,
            MIN_BLOCKS_PER_SECOND,
            MAX_BLOCKS_PER_SECOND);
    nextSupplyNanos = context.nanoTime();
  }

  int getScannedPercent() {
    return cursor.getVisitedPercent();
  }

  boolean isFinished() {
    return hasFetchedAll() && buffer.isEmpty();
  }

  private boolean hasFetchedAll() {
    return cursor.isFinished() && queuedTags.isEmpty() && fetchingBlockCount == 0;
  }

  /** A record that the child logged for its change and again for the scan would show its class. */
  void skipRecord(RecordTag tag) {
    queuedTags.remove(tag);
  }

  /** Returns the next record if it is due. Its version may have been replaced since its fetch. */
  @Nullable FetchedRecord takeDueRecord() {
    long now = context.nanoTime();
    if (now - nextSupplyNanos < 0) {
      return null;
    }
    isBuffering =
        buffer.isEmpty()
            || (isBuffering && bufferedBlockCount < blocksPerSecond && !hasFetchedAll());
    if (isBuffering) {
      return null;
    }
    BufferedRecord next = buffer.remove();
    bufferedBlockCount -= next.blockCount();
    nextSupplyNanos =
        now
            - Math.min(now - nextSupplyNanos, MAX_CREDIT_NANOS)
            + SECONDS.toNanos(next.blockCount()) / blocksPerSecond;
    return next.record();
  }

  void startDueRequests() {
    while (!queuedTags.isEmpty()
        && fetchingBlockCount < MAX_FETCHING_BLOCKS
        && fetchingBlockCount + bufferedBlockCount < blocksPerSecond
        && !session.hasEnded()) {
      fetchRecord(queuedTags.removeFirst());
    }
    if (!isListing && !cursor.isFinished() && queuedTags.size() < MIN_QUEUED_TAGS) {
      isListing = true;
      session.sendRequest(
          new ListVersions(cursor.getSlice()),
          reply -> compareSlice(reply.versions()),
          () -> context.schedule(RETRY_DELAY_NANOS, () -> isListing = false));
    }
  }

  private void compareSlice(Map<RecordTag, Long> childVersions) {
    Map<RecordTag, Long> versions = context.directory.listVersions(cursor.getSlice());
    var allTags = new LinkedHashSet<>(versions.keySet());
    allTags.addAll(childVersions.keySet());
    var tags = new ArrayList<>(allTags);
    tags.removeIf(
        tag -> !needsScan.test(tag) || Objects.equals(versions.get(tag), childVersions.get(tag)));
    // The child's log shows the sizes of large records, and must not show their order in the table.
    Collections.shuffle(tags, context.random);
    queuedTags.addAll(tags);
    cursor.advanceSlice();
    isListing = false;
    startDueRequests();
  }

  private void fetchRecord(RecordTag tag) {
    int blockCount = source.findBodyBytes(tag) / StoredArray.SHARE_BYTES + 1;
    fetchingBlockCount += blockCount;
    source.fetchRecord(
        tag,
        Requester.SPLIT,
        record -> {
          if (record == null) {
            context.schedule(RETRY_DELAY_NANOS, () -> requeueTag(tag, blockCount));
            return;
          }
          fetchingBlockCount -= blockCount;
          bufferedBlockCount += blockCount;
          buffer.add(new BufferedRecord(record, blockCount));
          startDueRequests();
        });
  }

  private void requeueTag(RecordTag tag, int blockCount) {
    fetchingBlockCount -= blockCount;
    queuedTags.add(tag);
  }
}
