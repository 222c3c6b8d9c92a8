package com.vadelma.vault.storage.memory;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/**
 * Storage nodes in memory, each with its own items and faults. A request takes effect and is
 * answered at the end of its latency. Unlike other transports, it is confined to one thread.
 */
public final class MemoryProviders implements StorageTransport {
  private static final long WRITE_LATENCY_NANOS = 3_000_000;
  private static final long READ_LATENCY_NANOS = 500_000;

  private final Scheduler scheduler;
  private final Map<Integer, MemoryNode> nodesById = new HashMap<>();
  private ToLongBiFunction<StorageMember, Request> latency =
      (_, request) -> getDefaultLatencyNanos(request);
  private BiConsumer<StorageMember, Request> requestListener = (_, _) -> {};

  public MemoryProviders(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns four providers with one node per machine. Node ids count from 1, by provider. */
  public static Membership createMembership(int nodesPerProvider) {
    var members = new ArrayList<StorageMember>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      for (int index = 0; index < nodesPerProvider; index++) {
        String name = "node-" + provider + "-" + index;
        String operator = "operator-" + provider;
        int id = members.size() + 1;
        members.add(
            new StorageMember(
                id, name, provider, operator, StorageKind.NATIVE, name, "", 0, false));
      }
    }
    return new Membership(1, List.of(), List.copyOf(members));
  }

  /** Deletions and listings take as long as puts, since a real node runs them after its puts. */
  public static long getDefaultLatencyNanos(Request request) {
    return switch (request) {
      case Request.Probe _, Request.Get _, Request.GetSlots _ -> READ_LATENCY_NANOS;
      default -> WRITE_LATENCY_NANOS;
    };
  }

  public MemoryNode getNode(int id) {
    return nodesById.computeIfAbsent(id, _ -> new MemoryNode());
  }

  /** Sets the round trip of each request, in nanoseconds. */
  public void setLatency(ToLongBiFunction<StorageMember, Request> latency) {
    this.latency = latency;
  }

  /** Sets who sees each request when it is sent. */
  public void setRequestListener(BiConsumer<StorageMember, Request> listener) {
    requestListener = listener;
  }

  @Override
  public void send(
      StorageMember member, Request request, long timeoutNanos, Consumer<Response> callback) {
    requestListener.accept(member, request);
    var call = new Call(getNode(member.id()), request, timeoutNanos, callback);
    call.deliverAfter(latency.applyAsLong(member, request));
  }

  private final class Call {
    private final MemoryNode node;
    private final Request request;
    private final long deadlineNanos;
    private final Consumer<Response> callback;
    private boolean isTimeoutScheduled;

    Call(MemoryNode node, Request request, long timeoutNanos, Consumer<Response> callback) {
      this.node = node;
      this.request = request;
      this.callback = callback;
      deadlineNanos = scheduler.nanoTime() + timeoutNanos;
    }

    /** A request that times out still takes effect later. */
    void deliverAfter(long delayNanos) {
      if (scheduler.nanoTime() + delayNanos > deadlineNanos) {
        scheduleTimeout();
      }
      scheduler.schedule(delayNanos, this::deliver);
    }

    private void deliver() {
      if (node.link == MemoryNode.Link.SILENT) {
        scheduleTimeout();
      } else if (node.link == MemoryNode.Link.UP && node.pausedUntilNanos > scheduler.nanoTime()) {
        deliverAfter(node.pausedUntilNanos - scheduler.nanoTime());
      } else {
        Response response =
            node.link == MemoryNode.Link.UP
                ? node.handleRequest(request)
                : new Response.Unreachable("connection refused");
        if (!isTimeoutScheduled) {
          callback.accept(response);
        }
      }
    }

    private void scheduleTimeout() {
      if (!isTimeoutScheduled) {
        isTimeoutScheduled = true;
        scheduler.schedule(
            deadlineNanos - scheduler.nanoTime(),
            () -> callback.accept(new Response.Unreachable("timeout")));
      }
    }
  }
}
