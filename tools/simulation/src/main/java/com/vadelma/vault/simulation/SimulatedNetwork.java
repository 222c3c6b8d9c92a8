package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Delays, reorders, holds and drops messages. A blocked direction holds each message; when it is
 * unblocked, half of them arrive late and the others are lost.
 */
public final class SimulatedNetwork {
  private static final long MAX_STRAGGLER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventQueue events;
  private final RandomGenerator random;
  private final long meanLatencyNanos;
  private final Map<String, SimulatedStorageNode> nodesByName = new HashMap<>();
  private final Set<Direction> blockedDirections = new HashSet<>();
  private final List<Runnable> heldMessages = new ArrayList<>();
  private final long[] providerDelayNanos = new long[Membership.PROVIDER_COUNT];
  private double stragglerProbability;
  private Listener listener = new Listener() {};

  /** Sees the traffic between gateways and storage nodes. */
  public interface Listener {
    default void onRequestSent(StorageMember node, Request request) {}

    /** {@code response} is the true one, before any lie. */
    default void onResponseSent(StorageMember node, Request request, Response response) {}

    default void onReplyReceived(String receiver, StorageMember node, long sentEventNumber) {}
  }

  private record Direction(String sender, String receiver) {}

  SimulatedNetwork(EventQueue events, RandomGenerator random, long meanLatencyNanos) {
    this.events = events;
    this.random = random;
    this.meanLatencyNanos = meanLatencyNanos;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  void addNode(SimulatedStorageNode node) {
    nodesByName.put(node.getName(), node);
  }

  /** Makes each message, with {@code probability}, up to two seconds late. */
  void setStragglerProbability(double probability) {
    stragglerProbability = probability;
  }

  /** Adds {@code delayNanos} to each round trip between a gateway and {@code provider}. */
  public void setProviderDelay(int provider, long delayNanos) {
    providerDelayNanos[provider] = delayNanos;
  }

  public long drawLatency() {
    return random.nextDouble() < stragglerProbability
        ? random.nextLong(MAX_STRAGGLER_NANOS)
        : 1 + random.nextLong(2 * meanLatencyNanos);
  }

  void blockDirection(String sender, String receiver) {
    blockedDirections.add(new Direction(sender, receiver));
  }

  public boolean areConnected(String first, String second) {
    return !isBlocked(first, second) && !isBlocked(second, first);
  }

  void unblockAllDirections() {
    blockedDirections.clear();
    for (Runnable message : heldMessages) {
      if (random.nextBoolean()) {
        events.schedule(drawLatency(), message);
      }
    }
    heldMessages.clear();
  }

  /** Returns the transport of the node {@code sender}, whose callbacks run in {@code process}. */
  public StorageTransport createTransport(String sender, SimulatedProcess process) {
    return (member, request, timeoutNanos, callback) -> {
      var exchange = new Exchange(sender, process, member, request, callback);
      listener.onRequestSent(member, request);
      process.schedule(timeoutNanos, exchange.timeout);
      sendMessage(sender, member.name(), exchange.getOneWayDelay(), exchange::deliverRequest);
    };
  }

  private boolean isBlocked(String sender, String receiver) {
    return !blockedDirections.isEmpty()
        && blockedDirections.contains(new Direction(sender, receiver));
  }

  void sendMessage(String sender, String receiver, long delayNanos, Runnable delivery) {
    if (isBlocked(sender, receiver)) {
      heldMessages.add(delivery);
    } else {
      events.schedule(delayNanos + drawLatency(), delivery);
    }
  }

  /** Stays in the event queue after the response, so it must not retain the request's bytes. */
  private static final class Timeout implements Runnable {
    private @Nullable Exchange pending;

    @Override
    public void run() {
      if (pending != null) {
        pending.completeExchange(new Response.Unreachable("timeout"));
      }
    }
  }

  private final class Exchange {
    private final String sender;
    private final SimulatedProcess process;
    private final StorageMember member;
    private final Request request;
    private final Consumer<Response> callback;
    private final long sentEventNumber = events.getEventNumber();
    private final Timeout timeout = new Timeout();

    Exchange(
        String sender,
        SimulatedProcess process,
        StorageMember member,
        Request request,
        Consumer<Response> callback) {
      this.sender = sender;
      this.process = process;
      this.member = member;
      this.request = request;
      this.callback = callback;
      timeout.pending = this;
    }

    long getOneWayDelay() {
      return providerDelayNanos[member.provider()] / 2;
    }

    void deliverRequest() {
      SimulatedStorageNode node = Objects.requireNonNull(nodesByName.get(member.name()));
      node.handleRequest(
          request,
          response -> {
            listener.onResponseSent(member, request, response);
            sendResponse(node.applyLies(request, response));
          });
    }

    private void sendResponse(Response response) {
      sendMessage(
          member.name(),
          sender,
          getOneWayDelay(),
          () -> process.runTask(() -> completeExchange(response)));
    }

    void completeExchange(Response response) {
      if (timeout.pending != null) {
        timeout.pending = null;
        if (response instanceof Response.Reply) {
          listener.onReplyReceived(sender, member, sentEventNumber);
        }
        callback.accept(response);
      }
    }
  }
}
