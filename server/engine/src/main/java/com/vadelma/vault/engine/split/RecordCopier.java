package com.vadelma.vault.engine.split;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.HashClass;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.split.RecordSource.FetchedRecord;
import com.vadelma.vault.engine.split.SplitRequest.PutCover;
import com.vadelma.vault.engine.split.SplitRequest.PutPlaceholder;
import com.vadelma.vault.engine.split.SplitRequest.PutRecord;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Requester;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Makes a child's records equal to the parent's in one hash class, during one session.
 *
 * <p>A {@link RecordScanner} finds the records that differ, and each write that the parent applies
 * marks its tag. So every tag whose versions differ is queued here, in progress, or not yet
 * supplied by the scan. A copy of a marked tag sends whatever the parent has by then.
 *
 * <p>A write outside the class takes the same queue, limits and retries, and differs only in that
 * the child logs zeros and stores nothing. So no backlog or fault shows which records move.
 */
final class RecordCopier {
  /** The copies must keep up with all writes of the parent's clients. */
  private static final int MAX_COPIES = 1024;

  /** The scan pauses while more copies are in progress, and so yields to changes and failures. */
  private static final int MAX_COPIES_DURING_SCAN = MAX_COPIES / 2;

  /** No copy starts while those in progress hold more. */
  private static final long MAX_BYTES_IN_PROGRESS = 2L * Operation.MAX_BODY_BYTES;

  /** A cutover may begin with this many marked tags. */
  private static final int MAX_CUTOVER_BACKLOG = 256;

  /** Beyond this the session ends, and the next one's scan finds the changes. */
  private static final int MAX_CHANGED_TAGS = 65_536;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(250);
  private static final long REPAIR_CHECK_NANOS = SECONDS.toNanos(1);

  /** The backup shows whether a store has keys, but not how many. */
  private static final IndexKeys COVER_KEYS = IndexKeys.of(List.of("0"));

  private final LeaderContext context;
  private final RecordSource source;
  private final ChildSession session;
  private final HashClass hashClass;
  private final RecordScanner scanner;
  private final SequencedSet<RecordTag> changedTags = new LinkedHashSet<>();
  private final Map<RecordTag, Copy> copies = new HashMap<>();
  private final Set<RecordTag> failedTags = new HashSet<>();
  private long bytesInProgress;
  private long maxCopyNanos;
  private long repairCheckNanos;
  private boolean sendsCover = true;

  private static final class Copy {
    final RecordTag tag;
    final int bodyBytes;
    final long startNanos;
    boolean mustRepeat;

    Copy(RecordTag tag, int bodyBytes, long startNanos) {
      this.tag = tag;
      this.bodyBytes = bodyBytes;
      this.startNanos = startNanos;
    }
  }

  RecordCopier(
      LeaderContext context,
      HandoverOperations operations,
      ChildSession session,
      HashClass hashClass,
      long childRecordCount) {
    this.context = context;
    this.session = session;
    this.hashClass = hashClass;
    source = new RecordSource(context.directory, operations);
    scanner = new RecordScanner(context, source, session, this::needsScan, childRecordCount);
    repairCheckNanos = context.nanoTime();
  }

  int getScannedPercent() {
    return scanner.getScannedPercent();
  }

  int getFailedRecordCount() {
    return failedTags.size();
  }

  /** Returns the duration of the slowest copy that succeeded. */
  long getMaxCopyNanos() {
    return maxCopyNanos;
  }

  boolean isScanFinished() {
    return scanner.isFinished();
  }

  /** Returns whether the rest would be copied in a few round trips if writes stopped. */
  boolean isNearlyComplete() {
    return isScanFinished() && failedTags.isEmpty() && changedTags.size() <= MAX_CUTOVER_BACKLOG;
  }

  /** Returns whether the child has committed exactly the records of the parent's applied state. */
  boolean isComplete() {
    return isScanFinished()
        && changedTags.isEmpty()
        && copies.keySet().stream().noneMatch(hashClass::containsTag);
  }

  boolean sendsCover() {
    return sendsCover;
  }

  /** Without cover, it also drops what is queued, which would delay a cutover's last copies. */
  void setSendsCover(boolean isEnabled) {
    sendsCover = isEnabled;
    changedTags.removeIf(tag -> !needsCopy(tag));
    failedTags.removeIf(tag -> !needsCopy(tag));
  }

  private boolean needsCopy(RecordTag tag) {
    return sendsCover || hashClass.containsTag(tag);
  }

  private boolean needsScan(RecordTag tag) {
    return hashClass.containsTag(tag) && !changedTags.contains(tag) && !copies.containsKey(tag);
  }

