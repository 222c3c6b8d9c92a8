package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.documents.ReplicatedDocument;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.monitoring.GatewayMetrics;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** Reports on the whole cluster, and changes its membership. */
public final class MembershipRoutes {
  private final ReplicatedDocument<Membership> membership;
  private final GatewayConfig config;
  private final long erasureDeadlineSeconds;
  private final NodeProbe probe;
  private final ClusterInspector inspector;
  private final ShardSplitter splitter;
  private final ObjLongConsumer<String> additionListener;

  /** {@code additionListener} gets each new gateway, and a time at which it was no member yet. */
  public MembershipRoutes(
      GatewayConfig config,
      ReplicatedDocument<Membership> membership,
      ShardSplitter splitter,
      PeerCaller caller,
      NodeTls tls,
      StorageTransport transport,
      Supplier<Keyring> keyringSource,
      Supplier<Credentials> credentialsSource,
      ObjLongConsumer<String> additionListener) {
    this.additionListener = additionListener;
    this.membership = membership;
    this.config = config;
    erasureDeadlineSeconds = config.shardSettings().erasureDeadlineSeconds();
    probe = new NodeProbe(tls, transport);
    this.splitter = splitter;
    inspector =
        new ClusterInspector(
            config,
            membership,
            credentialsSource,
            splitter,
            caller,
            probe,
            new ErasureProbe(transport, keyringSource));
  }

  /** Starts periodic inspections, whose results appear in {@code metrics}. */
  public ClusterMonitor startMonitor(GatewayMetrics metrics) {
    return new ClusterMonitor(inspector, metrics, erasureDeadlineSeconds);
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofMonitoring("/v1/cluster", _ -> Reply.ofJson(200, inspector.inspectCluster())),
        splitter.getRoute(inspector, config),
        splitter.getMapRoute(),
        Route.ofAdmin(
            "POST",
            "membership/check",
            Action.INSPECT,
            request -> checkTarget(request.parseBody(Membership.class))),
        Route.ofAdmin(
            "PUT",
            "membership",
            Action.CHANGE_MEMBERSHIP,
            request -> Reply.ofJson(200, changeMembership(request.parseBody(Membership.class)))));
  }

  /** A compare-and-swap on the version. Repeating a successful change succeeds. */
  private Membership changeMembership(Membership next) throws InterruptedException {
    ClusterReport report = inspector.inspectCluster();
    var change = new MembershipChange(report.membership(), next);
    List<String> obstacles =
        new ChangeCheck(report, probe, config).listObstacles(List.of(change), next);
    long startMillis = System.currentTimeMillis();
    return membership.updateValue(
        current -> {
          if (current.equals(next)) {
            return current;
          }
          if (!current.equals(change.current()) || next.version() != current.version() + 1) {
            throw new ProblemException(
                Problem.CONFLICT,
                "The membership has version %d, so a change must have version %d. Read it again from /v1/cluster."
                    .formatted(current.version(), current.version() + 1));
          }
          if (!obstacles.isEmpty()) {
            throw new ProblemException(
                Problem.CONFLICT, MembershipChange.describeRefusal(obstacles));
          }
          change
              .listAddedGateways()
              .forEach(gateway -> additionListener.accept(gateway.name(), startMillis));
          return next;
        });
  }

  /** Refuses {@code target} if one of the steps to it would be refused now. Changes nothing. */
  private Reply checkTarget(Membership target) {
    ClusterReport report = inspector.inspectCluster();
    List<String> obstacles =
        new ChangeCheck(report, probe, config)
            .listObstacles(MembershipChange.planSteps(report.membership(), target), target);
    if (!obstacles.isEmpty()) {
      throw new ProblemException(Problem.CONFLICT, MembershipChange.describeRefusal(obstacles));
    }
    return Reply.NO_CONTENT;
  }
}
