package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out {@link Request.Repair}, one extent at a time and at a limited rate: lists each source
 * and copies the shares that this node lacks. A repair succeeds if some source answered and the
 * node then holds every share that any source listed. Belongs to the writer thread.
 */
final class PeerCopier {
  private static final int MAX_QUEUED_JOBS = 256;
  private static final int SHARES_PER_GET = 128;
  private static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final StorageEnvironment environment;
  private final Catalog catalog;
  private final LogWriter log;
  private final Deque<Job> jobs = new ArrayDeque<>();

  PeerCopier(StorageEnvironment environment, Catalog catalog, LogWriter log) {
    this.environment = environment;
    this.catalog = catalog;
    this.log = log;
  }

  /** Calls {@code callback} with null once the copies are durable, or with the failure. */
  void repairExtent(Request.Repair request, Consumer<@Nullable String> callback) {
    if (jobs.size() >= MAX_QUEUED_JOBS) {
      callback.accept("the repair queue is full");
      return;
    }
    jobs.add(new Job(request, callback));
    if (jobs.size() == 1) {
      jobs.getFirst().listNextSource();
    }
  }

  /** Keeps repairs that are under way from bringing a deleted extent back. */
  void cancelRepairs(Label extent) {
    for (Job job : jobs) {
      if (job.request.extent().equals(extent)) {
        job.failure = "the extent was deleted during its repair";
      }
    }
  }

  private final class Job {
    private final Request.Repair request;
    private final Consumer<@Nullable String> callback;
    private final Deque<Request.Source> sources;
    private final Set<Label> missingLabels = new HashSet<>();
    private boolean hasListedSource;
    private @Nullable String failure;

    Job(Request.Repair request, Consumer<@Nullable String> callback) {
      this.request = request;
      this.callback = callback;
      sources = new ArrayDeque<>(request.sources());
    }

    void listNextSource() {
      Request.Source source = sources.poll();
      if (source == null || failure != null) {
        finishJob();
        return;
      }
      sendToSource(
          source,
          new Request.ListLabels(request.extent()),
          response -> {
            List<Label> missing = List.of();
            if (response instanceof Response.Labels listing) {
              hasListedSource = true;
              missing = listing.labels().stream().filter(this::isMissing).toList();
              missingLabels.addAll(missing);
            }
            copyShares(source, missing, 0);
          });
    }

    private boolean isMissing(Label label) {
      return catalog.find(label) == null;
    }

    private void copyShares(Request.Source source, List<Label> labels, int start) {
      if (start == labels.size() || failure != null) {
        listNextSource();
        return;
      }
      int end = Math.min(labels.size(), start + SHARES_PER_GET);
      List<Label> batch = labels.subList(start, end);
      sendToSource(
          source,
          new Request.Get(batch),
          response -> {
            if (response instanceof Response.Shares shares && failure == null) {
              storeShares(batch, shares, () -> copyShares(source, labels, end));
            } else {
              listNextSource();
            }
          });
    }

    private void storeShares(List<Label> batch, Response.Shares response, Runnable next) {
      var labels = new ArrayList<Label>();
      var shares = new ArrayList<byte[]>();
      for (int index = 0; index < batch.size(); index++) {
        byte[] share = response.shares().get(index);
        if (share != null && (shares.isEmpty() || share.length == shares.getFirst().length)) {
          labels.add(batch.get(index));
          shares.add(share);
        }
      }
      if (labels.isEmpty()) {
        next.run();
        return;
      }
      Request.Put put = Append.createPut(request.owner(), request.extent(), labels, shares);
      long delayNanos =
          TimeUnit.SECONDS.toNanos(put.shares().length)
              / environment.settings().repairBytesPerSecond();
      log.appendDurably(
          new Append(
              put,
              null,
              appendFailure -> {
                failure = failure == null ? appendFailure : failure;
                environment.writer().schedule(delayNanos, next);
              }));
    }

    private void finishJob() {
      if (failure == null && !hasListedSource) {
        failure = "no source answered";
      } else if (failure == null && missingLabels.stream().anyMatch(this::isMissing)) {
        failure = "no source delivered some of the listed shares";
      }
      jobs.removeFirst();
      Job next = jobs.peekFirst();
      if (next != null) {
        environment.writer().execute(next::listNextSource);
      }
      callback.accept(failure);
    }

    private void sendToSource(Request.Source source, Request message, Consumer<Response> handler) {

      environment
          .peers()
          .send(
              source.toMember(environment.provider()),
              message,
              PEER_TIMEOUT_NANOS,
              response -> environment.writer().execute(() -> handler.accept(response)));
    }
  }
}
