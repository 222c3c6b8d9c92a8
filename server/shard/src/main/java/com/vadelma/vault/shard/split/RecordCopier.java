package com.vadelma.vault.shard.split;

import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordLocation;
import com.vadelma.vault.directory.RecordTable;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.records.HandoverOperations;
import com.vadelma.vault.shard.split.SplitRequest.ListVersions;
import com.vadelma.vault.shard.split.SplitRequest.PutRecord;
import com.vadelma.vault.shard.split.SplitRequest.RemoveRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes a child's records equal to the parent's in one hash class, during one session.
 *
 * <p>A scan compares the two directories slice by slice, and each write that the parent applies
 * marks its tag. So every tag whose versions differ is queued here, in progress, or in a slice that
 * the scan has yet to reach. A copy sends whatever the parent has by then.
 */
final class RecordCopier {
  /** The most copies in progress for the scan, which bounds its share of the read rounds. */
  private static final int MAX_SCAN_COPIES = 64;

  /** The same for changed records, whose copies must keep up with clients' writes. */
  static final int MAX_CHANGE_COPIES = 256;

  /** No copy starts while those in progress hold more. */
  static final long MAX_BYTES_IN_PROGRESS = 2L * Operation.MAX_BODY_BYTES;

  /** Beyond this the session ends, and the next one's scan finds the changes. */
  private static final int MAX_CHANGED_TAGS = 65_536;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After this time, a session sends placeholders for the records of quarantined pages. */
  private static final long QUARANTINE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final LeaderContext context;
  private final RecordTable records;
  private final HandoverOperations operations;
  private final ChildSession session;
  private final HashClass hashClass;
  private final SliceCursor cursor;
  private final CoverCopier cover;
  private final SequencedSet<RecordTag> scannedTags = new LinkedHashSet<>();
  private final SequencedSet<RecordTag> changedTags = new LinkedHashSet<>();
  private final Map<RecordTag, Copy> copies = new HashMap<>();
  private final Set<RecordTag> failedTags = new HashSet<>();
  private long bytesInProgress;
  private long maxCopyNanos;
  private int scanCopyCount;
  private boolean isListing;
  private @Nullable Long firstUnreadableNanos;

  private static final class Copy {
    final RecordTag tag;
    final long startNanos;
    final int size;
    final Runnable onEnded;
    boolean mustRepeat;

    Copy(RecordTag tag, int size, long startNanos, Runnable onEnded) {
      this.startNanos = startNanos;
      this.onEnded = onEnded;
      this.tag = tag;
      this.size = size;
    }
  }

  RecordCopier(
      LeaderContext context,
      RecordTable records,
      HandoverOperations operations,
      ChildSession session,
      HashClass hashClass,
      long childRecordCount) {
    this.context = context;
    this.records = records;
    this.operations = operations;
    this.session = session;
    this.hashClass = hashClass;
    cursor = new SliceCursor(Math.max(records.getRecordCount(), childRecordCount), context.random);
    cover = new CoverCopier(context, records, operations, session, this::startDueRequests);
  }

  CoverCopier getCover() {
    return cover;
  }

  int getScannedPercent() {
    return cursor.getVisitedPercent();
  }

  int getFailedRecordCount() {
    return failedTags.size();
  }

  /** Returns the duration of the slowest copy that succeeded. */
  long getMaxCopyNanos() {
    return maxCopyNanos;
  }

  boolean isScanFinished() {
    return cursor.isFinished() && scannedTags.isEmpty();
  }

  /** Returns whether the rest would be copied in a few round trips if writes stopped. */
  boolean isNearlyComplete() {
    return isScanFinished() && failedTags.isEmpty() && changedTags.size() <= MAX_CHANGE_COPIES;
  }

  /** Returns whether the child has committed exactly the records of the parent's applied state. */
  boolean isComplete() {
    return isScanFinished() && changedTags.isEmpty() && copies.isEmpty();
  }

  void onRecordChanged(RecordTag tag) {
    changedTags.add(tag);
    if (changedTags.size() > MAX_CHANGED_TAGS) {
      session.endSession();
    }
  }

