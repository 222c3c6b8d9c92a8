package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.IncompleteRunException;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.gateway.membership.ClusterReport.NodeReport;
import com.vadelma.vault.gateway.membership.MembershipChange;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "membership",
    description = "Add, drain and remove gateways and storage nodes, by editing DIR/topology.toml.")
final class MembershipCommand {
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(60);

  @Command(
      name = "prepare",
      description = "Write bundles for new nodes, and update the configuration in the others.")
  void prepareBundles(@Mixin DirectoryOption directory) throws IOException {
    Deployment deployment = directory.openDeployment();
    deployment.writeBundles();
    System.out.printf(
        "Wrote the bundles in %s. Their membership changes only with the cluster's.%n"
            + "Start the new nodes, then run 'vadelma membership apply'.%n",
        deployment.getBundleDirectory(""));
  }

  @Command(
      name = "apply",
      description = {
        "Make the running cluster's members those of the topology. It is safe to repeat.",
        "It revokes the certificates of the members that it removes.",
        "Exit code: 0 when all data has moved, 7 while it still moves, 5 if the change is refused,",
        "6 if the command stopped after a part of it."
      })
  int applyTopology(
      @Mixin DirectoryOption directory,
      @Mixin WaitOption waitOption,
      @Option(
              names = "--erased",
              paramLabel = "NAME",
              split = ",",
              description =
                  "Confirm that the disks of this drained storage member are erased or destroyed."
                      + " Its removal needs that.")
          @Nullable List<String> erasedNames)
      throws IOException, InterruptedException {
    Deployment deployment = directory.openDeployment();
    String gatewayName = deployment.writeBundles().gateways().getFirst().name();
    GatewayConfig config = GatewayConfig.load(deployment.getBundleDirectory(gatewayName));
    try (var observer =
        new ClusterObserver(ClientConfig.readClusterFile(deployment.getClusterFile()))) {
      Membership current = observer.fetchReport().membership();
      Membership target = deployment.planMembership(current);
      List<String> obstacles =
          MembershipChange.listPlanObstacles(current, target, config.replicaCount());
      if (!obstacles.isEmpty()) {
        System.err.println("vadelma: " + MembershipChange.describeRefusal(obstacles));
        return ExitCode.REFUSED;
      }
      if (MembershipChange.planStep(current, target).isPresent()) {
        checkTarget(observer, target, waitOption.getTimeout());
        // Follows the check, so that no operator is told to erase a member that is not drained.
        List<String> unerased =
            listUnerasedNames(new MembershipChange(current, target), erasedNames);
        if (!unerased.isEmpty()) {
          System.err.printf(
              "vadelma: The change is refused: the disks of %s may still hold shares of deleted"
                  + " records, which erased_before does not cover after a removal. Once 'vadelma"
                  + " status' shows a member as drained, stop it and have its disks erased. Then"
                  + " repeat with --erased %s.%n",
              String.join(", ", unerased), String.join(",", unerased));
          return ExitCode.REFUSED;
        }
      } else {
        // Changes nothing, and fails while an earlier run's last step has no backup.
        putMembership(observer, current, waitOption.getTimeout());
      }
      return applySteps(deployment, observer, current, target, waitOption.getTimeout());
    }
  }

  /** Returns the storage members that {@code change} removes and {@code erasedNames} lacks. */
  private static List<String> listUnerasedNames(
      MembershipChange change, @Nullable List<String> erasedNames) {
    return change.listRemovedNodes().stream()
        .map(StorageMember::name)
        .filter(name -> erasedNames == null || !erasedNames.contains(name))
        .toList();
  }

