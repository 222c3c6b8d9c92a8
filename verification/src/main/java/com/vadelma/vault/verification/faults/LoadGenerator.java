package com.vadelma.vault.verification.faults;

import com.vadelma.vault.history.Answer;
import com.vadelma.vault.history.Workload;
import com.vadelma.vault.history.Workload.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Runs a {@link Workload} from closed-loop clients. Each client sends first attempts to one
 * gateway, so that a frozen gateway blocks only its own clients, and repeats to the following ones.
 */
final class LoadGenerator implements AutoCloseable {
  private static final long FAILURE_BACKOFF_NANOS = Duration.ofMillis(100).toNanos();

  private final RecordingClient client;
  private final Workload workload;
  private final int clientCount;
  private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
  private final LongAdder answeredCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();
  private volatile boolean stopped;

  LoadGenerator(RecordingClient client, Workload workload, int clientCount) {
    this.client = client;
    this.workload = workload;
    this.clientCount = clientCount;
  }

  /** Stores every record once, and returns whether all stores were acknowledged in time. */
  boolean storeAllRecords(Duration timeout) {
    return sendToAllRecords(workload::createStore, timeout);
  }

  /** Fetches every record once, and returns whether all fetches were answered in time. */
  boolean fetchAllRecords(Duration timeout) {
    return sendToAllRecords(Request::createFetch, timeout);
  }

  void startClients() {
    for (int index = 0; index < clientCount; index++) {
      int clientIndex = index;
      clients.execute(() -> runClient(clientIndex));
    }
  }

  /** Returns the number of calls with a definite answer. */
  long getAnsweredCount() {
    return answeredCount.sum();
  }

  /** Returns the number of calls that were refused or whose outcome is unknown. */
  long getFailedCount() {
    return failedCount.sum();
  }

  /** Stops the clients and waits for their calls to end. */
  void stopClients() {
    stopped = true;
    clients.close();
  }

  @Override
  public void close() {
    stopClients();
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

  private boolean sendToAllRecords(Function<String, Request> createRequest, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<String> recordIds = workload.getRecordIds();
    var pendingIds = new ConcurrentLinkedQueue<>(recordIds);
    try (var workers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < clientCount; index++) {
        int clientIndex = index;
        workers.execute(
            () -> {
              for (int count = 0; System.nanoTime() - deadlineNanos < 0; count++) {
                String recordId = pendingIds.poll();
                if (recordId == null) {
                  return;
                }
                Answer answer = sendRequest(clientIndex + count, createRequest.apply(recordId));
                if (!answer.status().isDefinite()) {
                  pendingIds.add(recordId);
                }
              }
            });
      }
    }
    return pendingIds.isEmpty();
  }

  private Answer sendRequest(int gatewayCounter, Request request) {
    Answer answer = client.sendRequest(gatewayCounter % client.getGatewayCount(), request);
    if (answer.status().isDefinite()) {
      answeredCount.increment();
    } else {
      failedCount.increment();
      LockSupport.parkNanos(FAILURE_BACKOFF_NANOS);
    }
    return answer;
  }
}
