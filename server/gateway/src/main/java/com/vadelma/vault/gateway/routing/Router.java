package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends each operation to its shard's leader. Each event loop has a router with its own connection
 * to every other gateway, so forwarding crosses no thread. While one is broken, a third gateway
 * relays. Confined to its loop unless noted.
 *
 * <p>An operation that certainly had no effect is routed again until the routing deadline. So is
 * one whose outcome is unknown, if it is a fetch or has an idempotency key. Once an attempt of a
 * write is unknown, its outcome is a result or unknown, never a refusal. A planned transfer, which
 * ends when a leader serves again, extends the {@link RetryDeadline}.
 */
public final class Router implements PeerCaller {
  static final Outcome NOT_LEADER = new Outcome.Refused(RefusalCause.NOT_LEADER);
  static final Outcome OVERLOADED = new Outcome.Refused(RefusalCause.OVERLOADED);
  static final Outcome UNKNOWN = new Outcome.Unknown();

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int CALL_RETRY_INTERVAL_MILLIS = 100;

  private final Scheduler loop;
  private final RoutingEnvironment environment;
  private final PeerConnector peers;
  private final ArrivalEstimator arrivals;
  private final Set<InboundLink> inboundLinks = new HashSet<>();
  private final @Nullable LocalShardSink[] localSinks;
  private final @Nullable OperationSink[] leaderSinks;

  /** By shard, the highest term whose leader was seen serving. */
  private final long[] servingTerms;

  private final BitSet transferringShards = new BitSet();
  private volatile RouterStatus status =
      new RouterStatus(Map.of(), Set.of(), List.of(), List.of(), List.of());
  private List<RoutedOperation> waitingOperations = new ArrayList<>();

  public Router(EventLoop eventLoop, RoutingEnvironment environment) {
    this.environment = environment;
    loop = new EventLoopScheduler(eventLoop);
    peers = new PeerConnector(eventLoop, loop, environment, this::publishRelayedClaims);
    arrivals = new ArrivalEstimator(environment.clock());
    localSinks = new LocalShardSink[GatewayConfig.MAX_SHARD_COUNT];
    leaderSinks = new OperationSink[localSinks.length];
    servingTerms = new long[localSinks.length];
    environment.shards().addClaimListener(() -> loop.execute(this::publishLocalClaims));
    loop.execute(peers::maintainConnections);
    loop.execute(this::updateLeaders);
    loop.execute(this::sampleClock);
  }

  private void sampleClock() {
    arrivals.recordTick();
    loop.schedule(ArrivalEstimator.TICK_NANOS, this::sampleClock);
  }

  /** Thread-safe. */
  public ClusterClock getClock() {
    return environment.clock();
  }

  /** Returns the earliest time at which a request that is read now may have reached its socket. */
  public ClusterTime getEarliestArrival() {
    return arrivals.getEarliestArrival();
  }

  /** Runs {@code operation} and calls {@code callback} exactly once, on this router's loop. */
  public void routeOperation(Operation operation, Consumer<Outcome> callback) {
    new RoutedOperation(operation, callback).startAttempt();
  }

  /**
   * Returns the shard of {@code tag}. During a split, that is the parent until the child has
   * served.
   */
  public int selectShard(RecordTag tag) {
    ShardMap map = environment.shards().getShardMap();
    int shard = map.selectShard(tag.low());
    return shard < map.settledShardCount() || servingTerms[shard] > 0
        ? shard
        : map.getChild(shard).parent();
  }

  /** Thread-safe. */
  public Membership getMembership() {
    return environment.membership().get();
  }

  ShardMap getShardMap() {
    return environment.shards().getShardMap();
  }

  /** Returns the known leaders by shard. Thread-safe. */
  public Map<Integer, LeaderClaim> getLeaders() {
    return status.leaders();
  }

  /** Thread-safe. */
  public RouterStatus getStatus() {
    return status;
  }

  /** Thread-safe. */
  public Scheduler getLoop() {
    return loop;
  }

  /** Returns whether another gateway's operation is arriving or running. Blocks for up to 1 s. */
  public boolean hasForwardedOperations() {
    return CompletableFuture.supplyAsync(
            () -> inboundLinks.stream().anyMatch(InboundLink::hasActiveOperations), loop)
        .completeOnTimeout(true, 1, TimeUnit.SECONDS)
        .join();
  }

