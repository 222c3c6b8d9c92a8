package com.vadelma.vault.shard;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fault-free providers with fixed latencies. The nodes of a provider share one copy in memory. */
public final class MemoryProviders implements StorageTransport {
  private static final long WRITE_LATENCY_NANOS = 3_000_000;
  private static final long READ_LATENCY_NANOS = 500_000;
  private static final Response.NodeState NODE_STATE = new Response.NodeState(1, false);

  private final Scheduler scheduler;
  private final List<Provider> providers =
      Stream.generate(Provider::new).limit(Membership.PROVIDER_COUNT).toList();

  public MemoryProviders(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public static long getLatencyNanos(Request request) {
    return request instanceof Request.Put ? WRITE_LATENCY_NANOS : READ_LATENCY_NANOS;
  }

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    scheduler.schedule(
        getLatencyNanos(request),
        () -> callback.accept(providers.get(node.provider()).handleRequest(node.id(), request)));
  }

  private static final class Provider {
    private final Map<Label, byte[]> shares = new HashMap<>();
    private final Map<Integer, Map<Label, StoredExtent>> extentsByNodeId = new HashMap<>();

    Response handleRequest(int nodeId, Request request) {
      Map<Label, StoredExtent> extents =
          extentsByNodeId.computeIfAbsent(nodeId, _ -> new HashMap<>());
      switch (request) {
        case Request.Get get -> {
          var found = new ArrayList<byte @Nullable []>();
          get.labels().forEach(label -> found.add(shares.get(label)));
          return new Response.Shares(NODE_STATE, found);
        }
        case Request.GetSlots get -> {
          return Response.Slots.selectSlots(NODE_STATE, get, shares::get);
        }
        case Request.ListExtents _ -> {
          var summaries = new ArrayList<Response.ExtentSummary>();
          extents.forEach((label, extent) -> summaries.add(extent.createSummary(label)));
          return new Response.Extents(NODE_STATE, summaries);
        }
        case Request.Put put ->
            putShares(extents.computeIfAbsent(put.extent(), _ -> new StoredExtent()), put);
        case Request.Delete delete ->
            delete.extents().forEach(extent -> deleteShares(extents.remove(extent)));
        case Request.ListLabels list -> {
          return new Response.Labels(
              NODE_STATE,
              List.copyOf(extents.getOrDefault(list.extent(), new StoredExtent()).labels));
        }
        // A new leader asks for repairs where it finds uncommitted shares, but none is missing.
        case Request.Probe _,
            Request.Repair _,
            Request.RepairStripes _,
            Request.ListErasureTokens _ -> {}
      }
      return new Response.Done(NODE_STATE);
    }

    private void putShares(StoredExtent extent, Request.Put put) {
      int shareBytes = put.shares().length / put.labels().size();
      int offset = 0;
      for (Label label : put.labels()) {
        if (!shares.containsKey(label)) {
          shares.put(label, Arrays.copyOfRange(put.shares(), offset, offset + shareBytes));
        }
        extent.labels.add(label);
        extent.labelDigest = label.toggleInDigest(extent.labelDigest);
        offset += shareBytes;
      }
    }

    private void deleteShares(@Nullable StoredExtent extent) {
      if (extent != null) {
        extent.labels.forEach(shares::remove);
      }
    }
  }

  /** What one node holds of one extent. */
  private static final class StoredExtent {
    final List<Label> labels = new ArrayList<>();
    long labelDigest;

    Response.ExtentSummary createSummary(Label extent) {
      return new Response.ExtentSummary(extent, labels.size(), labelDigest);
    }
  }
}
