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

/**
 * Delays, reorders, holds and drops messages. A blocked direction holds each message; when it is
 * unblocked, half of them arrive late and the others are lost.
 */
final class SimulatedNetwork {
  private static final long MAX_STRAGGLER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventQueue events;
  private final RandomGenerator random;
  private final TrafficChecker checker;
  private final long meanLatencyNanos;
  private final Map<String, SimulatedStorageNode> nodesByName = new HashMap<>();
  private final Set<Direction> blockedDirections = new HashSet<>();
  private final List<Runnable> heldMessages = new ArrayList<>();
  private final long[] providerDelayNanos = new long[Membership.PROVIDER_COUNT];
  private double stragglerProbability;

  private record Direction(String sender, String receiver) {}

  SimulatedNetwork(
      EventQueue events, RandomGenerator random, TrafficChecker checker, long meanLatencyNanos) {
    this.events = events;
    this.random = random;
    this.checker = checker;
    this.meanLatencyNanos = meanLatencyNanos;
  }

  void addNode(SimulatedStorageNode node) {
    nodesByName.put(node.getName(), node);
  }

  /** Makes each message, with {@code probability}, up to two seconds late. */
  void setStragglerProbability(double probability) {
    stragglerProbability = probability;
  }

  /** Adds {@code delayNanos} to each round trip between a gateway and {@code provider}. */
  void setProviderDelay(int provider, long delayNanos) {
    providerDelayNanos[provider] = delayNanos;
  }

  long drawLatency() {
    return random.nextDouble() < stragglerProbability
        ? random.nextLong(MAX_STRAGGLER_NANOS)
        : 1 + random.nextLong(2 * meanLatencyNanos);
  }

  void blockDirection(String sender, String receiver) {
    blockedDirections.add(new Direction(sender, receiver));
  }

  boolean areConnected(String first, String second) {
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
  StorageTransport createTransport(String sender, SimulatedProcess process) {
    return (member, request, timeoutNanos, callback) -> {
      var exchange = new Exchange(sender, process, member, request, callback);
      if (!nodesByName.containsKey(sender)) {
        checker.onRequestSent(member, request);
      }
      process.schedule(
          timeoutNanos, () -> exchange.completeExchange(new Response.Unreachable("timeout")));
      sendMessage(sender, member.name(), exchange.getOneWayDelay(), exchange::deliverRequest);
    };
  }

  private boolean isBlocked(String sender, String receiver) {
    return !blockedDirections.isEmpty()
        && blockedDirections.contains(new Direction(sender, receiver));
  }

  private void sendMessage(String sender, String receiver, long delayNanos, Runnable delivery) {
    if (isBlocked(sender, receiver)) {
      heldMessages.add(delivery);
    } else {
      events.schedule(delayNanos + drawLatency(), delivery);
    }
  }

  private final class Exchange {
    private final String sender;
    private final SimulatedProcess process;
    private final StorageMember member;
    private final Request request;
    private final Consumer<Response> callback;
    private final long sentEventNumber = events.getEventNumber();
    private boolean completed;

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
    }

    long getOneWayDelay() {
      return nodesByName.containsKey(sender) ? 0 : providerDelayNanos[member.provider()] / 2;
    }

    void deliverRequest() {
      SimulatedStorageNode node = Objects.requireNonNull(nodesByName.get(member.name()));
      boolean isFromGateway = !nodesByName.containsKey(sender);
      node.handleRequest(
          request,
          isFromGateway,
          response -> {
            if (isFromGateway) {
              checker.onResponseSent(member, request, response);
            }
            sendResponse(isFromGateway ? node.applyLies(request, response) : response);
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
      if (!completed) {
        completed = true;
        if (response instanceof Response.Reply) {
          checker.onReplyReceived(sender, member, sentEventNumber);
        }
        callback.accept(response);
      }
    }
  }
}