  /** Serves a connection that another gateway opened. */
  public void acceptPeer(Channel channel) {
    var link = new InboundLink(channel, this, environment, inboundLinks::remove);
    inboundLinks.add(link);
    channel.pipeline().addLast(environment.tls().createServerHandler(channel), link);
  }

  @Override
  public <Q, R> CompletableFuture<R> callGateway(
      String gateway, PeerMethod<Q, R> method, Q request) {
    byte[] encoded = Json.toBytes(request);
    var timeout = new CallTimeout(encoded.length);
    return timeout
        .limitResponse(
            sendCall(
                gateway,
                method.name(),
                encoded,
                target -> timeout.observeLink(peers.findLink(target))))
        .thenApplyAsync(
            response -> Json.fromBytes(response, method.responseType()),
            Thread::startVirtualThread);
  }

  /**
   * Calls the leader of {@code shard}, and repeats a failed call for as long as a fetch waits for a
   * leader. {@code method} must be safe to repeat. Blocks, so it must not run on an event loop.
   *
   * @return null if the shard has no leader at the deadline
   * @throws ExecutionException if the last call failed
   */
  public <Q, R> @Nullable R callLeaderWithRetries(int shard, PeerMethod<Q, R> method, Q request)
      throws InterruptedException, ExecutionException {
    var deadline = new RetryDeadline(true, loop.nanoTime());
    while (true) {
      LeaderClaim leader = getLeaders().get(shard);
      ExecutionException failure = null;
      if (leader != null) {
        try {
          return callGateway(leader.gateway(), method, request).get();
        } catch (ExecutionException e) {
          failure = e;
        }
      }
      boolean isTransferring = status.transferringShards().contains(shard);
      if (deadline.shouldRetry(NOT_LEADER, isTransferring, loop.nanoTime())) {
        Thread.sleep(CALL_RETRY_INTERVAL_MILLIS);
      } else if (failure == null) {
        return null;
      } else {
        throw failure;
      }
    }
  }

  /** Makes one call to the known leader of {@code shard}. Thread-safe. */
  CompletableFuture<byte[]> callLeader(int shard, String method, byte[] request) {
    LeaderClaim leader = getLeaders().get(shard);
    return leader == null
        ? CompletableFuture.failedFuture(new IOException("shard " + shard + " has no leader"))
        : sendCall(leader.gateway(), method, request);
  }

  /** Makes one call, through a relay if necessary. Thread-safe. */
  CompletableFuture<byte[]> sendCall(String gateway, String method, byte[] request) {
    return sendCall(gateway, method, request, peers::findLink);
  }

  /** Thread-safe. {@code linkFinder} runs on this router's loop. */
  CompletableFuture<byte[]> sendCall(
      String gateway,
      String method,
      byte[] request,
      Function<String, @Nullable OutboundLink> linkFinder) {
    if (gateway.equals(environment.shards().getGatewayName())) {
      return environment.callHandlers().dispatchCall(method, request);
    }
    var response = new CompletableFuture<byte[]>();
    loop.execute(
        () -> {
          OutboundLink link = linkFinder.apply(gateway);
          if (link == null) {
            response.completeExceptionally(
                new IOException("gateway " + gateway + " is unreachable"));
          } else {
            link.sendCall(gateway, method, request, response);
          }
        });
    return response;
  }

  @Nullable OutboundLink getDirectLink(String gateway) {
    return peers.getDirectLink(gateway);
  }

  /** Makes one attempt at {@code gateway}, which may be this one, without a relay. */
  void submitDirectly(String gateway, Operation operation, Consumer<Outcome> callback) {
    OperationSink sink = findSink(gateway, selectShard(operation.tag()), peers::getDirectLink);
    if (sink == null || operation.hasExpired()) {
      callback.accept(NOT_LEADER);
    } else {
      sink.submitOperation(operation, callback);
    }
  }

  private @Nullable OperationSink findSink(
      String gateway, int shard, Function<String, @Nullable OutboundLink> linkFinder) {
    if (gateway.equals(environment.shards().getGatewayName())) {
      return localSinks[shard];
    }
    OutboundLink link = linkFinder.apply(gateway);
    return link == null
        ? null
        : (operation, callback) -> link.submitOperation(gateway, operation, callback);
  }

