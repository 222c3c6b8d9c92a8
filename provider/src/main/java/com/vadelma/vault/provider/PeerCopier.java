package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.ShareCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out {@link Request.Repair}, one extent at a time and at a limited rate: lists each source
 * and rebuilds the pieces that this node lacks. A repair succeeds if enough sources answered and
 * the node then holds every share that they can supply. Belongs to the writer thread.
 *
 * <p>A node cannot authenticate a share. So it reads from one source more than it needs, where one
 * exists, and skips a share on which they disagree.
 */
final class PeerCopier {
  private static final int MAX_QUEUED_JOBS = 256;
  private static final int SHARES_PER_GET = 128;
  private static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final StorageEnvironment environment;
  private final Catalog catalog;
  private final LogWriter log;
  private final Deque<Job> jobs = new ArrayDeque<>();

  private record Batch(List<Request.Source> sources, List<Label> labels) {}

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
    private final ShareCode code;
    private final Deque<Request.Source> unlistedSources;

    /** For each missing label, the sources to read it from. */
    private final Map<Label, List<Request.Source>> sourcesByLabel = new LinkedHashMap<>();

    private final Deque<Batch> batches = new ArrayDeque<>();
    private final Set<Request.Source> failedSources = new HashSet<>();
    private int listedSourceCount;
    private boolean hasDisagreement;
    private @Nullable String failure;

    Job(Request.Repair request, Consumer<@Nullable String> callback) {
      this.request = request;
      this.callback = callback;
      code = ShareCode.of(request.dataPieceCount());
      unlistedSources = new ArrayDeque<>(request.sources());
    }

    void listNextSource() {
      Request.Source source = unlistedSources.poll();
      if (source == null || failure != null) {
        planBatches();
        copyNextBatch();
        return;
      }
      sendToSource(
          source,
          new Request.ListLabels(request.extent()),
          response -> {
            if (response instanceof Response.Labels listing) {
              listedSourceCount++;
              listing.labels().stream()
                  .filter(this::isMissing)
                  .forEach(label -> addSource(label, source));
            }
            listNextSource();
          });
    }

    private void addSource(Label label, Request.Source source) {
      List<Request.Source> sources = sourcesByLabel.computeIfAbsent(label, _ -> new ArrayList<>());
      if (sources.size() <= code.getDataPieceCount() && !sources.contains(source)) {
        sources.add(source);
      }
    }

    private boolean isMissing(Label label) {
      return catalog.find(label) == null;
    }

    private void planBatches() {
      sourcesByLabel.values().removeIf(sources -> sources.size() < code.getDataPieceCount());
      var openBatches = new HashMap<List<Request.Source>, Batch>();
      sourcesByLabel.forEach(
          (label, sources) -> {
            Batch batch = openBatches.get(sources);
            if (batch == null || batch.labels().size() == SHARES_PER_GET) {
              batch = new Batch(sources, new ArrayList<>());
              openBatches.put(sources, batch);
              batches.add(batch);
            }
            batch.labels().add(label);
          });
    }

    private void copyNextBatch() {
      Batch batch = batches.poll();
      if (batch == null || failure != null) {
        finishJob();
        return;
      }
      List<Request.Source> sources =
          batch.sources().stream().filter(source -> !failedSources.contains(source)).toList();
      if (sources.size() < code.getDataPieceCount()) {
        environment.writer().execute(this::copyNextBatch);
        return;
      }
      var responses = new ArrayList<Response>();
      for (Request.Source source : sources) {
        sendToSource(
            source,
            new Request.Get(batch.labels()),
            response -> {
              responses.add(response);
              if (!(response instanceof Response.Shares)) {
                failedSources.add(source);
              }
              if (responses.size() == sources.size()) {
                storeShares(batch.labels(), responses);
              }
            });
      }
    }

    /** Returns the share at {@code index}, or null if its pieces are too few or disagree. */
    private byte @Nullable [] decodeShare(List<Response> responses, int index) {
      var pieces = new ArrayList<byte[]>();
      for (Response response : responses) {
        byte[] piece = response instanceof Response.Shares reply ? reply.shares().get(index) : null;
        if (piece != null) {
          pieces.add(piece);
        }
      }
      if (pieces.size() < code.getDataPieceCount()) {
        return null;
      }
      byte[] share = code.decodeShare(pieces.subList(0, code.getDataPieceCount()));
      if (share == null || !code.isPieceOf(pieces.getLast(), share)) {
        hasDisagreement = true;
        return null;
      }
      return share;
    }

    private void storeShares(List<Label> batch, List<Response> responses) {
      var labels = new ArrayList<Label>();
      var pieces = new ArrayList<byte[]>();
      for (int index = 0; index < batch.size() && failure == null; index++) {
        byte[] share = decodeShare(responses, index);
        if (share != null
            && (pieces.isEmpty() || code.getPieceBytes(share.length) == pieces.getFirst().length)) {
          labels.add(batch.get(index));
          pieces.add(code.encodePieces(share, 1, request.row()));
        }
      }
      if (labels.isEmpty()) {
        copyNextBatch();
        return;
      }
      Request.Put put = Append.createPut(request.owner(), request.extent(), labels, pieces);
      long delayNanos =
          TimeUnit.SECONDS.toNanos(put.shares().length)
              / environment.settings().repairBytesPerSecond();
      log.appendDurably(
          new Append(
              put,
              null,
              appendFailure -> {
                failure = failure == null ? appendFailure : failure;
                environment.writer().schedule(delayNanos, this::copyNextBatch);
              }));
    }

    private void finishJob() {
      if (failure == null && hasDisagreement) {
        failure = Request.Repair.SOURCES_DISAGREE;
      } else if (failure == null && listedSourceCount < code.getDataPieceCount()) {
        failure = listedSourceCount + " sources answered; repair needs " + code.getDataPieceCount();
      } else if (failure == null && sourcesByLabel.keySet().stream().anyMatch(this::isMissing)) {
        failure = "a source did not deliver a share that it listed";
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