  /** Has a gateway check all steps to {@code target}, with the state and space of every member. */
  private static void checkTarget(ClusterObserver observer, Membership target, Duration timeout)
      throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/admin/membership/check").withBody(Json.toBytes(target));
    callUntilAccepted(observer, request, Long.MAX_VALUE, timeout);
  }

  /** A failure after the first committed step is no refusal, because the membership has changed. */
  private static int applySteps(
      Deployment deployment,
      ClusterObserver observer,
      Membership initial,
      Membership target,
      Duration timeout)
      throws IOException, InterruptedException {
    Membership current = initial;
    try {
      for (Optional<MembershipChange> step = MembershipChange.planStep(current, target);
          step.isPresent();
          step = MembershipChange.planStep(current, target)) {
        current = putMembership(observer, step.get().next(), timeout);
        waitForAddedNodes(observer, step.get());
        deployment.recordMembership(current);
      }
      System.out.println(
          "The cluster has the topology's members (version " + current.version() + ").");
      publishRevocations(deployment);
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      while (true) {
        long version = current.version();
        List<String> moves =
            observer.waitUntilClear(
                Duration.ofNanos(deadlineNanos - System.nanoTime()),
                report ->
                    findDemotion(report, version).isPresent()
                        ? List.of()
                        : listMoves(report, version));
        Optional<MembershipChange> demotion = findDemotion(observer.getLastReport(), version);
        if (demotion.isEmpty()) {
          return reportMoves(moves);
        }
        current = putMembership(observer, demotion.get().next(), timeout);
        deployment.recordMembership(current);
      }
    } catch (VaultException | ClusterObserver.UnreachableException e) {
      if (current.equals(initial)) {
        throw e;
      }
      throw new IncompleteRunException(
          "the command stopped after it had changed the membership %s; keep the disks of all members, and repeat it"
              .formatted(new MembershipChange(initial, current).describeDifference()),
          e);
    }
  }

  private static Optional<MembershipChange> findDemotion(ClusterReport report, long minVersion) {
    return MembershipChange.planDemotion(report)
        .filter(step -> step.current().version() >= minVersion);
  }

  private static int reportMoves(List<String> moves) {
    System.out.println(
        moves.isEmpty()
            ? "Nothing is left to move."
            : "Still moving: " + String.join("; ", moves) + ". Repeat with --wait SECONDS.");
    return moves.isEmpty() ? ExitCode.OK : ExitCode.DEGRADED;
  }

  /** Sends the list, to which {@link Deployment#recordMembership} has added the removed members. */
  private static void publishRevocations(Deployment deployment) throws IOException {
    if (!deployment.getRevocations().readList().isEmpty()) {
      try (var publisher = new RevocationPublisher(deployment, List.of())) {
        System.out.println(RevocationPublisher.describeDistribution(publisher.publishList()));
      }
    }
  }

  /** Returns the committed value, whose version exceeds that of {@code next} after an override. */
  private static Membership putMembership(
      ClusterObserver observer, Membership next, Duration timeout)
      throws IOException, InterruptedException {
    ApiRequest request = ApiRequest.of("PUT", "/v1/admin/membership").withBody(Json.toBytes(next));
    return Json.fromBytes(
        callUntilAccepted(observer, request, next.version(), timeout).getBody(), Membership.class);
  }

  /**
   * Repeats a refused {@code request} until {@code timeout}, or until the membership has {@code
   * nextVersion}. Waiting first would not suffice: after a change of leader, no node counts as
   * drained or in service until the new leader has checked it.
   */
  private static ApiResponse callUntilAccepted(
      ClusterObserver observer, ApiRequest request, long nextVersion, Duration timeout)
      throws IOException, InterruptedException {
    var response = new AtomicReference<ApiResponse>();
    List<String> refusals =
        observer.waitUntilClear(
            timeout,
            report -> {
              try {
                response.set(observer.getClient().call(request));
                return List.of();
              } catch (VaultException e) {
                if (e.getStatus() != HttpURLConnection.HTTP_CONFLICT
                    || report.membership().version() >= nextVersion) {
                  throw e;
                }
                return List.of(String.valueOf(e.getMessage()));
              }
            });
    return refusals.isEmpty() ? response.get() : observer.getClient().call(request);
  }

  /**
   * Waits until the added nodes are in service, because the next step may drain those they replace.
   */
  private static void waitForAddedNodes(ClusterObserver observer, MembershipChange step)
      throws IOException, InterruptedException {
    observer.waitUntilClear(
        JOIN_TIMEOUT,
        report ->
            step.listAddedNodes().stream()
                .map(StorageMember::name)
                .filter(name -> report.findNode(name).filter(NodeReport::inService).isEmpty())
                .map(name -> name + " is not in service")
                .toList());
  }

  private static List<String> listMoves(ClusterReport report, long version) {
    var moves = new ArrayList<String>();
    if (report.membership().version() < version) {
      moves.add("a gateway lacks the new membership");
    }
    report.nodes().stream()
        .filter(node -> node.draining() && !node.drained())
        .forEach(node -> moves.add(node.name() + " holds " + node.extentCount() + " extents"));
    report.gateways().stream()
        .filter(gateway -> gateway.draining() && !gateway.drained())
        .forEach(
            each ->
                moves.add(
                    each.name()
                        + (each.replicasMoved()
                            ? " still votes, until all gateways are upgraded and a majority of the"
                                + " others runs"
                            : " holds " + each.replicaCount() + " replicas")));
    report.workers().stream()
        .filter(worker -> worker.draining() && !worker.drained())
        .forEach(worker -> moves.add(worker.name() + " still runs jobs"));
    long unbalancedCount = report.shards().stream().filter(shard -> !shard.balanced()).count();
    if (unbalancedCount > 0) {
      moves.add(unbalancedCount + " shards are not yet on their gateways");
    }
    int backlogCount =
        report.shards().stream().mapToInt(ClusterReport.ShardReport::repairBacklogExtents).sum();
    if (backlogCount > 0) {
      moves.add(backlogCount + " extents await copying");
    }
    return moves;
  }
}
