package com.vadelma.vault.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.history.Answer;
import com.vadelma.vault.history.Answer.Status;
import com.vadelma.vault.history.Bodies;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.history.Invocation;
import com.vadelma.vault.history.Workload;
import com.vadelma.vault.history.Workload.Request;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.WriteDeadline;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the {@link Workload} against the gateways' shard replicas and records the history. */
public final class SimulatedClients {
  /** The time for which a caller may repeat an idempotency key. */
  private static final long KEY_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The time from a write's start to the deadline that a gateway gives it. */
  private static final long WRITE_DEADLINE_NANOS = TimeUnit.MINUTES.toNanos(4);

  private static final long MAX_TRANSIT_NANOS = TimeUnit.MINUTES.toNanos(10);
  public static final long MAX_REPETITION_DELAY_NANOS = KEY_RETENTION_NANOS + MAX_TRANSIT_NANOS;

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int SCAN_CLIENT_COUNT = 32;

  private final ShardCluster<?> cluster;
  private final HistoryRecorder recorder;
  private final Workload workload;
  private final RecordLocator locator;
  private final Function<RecordTag, List<? extends ShardCluster<?>>> listShards;
  private final Map<String, Request> firstKeyedRequests = new HashMap<>();
  private final QueryChecker queryChecker;
  private final QueryClient queries;
  private boolean recording = true;
  private boolean running;
  private boolean delaysRepetitions;
  private int activeClientCount;

  public SimulatedClients(ShardCluster<?> cluster, HistoryRecorder recorder, String idPrefix) {
    this(cluster, recorder, idPrefix, _ -> List.of(cluster));
  }

  SimulatedClients(
      ShardCluster<?> cluster,
      HistoryRecorder recorder,
      String idPrefix,
      Function<RecordTag, List<? extends ShardCluster<?>>> listShards) {
    this(List.of(cluster), recorder, idPrefix, listShards);
  }

  /** {@code listShards} gives the shards that a request tries in turn, until one owns its tag. */
  public SimulatedClients(
      List<? extends ShardCluster<?>> shards,
      HistoryRecorder recorder,
      String idPrefix,
      Function<RecordTag, List<? extends ShardCluster<?>>> listShards) {
    this.listShards = listShards;
    cluster = shards.getFirst();
    this.recorder = recorder;
    workload = cluster.createWorkload(idPrefix);
    locator = new RecordLocator(cluster.getKeyring());
    queryChecker = new QueryChecker(idPrefix);
    queries =
        new QueryClient(
            shards,
            (fetch, callback) ->
                submitOperation(
                    fetch, listShards.apply(fetch.tag()), (_, outcome) -> callback.accept(outcome)),
            queryChecker);
  }

  public List<String> getRecordIds() {
    return workload.getRecordIds();
  }

  /**
   * From now on, each keyed write is repeated while its key is valid. The repetition then waits on
   * its way to the leader, often until after its deadline and its key's expiry.
   */
  public void enableDelayedRepetitions() {
    delaysRepetitions = true;
  }

  public void startClients() {
    running = true;
    queries.startQueries();
    for (; activeClientCount < cluster.scenario.clientCount(); activeClientCount++) {
      sendAttempt(workload.drawRequest(), 1);
    }
  }

  /** Stops the clients and runs the simulation until their calls have ended. */
  public void stopClients() {
    running = false;
    queries.stopQueries();
    cluster.events.runUntil(2 * TIMEOUT_NANOS, () -> activeClientCount == 0);
  }

  /** Ends the records' history, because a recovery may take them back to earlier versions. */
  public void stopRecording() {
    recording = false;
    queryChecker.onRecovery();
  }

  /** Runs the simulation until one more query is complete; returns false at the timeout. */
  public boolean runQuery(long timeoutNanos) {
    int initialCount = queries.getCompletedCount();
    queries.startQueries();
    boolean isComplete =
        cluster.events.runUntil(timeoutNanos, () -> queries.getCompletedCount() > initialCount);
    queries.stopQueries();
    return isComplete;
  }

  /** Runs the simulation until every record is stored; returns false at the timeout. */
  public boolean storeAllRecords(long timeoutNanos) {
    return sendToAllRecords(workload::createStore, timeoutNanos);
  }