  void onRecordChanged(RecordTag tag) {
    scanner.skipRecord(tag);
    if (needsCopy(tag) && changedTags.add(tag) && changedTags.size() > MAX_CHANGED_TAGS) {
      session.endSession();
    }
  }

  void runTick() {
    if (sendsCover && context.nanoTime() - repairCheckNanos >= REPAIR_CHECK_NANOS) {
      repairCheckNanos = context.nanoTime();
      source.listRepairedTags().forEach(this::onRecordChanged);
    }
    startChangeCopies();
    while (changedTags.isEmpty() && canStartCopy(MAX_COPIES_DURING_SCAN)) {
      FetchedRecord record = scanner.takeDueRecord();
      if (record == null) {
        break;
      }
      if (!copies.containsKey(record.tag())
          && context.directory.findVersion(record.tag()) == record.version()) {
        sendCopy(beginCopy(record.tag()), record.request());
      } else {
        // The tag has been marked, and its copy sends a later state.
        session.sendRequest(convertToCover(record.request()), _ -> {}, () -> {});
      }
    }
    scanner.startDueRequests();
  }

  private void startChangeCopies() {
    while (!changedTags.isEmpty() && canStartCopy(MAX_COPIES)) {
      RecordTag tag = changedTags.removeFirst();
      Copy earlier = copies.get(tag);
      if (earlier == null) {
        copyChange(beginCopy(tag));
      } else {
        earlier.mustRepeat = true;
      }
    }
  }

  private boolean canStartCopy(int maxCopyCount) {
    return copies.size() < maxCopyCount
        && bytesInProgress < MAX_BYTES_IN_PROGRESS
        && !session.hasEnded();
  }

  private Copy beginCopy(RecordTag tag) {
    var copy = new Copy(tag, source.findBodyBytes(tag), context.nanoTime());
    copies.put(tag, copy);
    bytesInProgress += copy.bodyBytes;
    return copy;
  }

  /** A changed record is pinned in the cache, so its fetch normally needs no step. */
  private void copyChange(Copy copy) {
    source.fetchRecord(
        copy.tag,
        Requester.DEFAULT,
        record -> {
          if (record == null) {
            retryCopy(copy);
          } else if (hashClass.containsTag(copy.tag)) {
            sendCopy(copy, record.request());
          } else {
            sendCopy(copy, convertToCover(record.request()));
          }
        });
  }

  /** Returns a request that causes the same traffic, and changes no record. */
  private SplitRequest.Body convertToCover(SplitRequest.Body request) {
    return switch (request) {
      case PutRecord(_, Outcome.Found found) ->
          createCover(
              found.id().length,
              found.body().length,
              found.mediaType(),
              found.indexKeys().createCover());
      case PutPlaceholder(var command) ->
          createCover(
              1,
              command.bodyBytes(),
              MediaType.NONE,
              command.indexEntry().isEmpty() ? IndexKeys.NONE : COVER_KEYS);
      default -> new SplitRequest.RemoveRecord(drawTag());
    };
  }

  private PutCover createCover(
      int idBytes, int bodyBytes, MediaType mediaType, IndexKeys indexKeys) {
    long version = context.random.nextLong() | 1;
    var record =
        new Outcome.Found(version, new byte[idBytes], new byte[bodyBytes], mediaType, indexKeys);
    return new PutCover(new PutRecord(drawTag(), record));
  }

  private RecordTag drawTag() {
    return new RecordTag(context.random.nextLong(), context.random.nextInt());
  }

  private void sendCopy(Copy copy, SplitRequest.Body request) {
    Runnable send =
        () -> session.sendRequest(request, _ -> finishCopy(copy), () -> retryCopy(copy));
    if (request instanceof PutPlaceholder) {
      // A gap in the child's log would show that a damaged slot was real.
      session.sendRequest(convertToCover(request), _ -> send.run(), () -> retryCopy(copy));
    } else {
      send.run();
    }
  }

  private void finishCopy(Copy copy) {
    maxCopyNanos = Math.max(maxCopyNanos, context.nanoTime() - copy.startNanos);
    failedTags.remove(copy.tag);
    endCopy(copy);
  }

  private void retryCopy(Copy copy) {
    if (needsCopy(copy.tag)) {
      failedTags.add(copy.tag);
      copy.mustRepeat = true;
    }
    context.schedule(RETRY_DELAY_NANOS, () -> endCopy(copy));
  }

  private void endCopy(Copy copy) {
    copies.remove(copy.tag);
    bytesInProgress -= copy.bodyBytes;
    if (copy.mustRepeat) {
      onRecordChanged(copy.tag);
    }
    startChangeCopies();
  }
}