  void startDueRequests() {
    while (copies.size() - scanCopyCount < MAX_CHANGE_COPIES && canStartCopy(changedTags)) {
      startCopy(changedTags.removeFirst(), () -> {});
    }
    // Cover must not make the copies of changed records fall behind.
    if (changedTags.isEmpty()) {
      cover.startDueRequests();
    }
    while (scanCopyCount < MAX_SCAN_COPIES && canStartCopy(scannedTags)) {
      scanCopyCount++;
      startCopy(scannedTags.removeFirst(), () -> scanCopyCount--);
    }
    if (!isListing
        && !cursor.isFinished()
        && scannedTags.size() + failedTags.size() < MAX_SCAN_COPIES) {
      isListing = true;
      session.sendRequest(
          new ListVersions(cursor.getSlice()),
          reply -> compareSlice(reply.versions()),
          () -> isListing = false);
    }
  }

  private boolean canStartCopy(Set<RecordTag> queue) {
    return !queue.isEmpty() && bytesInProgress < MAX_BYTES_IN_PROGRESS && !session.hasEnded();
  }

  private void compareSlice(Map<RecordTag, Long> childVersions) {
    Map<RecordTag, Long> versions = records.listVersions(cursor.getSlice());
    var tags = new ArrayList<>(versions.keySet());
    tags.addAll(childVersions.keySet());
    tags.removeIf(
        tag ->
            !hashClass.containsTag(tag)
                || Objects.equals(versions.get(tag), childVersions.get(tag)));
    // The table's order would repeat in an export, and let a provider pair the reads of the two.
    Collections.shuffle(tags, context.random);
    scannedTags.addAll(tags);
    cursor.advanceSlice();
    isListing = false;
    startDueRequests();
  }

  private void startCopy(RecordTag tag, Runnable onEnded) {
    Copy earlier = copies.get(tag);
    if (earlier != null) {
      earlier.mustRepeat = true;
      onEnded.run();
      return;
    }
    RecordLocation location = records.findRecord(tag);
    var copy = new Copy(tag, location == null ? 0 : location.size(), context.nanoTime(), onEnded);
    copies.put(tag, copy);
    bytesInProgress += copy.size;
    operations.submitOperation(
        new Operation.Fetch(tag, Precondition.NONE, false),
        outcome -> {
          switch (outcome) {
            case Outcome.Found found -> sendCopy(copy, new PutRecord(tag, found));
            case Outcome.NotFound _ -> sendCopy(copy, new RemoveRecord(tag));
            case Outcome.Refused refused
                when refused.cause() == Outcome.RefusalCause.PAGE_UNREADABLE ->
                copyUnreadableRecord(copy);
            default -> retryCopy(copy);
          }
        });
  }

  private void copyUnreadableRecord(Copy copy) {
    if (firstUnreadableNanos == null) {
      firstUnreadableNanos = context.nanoTime();
    }
    RecordLocation location = records.findRecord(copy.tag);
    if (location != null
        && session.allowsPlaceholders()
        && records.isUnreadable(copy.tag, location)
        && context.nanoTime() - firstUnreadableNanos > QUARANTINE_TIMEOUT_NANOS) {
      sendCopy(
          copy,
          new SplitRequest.PutPlaceholder(
              new Command.ImportPlaceholder(copy.tag, location.version(), location.size())));
    } else {
      retryCopy(copy);
    }
  }

  private void sendCopy(Copy copy, SplitRequest.Body body) {
    session.sendRequest(
        body,
        _ -> {
          maxCopyNanos = Math.max(maxCopyNanos, context.nanoTime() - copy.startNanos);
          failedTags.remove(copy.tag);
          endCopy(copy);
        },
        () -> retryCopy(copy));
  }

  private void retryCopy(Copy copy) {
    failedTags.add(copy.tag);
    copy.mustRepeat = true;
    context.schedule(RETRY_DELAY_NANOS, () -> endCopy(copy));
  }

  private void endCopy(Copy copy) {
    copies.remove(copy.tag);
    bytesInProgress -= copy.size;
    copy.onEnded.run();
    if (copy.mustRepeat) {
      onRecordChanged(copy.tag);
    }
    startDueRequests();
  }
}