  private void publishRelayedClaims() {
    updateLeaders();
    inboundLinks.stream().filter(InboundLink::hasRelayTargets).forEach(Link::sendHeartbeat);
  }

  private void publishLocalClaims() {
    updateLeaders();
    inboundLinks.forEach(Link::sendHeartbeat);
  }

  private void updateLeaders() {
    var claims = new ArrayList<>(environment.shards().getClaims());
    claims.addAll(peers.getClaims());
    var newest = new HashMap<Integer, LeaderClaim>();
    for (LeaderClaim claim : claims) {
      if (claim.problem().isEmpty()) {
        servingTerms[claim.shard()] = Math.max(servingTerms[claim.shard()], claim.term());
      }
      if (!claim.isTransfer()) {
        newest.merge(
            claim.shard(), claim, (left, right) -> left.term() >= right.term() ? left : right);
      }
    }
    transferringShards.clear();
    claims.stream()
        .filter(claim -> claim.isTransfer() && claim.term() >= servingTerms[claim.shard()])
        .forEach(claim -> transferringShards.set(claim.shard()));
    for (int shard = 0; shard < environment.shards().getShardCount(); shard++) {
      updateLocalSink(shard);
      LeaderClaim leader = newest.get(shard);
      leaderSinks[shard] =
          leader == null ? null : findSink(leader.gateway(), shard, peers::findLink);
    }
    status =
        new RouterStatus(
            Map.copyOf(newest),
            transferringShards.stream().boxed().collect(Collectors.toUnmodifiableSet()),
            peers.listRelayedGateways(),
            peers.listUnroutableGateways(),
            peers.listIncompatibleGateways());
  }

  private void updateLocalSink(int shard) {
    HostedShard hosted = environment.shards().getShard(shard);
    LocalShardSink sink = localSinks[shard];
    if (hosted == null) {
      localSinks[shard] = null;
    } else if (sink == null || !sink.leadsTo(hosted)) {
      localSinks[shard] = new LocalShardSink(loop, hosted);
    }
  }

  private void retryWaitingOperations() {
    List<RoutedOperation> operations = waitingOperations;
    waitingOperations = new ArrayList<>();
    operations.forEach(RoutedOperation::startAttempt);
  }

  private final class RoutedOperation implements Consumer<Outcome> {
    private final Operation operation;
    private final Consumer<Outcome> callback;
    private final RetryDeadline deadline;
    private boolean mayHaveTakenEffect;

    RoutedOperation(Operation operation, Consumer<Outcome> callback) {
      this.operation = operation;
      this.callback = callback;
      deadline = new RetryDeadline(isRepeatable(), loop.nanoTime());
    }

    void startAttempt() {
      if (operation.hasExpired()) {
        callback.accept(mayHaveTakenEffect ? UNKNOWN : NOT_LEADER);
        return;
      }
      int shard = selectShard(operation.tag());
      deadline.beginAttempt(transferringShards.get(shard));
      OperationSink sink = leaderSinks[shard];
      if (sink == null) {
        accept(NOT_LEADER);
      } else {
        sink.submitOperation(operation, this);
      }
    }

    @Override
    public void accept(Outcome outcome) {
      if (!(outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown)) {
        callback.accept(outcome);
        return;
      }
      boolean unknown = outcome instanceof Outcome.Unknown;
      mayHaveTakenEffect |= unknown && !(operation instanceof Operation.Fetch);
      boolean isTransferring = transferringShards.get(selectShard(operation.tag()));
      if (deadline.shouldRetry(outcome, isTransferring, loop.nanoTime())) {
        waitingOperations.add(this);
        if (waitingOperations.size() == 1) {
          loop.schedule(RETRY_INTERVAL_NANOS, Router.this::retryWaitingOperations);
        }
      } else if (mayHaveTakenEffect) {
        callback.accept(UNKNOWN);
      } else {
        callback.accept(unknown ? NOT_LEADER : outcome);
      }
    }

    private boolean isRepeatable() {
      return switch (operation) {
        case Operation.Fetch _ -> true;
        case Operation.Store store -> store.idempotencyKey() != null;
        case Operation.Delete delete -> delete.idempotencyKey() != null;
      };
    }
  }
}