  /** Like {@link #storeAllRecords}, but fetches three in four records instead. */
  public boolean storeSomeRecords(long timeoutNanos) {
    return sendToAllRecords(
        recordId ->
            recordId.hashCode() % 4 == 0
                ? workload.createStore(recordId)
                : Request.createFetch(recordId),
        timeoutNanos);
  }

  /** Runs the simulation until every record is fetched; returns false at the timeout. */
  public boolean fetchAllRecords(long timeoutNanos) {
    return sendToAllRecords(Request::createFetch, timeoutNanos);
  }

  /** Runs the simulation until every record is deleted; returns false at the timeout. */
  public boolean deleteAllRecords(long timeoutNanos) {
    return sendToAllRecords(
        recordId ->
            new Request(
                new Invocation(recordId, Invocation.Method.DELETE, null, null, null, null),
                new byte[0]),
        timeoutNanos);
  }

  /** Repeats each record's first write with an idempotency key; returns false at the timeout. */
  public boolean repeatKeyedWrites(long timeoutNanos) {
    return sendToAllRecords(
        recordId -> firstKeyedRequests.getOrDefault(recordId, Request.createFetch(recordId)),
        timeoutNanos);
  }

  private boolean sendToAllRecords(Function<String, Request> createRequest, long timeoutNanos) {
    var pendingIds = new ArrayDeque<>(workload.getRecordIds());
    running = true;
    activeClientCount = SCAN_CLIENT_COUNT;
    for (int index = 0; index < SCAN_CLIENT_COUNT; index++) {
      sendToNextRecord(pendingIds, createRequest);
    }
    cluster.events.runUntil(timeoutNanos, () -> activeClientCount == 0);
    stopClients();
    return pendingIds.isEmpty();
  }

  private void sendToNextRecord(Queue<String> pendingIds, Function<String, Request> createRequest) {
    if (!running || pendingIds.isEmpty()) {
      activeClientCount--;
      return;
    }
    String recordId = pendingIds.remove();
    sendRequest(
        createRequest.apply(recordId),
        answer -> {
          if (!answer.status().isDefinite()) {
            pendingIds.add(recordId);
          }
          sendToNextRecord(pendingIds, createRequest);
        });
  }

  private void sendAttempt(Request request, int attemptNumber) {
    if (!running) {
      activeClientCount--;
      return;
    }
    sendRequest(
        request,
        answer -> {
          boolean repeats = workload.acceptAnswer(request.invocation(), answer, attemptNumber);
          cluster.events.schedule(
              cluster.random.nextLong(2 * cluster.scenario.thinkNanos()),
              () ->
                  sendAttempt(
                      repeats ? request : workload.drawRequest(), repeats ? attemptNumber + 1 : 1));
        });
  }

  private void sendRequest(Request request, Consumer<Answer> callback) {
    if (delaysRepetitions && request.invocation().idempotencyKey() != null) {
      scheduleRepetition(request);
    }
    sendRequest(request, WriteDeadline.NONE, callback);
  }

  private void scheduleRepetition(Request request) {
    // Leaves time for the attempts that have preceded this one.
    long startDelayNanos = cluster.random.nextLong(KEY_RETENTION_NANOS - 6 * TIMEOUT_NANOS);
    long deadlineNanos = cluster.events.getNowNanos() + startDelayNanos + WRITE_DEADLINE_NANOS;
    cluster.events.schedule(
        startDelayNanos + cluster.random.nextLong(MAX_TRANSIT_NANOS),
        () -> sendRequest(request, () -> cluster.events.getNowNanos() > deadlineNanos, _ -> {}));
  }

  private void sendRequest(Request request, WriteDeadline deadline, Consumer<Answer> callback) {
    var attempt = new Attempt(request.invocation(), callback);
    if (request.invocation().idempotencyKey() != null) {
      firstKeyedRequests.putIfAbsent(request.invocation().recordId(), request);
    }
    cluster.events.schedule(
        TIMEOUT_NANOS,
        () -> attempt.finishAttempt(Answer.createFailure(Status.UNKNOWN, "timeout")));
    Operation operation = toOperation(request, deadline);
    String recordId = request.invocation().recordId();
    if (operation instanceof Operation.Delete) {
      queryChecker.onDeleteSent(recordId);
    }
    submitOperation(
        operation,
        listShards.apply(operation.tag()),
        (gateway, outcome) -> {
          Invariant.ANSWERED_AT_MOST_ONCE.check(!attempt.answered, outcome::toString);
          attempt.answered = true;
          queryChecker.onAnswered(recordId, operation, outcome);
          attempt.finishAttempt(toAnswer(gateway, outcome));
        });
  }

