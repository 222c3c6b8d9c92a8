package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.http.Reply;
import com.vadelma.vault.gateway.http.Route;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.network.EventLoops;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import io.netty.channel.EventLoopGroup;
import java.security.cert.CRLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a revocation list from the operator, and reports which members enforce it. The members that
 * it cannot reach get the list with their next Raft or storage connection.
 */
public final class RevocationRoutes {
  private static final long NODE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final PeerMethod<byte[], Boolean> OFFER =
      new PeerMethod<>("revocations.offer", byte[].class, Boolean.class);

  /**
   * A revocation list in DER; it has zero bytes if nothing is revoked.
   *
   * @param conflictingCrls other members' lists with revocations that {@code crl} lacks; null in a
   *     request, and from release 0.3.0
   */
  public record EncodedList(byte[] crl, @Nullable List<byte[]> conflictingCrls) {}

  /** The members that have not confirmed that they enforce the list. */
  public record Distribution(List<String> pendingMembers) {}

  private final NodeTls tls;
  private final Supplier<Membership> membership;
  private final PeerCaller caller;

  public RevocationRoutes(
      NodeTls tls, Supplier<Membership> membership, PeerCaller caller, CallHandlers handlers) {
    this.tls = tls;
    this.membership = membership;
    this.caller = caller;
    addHandler(handlers, tls);
  }

  /** Makes this process accept the lists that a gateway distributes. */
  public static void addHandler(CallHandlers handlers, NodeTls tls) {
    handlers.addHandler(OFFER, der -> offerList(tls, der));
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofAuthenticated("/v1/revocations", _ -> describeList()),
        Route.ofAdmin("GET", "revocations", Action.INSPECT, _ -> describeList()),
        Route.ofAdmin(
            "PUT",
            "revocations",
            Action.REVOKE_CERTIFICATES,
            request ->
                Reply.ofJson(200, distributeList(request.parseBody(EncodedList.class).crl()))));
  }

  private Reply describeList() {
    RevocationList list = tls.getRevocations().getList();
    return Reply.ofJson(
        200,
        new EncodedList(
            list.getEncoded(),
            list.getConflictingLists().stream().map(RevocationList::getEncoded).toList()));
  }

  private static boolean offerList(NodeTls tls, byte[] der) {
    try {
      return tls.getRevocations().offerList(der);
    } catch (CRLException e) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The list is refused: " + e.getMessage() + ". Run 'vadelma certificates publish'.");
    }
  }

  private Distribution distributeList(byte[] der) {
    if (!offerList(tls, der)) {
      throw createConflict();
    }
    byte[] newest = tls.getRevocations().getList().getEncoded();
    Membership members = membership.get();
    var confirmations = new TreeMap<String, CompletableFuture<Boolean>>();
    var peers = new ArrayList<>(members.gateways());
    members.workers().forEach(worker -> peers.add(worker.toPeer()));
    for (Membership.GatewayMember gateway : peers) {
      confirmations.put(
          gateway.name(),
          caller.callGateway(gateway.name(), OFFER, newest).exceptionally(_ -> false));
    }
    EventLoopGroup loops = EventLoops.createGroup("revocations", 1);
    try (var transport = new NettyStorageTransport(loops, tls)) {
      for (Membership.StorageMember node : members.nodes()) {
        if (node.kind() == StorageKind.NATIVE) {
          // The list precedes the probe, and a node's conflicting list precedes the reply.
          var response = transport.sendAsync(node, new Request.Probe(), NODE_TIMEOUT_NANOS);
          confirmations.put(node.name(), response.thenApply(Response.Reply.class::isInstance));
        }
      }
      List<String> pendingMembers =
          confirmations.entrySet().stream()
              .filter(confirmation -> !confirmation.getValue().join())
              .map(Map.Entry::getKey)
              .toList();
      if (!tls.getRevocations().getList().getConflictingLists().isEmpty()) {
        throw createConflict();
      }
      return new Distribution(pendingMembers);
    } finally {
      var _ = loops.shutdownGracefully();
    }
  }

  private static ProblemException createConflict() {
    return new ProblemException(
        Problem.CONFLICT,
        "The list lacks revocations that are in effect. Run 'vadelma certificates publish'.");
  }
}
