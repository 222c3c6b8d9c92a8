package com.vadelma.vault.gateway.endpoints;

import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.audit.AuditLog;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.routing.LeaderClaim;
import com.vadelma.vault.gateway.routing.Router;
import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.gateway.routing.ShardTable;
import com.vadelma.vault.network.ChildShard;
import com.vadelma.vault.shard.api.RecordLocator;
import io.netty.util.NetUtil;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Liveness, readiness, status and routing. */
public record StatusRoutes(
    ShardTable shards,
    Router router,
    ClusterDocuments documents,
    AuditLog auditLog,
    NodeTls tls,
    Supplier<List<GroupStatus>> raftStatus,
    Readiness readiness) {
  private record ReadyBody(String status, List<String> problems) {}

  private record Routing(
      int shardCount,
      List<@Nullable String> leaders,
      List<ChildShard> children,
      @Nullable String routingKey,
      int requestsPerSecond) {}

  public List<Route> getRoutes() {
    return List.of(
        Route.ofPublic("/livez", _ -> Reply.ofJson(200, Map.of("status", "live"))),
        Route.ofPublic("/readyz", _ -> checkReadiness()),
        // Every response has the time in a header. This one costs no part of a rate limit.
        Route.ofPublic("/v1/time", _ -> Reply.NO_CONTENT),
        Route.ofMonitoring("/v1/status", _ -> Reply.ofJson(200, collectStatus())),
        Route.ofAuthenticated(
            "/v1/routing", request -> Reply.ofJson(200, collectRouting(request.requireCaller()))));
  }

  private Reply checkReadiness() {
    // The problems are read first, so that a 503 always names one.
    List<String> problems = readiness.listProblems();
    if (!problems.isEmpty() && !readiness.isReady()) {
      throw new ProblemException(
          Problem.NOT_READY,
          "Not ready: " + String.join("; ", problems) + ". Wait, or run 'vadelma status'.");
    }
    return Reply.ofJson(200, new ReadyBody("ready", problems));
  }

  /** Blocks until each shard thread has reported. */
  public GatewayStatus collectStatus() {
    var pendingStatuses =
        shards.getShards().stream().map(hosted -> hosted.getShard().getStatus()).toList();
    return new GatewayStatus(
        shards.getGatewayName(),
        Release.VERSION,
        readiness.listProblems(),
        readiness.listGatewayProblems(),
        readiness.listNetworkFaults(),
        documents.listKeyWarnings(),
        tls.getCertificateExpiry().toString(),
        shards.getShardCount(),
        documents.getMembership().get().version(),
        documents.getCredentials().get().version(),
        documents.getKeyring().get().getGenerations().stream().sorted().toList(),
        auditLog.describeHead(),
        pendingStatuses.stream().map(CompletableFuture::join).toList(),
        raftStatus.get());
  }

  private Routing collectRouting(Caller caller) {
    Map<Integer, LeaderClaim> claims = router.getLeaders();
    ShardMap map = shards.getShardMap();
    var leaders = new ArrayList<@Nullable String>();
    for (int shard = 0; shard < map.countShards(); shard++) {
      LeaderClaim claim = claims.get(shard);
      if (shard >= map.settledShardCount() && (claim == null || claim.isInactive())) {
        claim = claims.get(map.getChild(shard).parent());
      }
      leaders.add(claim == null ? null : findUrl(claim.gateway()));
    }
    // Gives the key only to a caller that may read all ids, and so could learn their shards anyway.
    String routingKey =
        caller.mayReadAllIds()
            ? HexFormat.of().formatHex(RecordLocator.deriveRoutingKey(documents.getKeyring().get()))
            : null;
    return new Routing(
        map.countShards(), leaders, map.children(), routingKey, caller.getRequestsPerSecond());
  }

  private @Nullable String findUrl(String gateway) {
    return documents
        .getMembership()
        .get()
        .findGateway(gateway)
        .map(member -> "https://" + NetUtil.toSocketAddressString(member.host(), member.httpPort()))
        .orElse(null);
  }
}
