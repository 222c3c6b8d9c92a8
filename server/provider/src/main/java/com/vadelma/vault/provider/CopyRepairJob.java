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
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one {@link Request.Repair}: lists each source and rebuilds the pieces that this node
 * lacks. It succeeds if enough sources answered and the node then holds every share that they can
 * supply. Belongs to the writer thread.
 *
 * <p>A node cannot authenticate a share. So it asks one source more than it needs, where one
 * exists, for a {@link PieceDigest}, and skips a share on which they disagree. A source that does
 * not deliver a share is not asked for it again, and the remaining sources take over. If the
 * request requires agreement, it also skips a share for which no such further source is left.
 */
final class CopyRepairJob extends RepairJob {
  private final Request.Repair request;
  private final ShareCode code;
  private final int dataPieceCount;
  private final int minSourceCount;
  private final Deque<Request.Source> unlistedSources;

  /** For each label that was missing, the sources that listed it. */
  private final Map<Label, List<Request.Source>> sourcesByLabel = new LinkedHashMap<>();

  /** The labels that remain to be read, by the sources that may deliver them. */
  private final SequencedMap<List<Request.Source>, Deque<Label>> pendingLabels =
      new LinkedHashMap<>();

  private final Set<Request.Source> failedSources = new HashSet<>();
  private int listedSourceCount;
  private boolean hasDisagreement;

  CopyRepairJob(
      StorageEnvironment environment,
      Catalog catalog,
      StreamWriter log,
      Request.Repair request,
      Consumer<RepairJob> onFinished) {
    super(environment, catalog, log, request.extent(), onFinished);
    this.request = request;
    dataPieceCount = request.dataPieceCount();
    minSourceCount = dataPieceCount + (request.requiresAgreement() ? 1 : 0);
    code = ShareCode.of(dataPieceCount);
    unlistedSources = new ArrayDeque<>(request.sources());
  }

  @Override
  void start() {
    listNextSource();
  }

  private void listNextSource() {
    Request.Source source = unlistedSources.poll();
    if (source == null || failure != null) {
      sourcesByLabel.values().removeIf(sources -> sources.size() < minSourceCount);
      sourcesByLabel.forEach(this::enqueueLabel);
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
    if (!sources.contains(source)) {
      sources.add(source);
    }
  }

  private void enqueueLabel(Label label, List<Request.Source> sources) {
    if (sources.size() >= minSourceCount) {
      pendingLabels.computeIfAbsent(sources, _ -> new ArrayDeque<>()).add(label);
    }
  }

  private void copyNextBatch() {
    if (pendingLabels.isEmpty() || failure != null) {
      finishJob();
      return;
    }
    var pending = pendingLabels.firstEntry();
    var labels = new ArrayList<Label>();
    while (labels.size() < SHARES_PER_GET && !pending.getValue().isEmpty()) {
      labels.add(pending.getValue().remove());
    }
    if (pending.getValue().isEmpty()) {
      pendingLabels.pollFirstEntry();
    }
    List<Request.Source> sources =
        pending.getKey().stream().filter(source -> !failedSources.contains(source)).toList();
    if (sources.size() < minSourceCount) {
      environment.writer().execute(this::copyNextBatch);
    } else {
      new Batch(labels, sources).sendGets();
    }
  }

  private void finishJob() {
    if (failure == null && hasDisagreement) {
      failure = Request.Repair.SOURCES_DISAGREE;
    } else if (failure == null && listedSourceCount < dataPieceCount) {
      failure = listedSourceCount + " sources answered; repair needs " + dataPieceCount;
    } else if (failure == null
        && !request.requiresAgreement()
        && sourcesByLabel.keySet().stream().anyMatch(this::isMissing)) {
      failure = "a source did not deliver a share that it listed";
    }
    reportResult();
  }

  /** Reads pieces from the first {@link #dataPieceCount} sources, and digests from the next. */
  private final class Batch {
    private final List<Label> labels;
    private final List<Request.Source> sources;
    private final List<Request.Source> askedSources;
    private final Map<Request.Source, Response.Shares> replies = new HashMap<>();
    private int responseCount;

    Batch(List<Label> labels, List<Request.Source> sources) {
      this.labels = labels;
      this.sources = sources;
      askedSources = sources.subList(0, Math.min(sources.size(), dataPieceCount + 1));
    }

    void sendGets() {
      for (int index = 0; index < askedSources.size(); index++) {
        Request.Source source = askedSources.get(index);
        var mode =
            index < dataPieceCount
                ? Request.Get.Mode.REPAIR_SHARES
                : Request.Get.Mode.REPAIR_DIGESTS;
        sendToSource(
            source, new Request.Get(labels, mode), response -> handleResponse(source, response));
      }
    }

    private void handleResponse(Request.Source source, Response response) {
      if (response instanceof Response.Shares reply) {
        replies.put(source, reply);
      } else {
        failedSources.add(source);
      }
      if (++responseCount == askedSources.size()) {
        storePieces();
      }
    }

    private void storePieces() {
      var pieces = new LinkedHashMap<Label, byte[]>();
      for (int index = 0; index < labels.size() && failure == null; index++) {
        byte[] share = decodeShare(index);
        if (share != null
            && (pieces.isEmpty()
                || code.getPieceBytes(share.length) == pieces.firstEntry().getValue().length)) {
          pieces.put(labels.get(index), code.encodePieces(share, 1, request.row()));
        }
      }
      if (pieces.isEmpty()) {
        copyNextBatch();
        return;
      }
      storeShares(
          Append.createPut(request.owner(), request.extent(), pieces),
          CopyRepairJob.this::copyNextBatch);
    }

    /**
     * Returns the share at {@code index}, or null if a source lacked it or the sources disagree.
     */
    private byte @Nullable [] decodeShare(int index) {
      var answers = new ArrayList<byte[]>();
      var remainingSources = new ArrayList<>(sources);
      for (Request.Source source : askedSources) {
        Response.Shares reply = replies.get(source);
        byte[] answer = reply == null ? null : reply.shares().get(index);
        if (answer == null) {
          remainingSources.remove(source);
        } else {
          answers.add(answer);
        }
      }
      if (answers.size() < askedSources.size()) {
        enqueueLabel(labels.get(index), remainingSources);
        return null;
      }
      byte[] share = code.decodeShare(answers.subList(0, dataPieceCount));
      if (share == null
          || (answers.size() > dataPieceCount
              && !PieceDigest.matchesShare(answers.getLast(), share, code))) {
        hasDisagreement = true;
        return null;
      }
      return share;
    }
  }
}
