package com.vadelma.vault.verification.faults;

import com.vadelma.vault.history.Answer;
import com.vadelma.vault.history.Workload;
import com.vadelma.vault.history.Workload.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Runs a {@link Workload} from closed-loop clients. Each client sends first attempts to one
 * gateway, so that a frozen gateway blocks only its own clients, and repeats to the following ones.
 */
final class LoadGenerator {
  private static final long FAILURE_BACKOFF_NANOS = Duration.ofMillis(100).toNanos();
  private static final int SCAN_WORKER_COUNT = 48;

  private final RecordingClient client;
  private final Workload workload;
  private final int clientCount;
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private volatile boolean stopped;

  LoadGenerator(RecordingClient client, Workload workload, int clientCount) {
    this.client = client;
    this.workload = workload;
    this.clientCount = clientCount;
  }

  /** Stores the {@code count} most popular records, and returns whether all succeeded in time. */
  boolean storeRecords(int count, Duration timeout) {
    return sendToRecords(workload.getRecordIds().subList(0, count), workload::createStore, timeout);
  }

  /** Fetches every record once, and returns whether all fetches were answered in time. */
  boolean fetchAllRecords(Duration timeout) {
    return sendToRecords(workload.getRecordIds(), Request::createFetch, timeout);
  }

  /** Sends one request for each of {@code recordIds} at once, and returns the answered ids. */
  Set<String> sendOnce(
      int gatewayIndex, List<String> recordIds, Function<String, Request> createRequest) {
    Set<String> answeredIds = ConcurrentHashMap.newKeySet();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String recordId : recordIds) {
        threads.execute(
            () -> {
              if (sendRequest(gatewayIndex, createRequest.apply(recordId)).status().isDefinite()) {
                answeredIds.add(recordId);
              }
            });
      }
    }
    return answeredIds;
  }

  void startClients() {
    stopped = false;
    for (int index = 0; index < clientCount; index++) {
      int clientIndex = index;
      clients.add(
          CompletableFuture.runAsync(() -> runClient(clientIndex), Thread::startVirtualThread));
    }
  }

  /** Stops the clients and waits for their calls to end. */
  void stopClients() {
    stopped = true;
    clients.forEach(CompletableFuture::join);
    clients.clear();
  }

  private void runClient(int clientIndex) {
    while (!stopped) {
      Request request = workload.drawRequest();
      int attemptCount = 0;
      Answer answer;
      do {
        answer = sendRequest(clientIndex + attemptCount++, request);
      } while (workload.acceptAnswer(request.invocation(), answer, attemptCount) && !stopped);
    }
  }

  private boolean sendToRecords(
      List<String> recordIds, Function<String, Request> createRequest, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var pendingIds = new ConcurrentLinkedQueue<>(recordIds);
    IntConsumer runWorker =
        workerIndex -> {
          int failureCount = 0;
          String recordId;
          while (System.nanoTime() - deadlineNanos < 0 && (recordId = pendingIds.poll()) != null) {
            Request request = createRequest.apply(recordId);
            if (!sendRequest(workerIndex + failureCount, request).status().isDefinite()) {
              failureCount++;
              pendingIds.add(recordId);
            }
          }
        };
    IntStream.range(0, SCAN_WORKER_COUNT)
        .mapToObj(
            index ->
                CompletableFuture.runAsync(
                    () -> runWorker.accept(index), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    return pendingIds.isEmpty();
  }

  private Answer sendRequest(int gatewayCounter, Request request) {
    Answer answer = client.sendRequest(gatewayCounter % client.getGatewayCount(), request);
    if (!answer.status().isDefinite()) {
      LockSupport.parkNanos(FAILURE_BACKOFF_NANOS);
    }
    return answer;
  }
}
