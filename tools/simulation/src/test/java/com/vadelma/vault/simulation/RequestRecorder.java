package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.shard.api.ShardObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Records what gateways send to providers, with the ground truth that providers must not learn, and
 * lets a test alter or delay the responses.
 */
final class RequestRecorder implements ShardObserver {
  final List<Entry> entries = new ArrayList<>();

  /** The labels of the pages that were read for a client. */
  final Set<Label> realReadLabels = new HashSet<>();

  /** The four labels of each page written, backups included. */
  final List<Label> pageLabels = new ArrayList<>();

  /** Where the first log batch since {@link #clearEntries} closed, or -1. */
  int firstLogProvider = -1;

  ResponseFilter responseFilter = (_, response, callback) -> callback.accept(response);

  private final Map<Long, List<Label>> labelsBySlot = new HashMap<>();

  record Entry(long timeNanos, StorageMember node, Request request) {}

  interface ResponseFilter {
    /** Passes {@code response}, or a replacement, to {@code callback} once. */
    void filterResponse(Entry entry, Response response, Consumer<Response> callback);
  }

  /** Call before the nodes of {@code cluster} start. */
  void attachTo(SimulatedCluster cluster) {
    cluster.observer = this;
    cluster.transportDecorator =
        transport ->
            (node, request, timeoutNanos, callback) -> {
              var entry = new Entry(cluster.events.getNowNanos(), node, request);
              entries.add(entry);
              transport.send(
                  node,
                  request,
                  timeoutNanos,
                  response -> responseFilter.filterResponse(entry, response, callback));
            };
  }

  void clearEntries() {
    entries.clear();
    firstLogProvider = -1;
  }

  /** Returns, for each label, when the nodes of {@code provider} were sent a get for it. */
  Map<Label, List<Long>> collectGetTimes(int provider) {
    var times = new HashMap<Label, List<Long>>();
    for (Entry entry : entries) {
      if (entry.node().provider() == provider && entry.request() instanceof Request.Get get) {
        for (Label label : get.labels()) {
          times.computeIfAbsent(label, _ -> new ArrayList<>()).add(entry.timeNanos());
        }
      }
    }
    return times;
  }

  @Override
  public void onPageWritten(int shard, PagePlacement page, List<EntryTruth> truths) {
    labelsBySlot.put(page.slot(), page.labels());
    pageLabels.addAll(page.labels());
    if (firstLogProvider < 0 && page.isLogPage()) {
      firstLogProvider = page.closingProvider();
    }
  }

  @Override
  public void onBackupPageWritten(int shard, List<Label> labels) {
    pageLabels.addAll(labels);
  }

  @Override
  public void onPageRead(int shard, long slot, List<RecordTag> requestedTags, boolean swept) {
    if (!requestedTags.isEmpty()) {
      realReadLabels.addAll(Objects.requireNonNull(labelsBySlot.get(slot)));
    }
  }
}
