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

  @Override
  public void send(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    scheduler.schedule(
        request instanceof Request.Put ? WRITE_LATENCY_NANOS : READ_LATENCY_NANOS,
        () -> callback.accept(providers.get(node.provider()).handleRequest(request)));
  }

  private static final class Provider {
    private final Map<Label, byte[]> shares = new HashMap<>();
    private final Map<Label, List<Label>> extents = new HashMap<>();

    Response handleRequest(Request request) {
      switch (request) {
        case Request.Get get -> {
          var found = new ArrayList<byte @Nullable []>();
          get.labels().forEach(label -> found.add(shares.get(label)));
          return new Response.Shares(NODE_STATE, found);
        }
        case Request.ListExtents _ -> {
          var summaries = new ArrayList<Response.ExtentSummary>();
          extents.forEach(
              (extent, labels) ->
                  summaries.add(new Response.ExtentSummary(extent, labels.size(), 0)));
          return new Response.Extents(NODE_STATE, summaries);
        }
        case Request.Put put -> putShares(put);
        case Request.Delete delete -> delete.extents().forEach(this::deleteExtent);
        case Request.Probe _ -> {}
        default ->
            throw new IllegalStateException(
                "a run without faults sent a " + request.getClass().getSimpleName() + " request");
      }
      return new Response.Done(NODE_STATE);
    }

    private void putShares(Request.Put put) {
      int shareBytes = put.shares().length / put.labels().size();
      List<Label> extentLabels = extents.computeIfAbsent(put.extent(), _ -> new ArrayList<>());
      int offset = 0;
      for (Label label : put.labels()) {
        if (!shares.containsKey(label)) {
          shares.put(label, Arrays.copyOfRange(put.shares(), offset, offset + shareBytes));
          extentLabels.add(label);
        }
        offset += shareBytes;
      }
    }

    private void deleteExtent(Label extent) {
      List<Label> labels = extents.remove(extent);
      if (labels != null) {
        labels.forEach(shares::remove);
      }
    }
  }
}