  /** {@code callback} also gets the name of the gateway that answered. */
  private static void submitOperation(
      Operation operation,
      List<? extends ShardCluster<?>> shards,
      BiConsumer<String, Outcome> callback) {
    SimulatedReplica gateway = shards.getFirst().drawLeader();
    gateway.submitOperation(
        operation,
        outcome -> {
          if (shards.size() > 1
              && outcome.equals(new Outcome.Refused(Outcome.RefusalCause.WRONG_SHARD))) {
            submitOperation(operation, shards.subList(1, shards.size()), callback);
          } else {
            callback.accept(gateway.getName(), outcome);
          }
        });
  }

  private final class Attempt {
    private final long startNanos = recorder.getElapsedNanos();
    private final Invocation invocation;
    private final Consumer<Answer> callback;
    private boolean answered;
    private boolean finished;

    Attempt(Invocation invocation, Consumer<Answer> callback) {
      this.invocation = invocation;
      this.callback = callback;
    }

    void finishAttempt(Answer answer) {
      if (!finished) {
        finished = true;
        if (recording) {
          recorder.recordCall(startNanos, invocation, answer);
        }
        long delayNanos = answer.status().isDefinite() ? 1 : FAILURE_BACKOFF_NANOS;
        cluster.events.schedule(delayNanos, () -> callback.accept(answer));
      }
    }
  }

  private Operation toOperation(Request request, WriteDeadline deadline) {
    Invocation invocation = request.invocation();
    byte[] id = invocation.recordId().getBytes(UTF_8);
    RecordTag tag = locator.computeTag(id);
    var precondition =
        new Precondition(toVersions(invocation.ifMatch()), toVersions(invocation.ifNoneMatch()));
    IdempotencyKey key = null;
    if (invocation.idempotencyKey() != null) {
      RecordTag hash = locator.computeTag(invocation.idempotencyKey().getBytes(UTF_8));
      key = new IdempotencyKey(hash.high(), hash.low(), 0);
    }
    return switch (invocation.method()) {
      case GET -> new Operation.Fetch(tag, precondition, false);
      case HEAD -> new Operation.Fetch(tag, precondition, true);
      case PUT ->
          new Operation.Store(tag, precondition, key, id, request.body(), MediaType.NONE, deadline)
              .withIndexKeys(queryChecker.selectKeys(invocation.recordId(), request.body()));
      case DELETE -> new Operation.Delete(tag, precondition, key, deadline);
    };
  }

  private static long @Nullable [] toVersions(@Nullable String etag) {
    if (etag == null) {
      return null;
    }
    return new long[] {
      etag.equals(Invocation.ANY_ETAG) ? Precondition.ANY_VERSION : Long.parseLong(etag)
    };
  }

  private static Answer toAnswer(String gateway, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Found found ->
          new Answer(
              Status.FOUND,
              Long.toString(found.version()),
              Bodies.computeDigest(found.body()),
              gateway);
      case Outcome.Metadata metadata -> createAnswer(Status.FOUND, metadata.version(), gateway);
      case Outcome.NotModified(long version) -> createAnswer(Status.NOT_MODIFIED, version, gateway);
      case Outcome.Stored(long version, boolean created, _) ->
          createAnswer(created ? Status.CREATED : Status.REPLACED, version, gateway);
      case Outcome.NotFound _ -> Answer.of(Status.NOT_FOUND);
      case Outcome.Deleted _ -> Answer.of(Status.DELETED);
      case Outcome.PreconditionFailed _ -> Answer.of(Status.PRECONDITION_FAILED);
      case Outcome.IdempotencyConflict _ -> Answer.of(Status.UNEXPECTED);
      case Outcome.Refused refused ->
          Answer.createFailure(Status.REFUSED, gateway + " " + refused.cause());
      case Outcome.Unknown _ -> Answer.createFailure(Status.UNKNOWN, gateway);
    };
  }

  private static Answer createAnswer(Status status, long version, String gateway) {
    return new Answer(status, Long.toString(version), null, gateway);
  }
}
