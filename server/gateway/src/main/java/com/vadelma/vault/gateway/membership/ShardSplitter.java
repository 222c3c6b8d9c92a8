package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.consensus.group.GroupSeeder;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.documents.ReplicatedDocument;
import com.vadelma.vault.gateway.endpoints.GatewayStatus;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.HostedShard;
import com.vadelma.vault.gateway.routing.LeaderClaim;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.gateway.routing.ShardTable;
import com.vadelma.vault.network.ChildShard;
import com.vadelma.vault.shard.api.SplitStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans a split, takes the {@link ShardMap} through its states, and reports the progress. The
 * parents' leaders move the records. All state is in the map and the shards, so whichever gateway
 * leads shard 0 continues a split. Thread-safe.
 */
public final class ShardSplitter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSplitter.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int STATUS_TIMEOUT_SECONDS = 2;
  private static final PeerMethod<Integer, SplitStatus> FETCH_STATUS =
      new PeerMethod<>("split.status", Integer.class, SplitStatus.class);

  /** The body of {@code PUT /v1/admin/shards}, and of its response. */
  public record Target(int shardCount) {}

  private final ReplicatedDocument<ShardMap> shardMap;
  private final Supplier<Membership> membership;
  private final ShardTable shards;
  private final Router router;
  private final Thread thread;

  public ShardSplitter(
      Path raftDirectory,
      ClusterDocuments documents,
      ShardTable shards,
      Router router,
      CallHandlers handlers) {
    shardMap = documents.getShardMap();
    membership = documents.getMembership();
    this.shards = shards;
    this.router = router;
    handlers.addHandler(FETCH_STATUS, shard -> shards.requireShard(shard).getSplitStatus().get());
    handlers.addHandler(GatewayStatus.LIST_UNMAPPED_SHARDS, _ -> listUnmappedShards(raftDirectory));
    thread =
        Thread.ofVirtual()
            .name("shard-splitter")
            .uncaughtExceptionHandler((_, cause) -> EventLoopScheduler.haltProcess(cause))
            .start(this::advanceUntilClosed);
  }

  private int[] listUnmappedShards(Path raftDirectory)
      throws InterruptedException, ExecutionException {
    var knownShards =
        new TreeSet<>(GroupSeeder.listGroupsFrom(raftDirectory, shards.getShardCount()));
    for (HostedShard hosted : shards.getShards()) {
      knownShards.addAll(
          Objects.requireNonNull(hosted.getShard().getSplitStatus().get().children()));
    }
    // Reads the count last, so that the children of a split that starts meanwhile are not listed.
    return knownShards.tailSet(shards.getShardCount()).stream()
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** Returns the route that gives the shard map to a recovery copy. */
  Route getMapRoute() {
    return Route.ofAdmin(
        "GET",
        "shards",
        Action.INSPECT,
        _ -> Reply.ofJson(200, shardMap.readCommittedValues().getLast()));
  }

  ShardMap getShardMap() {
    return shardMap.get();
  }

  Route getRoute(ClusterInspector inspector, GatewayConfig config) {
    return Route.ofAdmin(
        "PUT",
        "shards",
        Action.CHANGE_MEMBERSHIP,
        request ->
            Reply.ofJson(200, requestSplit(request.parseBody(Target.class), inspector, config)));
  }

  /** Repeating a successful request succeeds. */
  private Target requestSplit(Target target, ClusterInspector inspector, GatewayConfig config)
      throws InterruptedException {
    if (shardMap.get().countShards() == target.shardCount()) {
      return target;
    }
    if (!areAllGatewaysReachable()) {
      throw new ProblemException(
          Problem.CONFLICT,
          "The split is refused: every gateway must be reachable ." + " Run 'vadelma status'.");
    }
    checkMapIsComplete();
    ShardMap plan = planSplit(shardMap.get(), target.shardCount());
    List<String> obstacles =
        new SpaceCheck(inspector.inspectCluster())
            .listSplitObstacles(plan, config::readPostgresqlConnection);
    if (!obstacles.isEmpty()) {
      throw new ProblemException(
          Problem.CONFLICT, "The split is refused: " + String.join("; ", obstacles) + ".");
    }
    shardMap.updateValue(current -> planSplit(current, target.shardCount()));
    return target;
  }

  /**
   * Refuses if the gateways have lost the map of an earlier split. A new plan would give other
   * classes to its children, and their parents would drop those classes without a copy.
   */
  private void checkMapIsComplete() throws InterruptedException {
    for (String gateway : membership.get().listGatewayNames()) {
      int[] unmapped;
      try {
        unmapped = router.callGateway(gateway, GatewayStatus.LIST_UNMAPPED_SHARDS, true).get();
      } catch (ExecutionException e) {
        if (!membership.get().isUndrained(gateway)) {
          continue;
        }
        throw new ProblemException(
            Problem.CONFLICT, "The split is refused: gateway " + gateway + " does not answer.");
      }
      if (unmapped.length > 0) {
        throw new ProblemException(
            Problem.CONFLICT,
            "The split is refused: gateway %s stores the shards %s, which its shards.json lacks. Restore that file, or run 'vadelma recover --replace-state'."
                .formatted(gateway, Arrays.toString(unmapped)));
      }
    }
  }

  private static ShardMap planSplit(ShardMap current, int shardCount) {
    try {
      return current.countShards() == shardCount ? current : current.planSplit(shardCount);
    } catch (IllegalArgumentException e) {
      throw new ProblemException(Problem.CONFLICT, "The split is refused: " + e.getMessage() + ".");
    }
  }

  private void advanceUntilClosed() {
    while (true) {
      try {
        Thread.sleep(POLL_INTERVAL);
        ShardMap map = shardMap.get();
        LeaderClaim leader = router.getLeaders().get(0);
        if (map.hasUnfinishedSplit()
            && leader != null
            && leader.gateway().equals(shards.getGatewayName())) {
          advanceSplit(map);
        }
      } catch (InterruptedException e) {
        return;
      } catch (ProblemException e) {
        LOG.warn("Cannot update the shard map; retrying: {}", e.getMessage());
      }
    }
  }

  /** Returns whether every gateway that is not drained answers. */
  private boolean areAllGatewaysReachable() throws InterruptedException {
    for (String gateway : membership.get().listUndrainedNames()) {
      try {
        var _ = router.callGateway(gateway, GatewayStatus.FETCH, true).get();
      } catch (ExecutionException e) {
        return false;
      }
    }
    return true;
  }

  private void advanceSplit(ShardMap map) throws InterruptedException {
    if (map.startedShardCount() < map.countShards()) {
      // An update throws unless its result is backed up. No record may move before that, because a
      // recovery restores only the shards that the backed-up map names.
      shardMap.updateValue(current -> current);
      shardMap.updateValue(current -> current.equals(map) ? map.startSplit() : current);
    } else if (listUnfinishedHandovers(map).isEmpty()) {
      shardMap.updateValue(current -> current.equals(map) ? map.finishSplit() : current);
    }
  }

  /** Returns the steps that the split in {@code map} has left; empty if it is settled. */
  List<String> listRemainingSteps(ShardMap map) {
    if (map.startedShardCount() < map.countShards()) {
      return List.of("the shard map is being backed up");
    }
    List<String> handovers = listUnfinishedHandovers(map);
    return handovers.isEmpty() && map.hasUnfinishedSplit()
        ? List.of("the shard map is being updated")
        : handovers;
  }

  private List<String> listUnfinishedHandovers(ShardMap map) {
    var calls = new HashMap<Integer, CompletableFuture<List<SplitStatus.Progress>>>();
    List<CompletableFuture<Optional<String>>> descriptions =
        map.listUnsettledChildren().stream()
            .map(
                child ->
                    calls
                        .computeIfAbsent(child.parent(), this::fetchProgress)
                        .thenApply(progress -> describeHandover(child, progress)))
            .toList();
    return descriptions.stream().flatMap(description -> description.join().stream()).toList();
  }

  /**
   * Returns the children whose parent's leader confirms that it has not frozen their class. They
   * serve no request, and hold only copies.
   */
  CompletableFuture<List<Integer>> fetchInactiveChildren(ShardMap map) {
    var calls = new HashMap<Integer, CompletableFuture<Optional<SplitStatus>>>();
    List<ChildShard> children = map.listUnsettledChildren();
    children.forEach(child -> calls.computeIfAbsent(child.parent(), this::fetchStatus));
    return CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                listInactiveChildren(
                    children, parent -> Objects.requireNonNull(calls.get(parent)).join()));
  }

  static List<Integer> listInactiveChildren(
      List<ChildShard> children, Function<Integer, Optional<SplitStatus>> findParentStatus) {
    return children.stream()
        .filter(
            child ->
                findParentStatus
                    .apply(child.parent())
                    .map(SplitStatus::children)
                    .filter(servingChildren -> !servingChildren.contains(child.shard()))
                    .isPresent())
        .map(ChildShard::shard)
        .toList();
  }

  /** The result is empty if no leader of {@code parent} answers. */
  private CompletableFuture<List<SplitStatus.Progress>> fetchProgress(int parent) {
    return fetchStatus(parent)
        .thenApply(status -> status.map(SplitStatus::handovers).orElse(List.of()));
  }

  private CompletableFuture<Optional<SplitStatus>> fetchStatus(int parent) {
    LeaderClaim leader = router.getLeaders().get(parent);
    if (leader == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return router
        .callGateway(leader.gateway(), FETCH_STATUS, parent)
        .thenApply(Optional::of)
        .orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> Optional.empty());
  }

  /** Returns empty if the handover to {@code child} is finished. */
  private static Optional<String> describeHandover(
      ChildShard child, List<SplitStatus.Progress> handovers) {
    String prefix = "shard %d to shard %d: ".formatted(child.parent(), child.shard());
    for (SplitStatus.Progress progress : handovers) {
      if (progress.child() == child.shard()) {
        String failures =
            progress.failedRecordCount() == 0
                ? ""
                : ", retrying " + progress.failedRecordCount() + " records";
        return switch (progress.state()) {
          case COPYING -> Optional.of(prefix + progress.scannedPercent() + "% copied" + failures);
          case FROZEN -> Optional.of(prefix + "cutover");
          case DROPPING ->
              Optional.of(prefix + progress.scannedPercent() + "% of the old copies deleted");
          case FINISHED -> Optional.empty();
        };
      }
    }
    return Optional.of(prefix + "the parent's leader reports no progress");
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
