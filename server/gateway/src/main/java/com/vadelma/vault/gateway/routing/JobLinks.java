package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.engine.workers.JobService;
import com.vadelma.vault.engine.workers.JobTransport;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's links to the processes that can run its jobs: the workers, and the gateways on other
 * machines. They have an event loop of their own, so that jobs' specifications delay no client and
 * busy clients delay no poll. Thread-safe.
 */
public final class JobLinks implements JobTransport {
  private static final String METHOD = "jobs.request";

  /** {@code peers} has the hosts and this gateway, in the form that a PeerConnector follows. */
  private record Hosts(
      Membership source, Membership peers, List<String> workers, List<String> gateways) {}

  private final String gatewayName;
  private final Supplier<Membership> membership;
  private final Scheduler loop;
  private final PeerConnector connector;
  private volatile Hosts hosts;

  public JobLinks(EventLoop eventLoop, RoutingEnvironment routing, GatewayConfig config) {
    gatewayName = config.name();
    membership = routing.membership();
    hosts = selectHosts(membership.get());
    loop = new EventLoopScheduler(eventLoop);
    var environment =
        new RoutingEnvironment(
            routing.shards(),
            () -> getHosts().peers(),
            routing.tls(),
            routing.budget(),
            routing.callHandlers(),
            routing.clock());
    connector = new PeerConnector(eventLoop, loop, environment, () -> {});
    loop.execute(connector::maintainConnections);
  }

  /** Serves the requests of other processes' links with {@code service}. */
  public static void addHandler(CallHandlers handlers, JobService service) {
    handlers.addBinaryHandler(
        METHOD,
        request -> {
          var response = new CompletableFuture<byte[]>();
          service.handleRequest(request, response::complete);
          return response;
        });
  }

  public Scheduler getLoop() {
    return loop;
  }

  private Hosts getHosts() {
    Membership current = membership.get();
    Hosts known = hosts;
    if (known.source().version() != current.version()) {
      known = selectHosts(current);
      hosts = known;
    }
    return known;
  }

  private Hosts selectHosts(Membership current) {
    var peers = new ArrayList<GatewayMember>();
    var workers = new ArrayList<String>();
    var gateways = new ArrayList<String>();
    GatewayMember self = current.findGateway(gatewayName).orElse(null);
    if (self != null) {
      peers.add(self);
      current.workers().forEach(worker -> addPeer(worker.toPeer(), peers, workers));
      // A gateway on this machine has no other cores and no other network link.
      current.gateways().stream()
          .filter(gateway -> !gateway.host().equals(self.host()))
          .forEach(gateway -> addPeer(gateway, peers, gateways));
    }
    return new Hosts(
        current,
        new Membership(current.version(), peers, List.of()),
        List.copyOf(workers),
        List.copyOf(gateways));
  }

  private static void addPeer(GatewayMember peer, List<GatewayMember> peers, List<String> names) {
    peers.add(peer);
    if (!peer.draining()) {
      names.add(peer.name());
    }
  }

  @Override
  public List<String> listWorkers() {
    return getHosts().workers();
  }

  @Override
  public List<String> listGateways() {
    return getHosts().gateways();
  }

  @Override
  public void sendRequest(
      String host, Supplier<byte[]> request, Consumer<byte @Nullable []> onReply) {
    var _ = sendCall(host, METHOD, request).whenComplete((reply, _) -> onReply.accept(reply));
  }

  /** Returns a caller that reaches the workers too. */
  public PeerCaller combineWith(PeerCaller gatewayCaller) {
    return new PeerCaller() {
      @Override
      public <Q, R> CompletableFuture<R> callGateway(
          String name, PeerMethod<Q, R> method, Q request) {
        if (membership.get().findWorker(name).isEmpty()) {
          return gatewayCaller.callGateway(name, method, request);
        }
        byte[] encoded = Json.toBytes(request);
        return new CallTimeout(encoded.length)
            .limitResponse(sendCall(name, method.name(), () -> encoded))
            .thenApplyAsync(
                response -> Json.fromBytes(response, method.responseType()),
                Thread::startVirtualThread);
      }
    };
  }

  private CompletableFuture<byte[]> sendCall(String host, String method, Supplier<byte[]> request) {
    var response = new CompletableFuture<byte[]>();
    loop.execute(
        () -> {
          OutboundLink link = connector.getDirectLink(host);
          if (link == null) {
            response.completeExceptionally(new IOException(host + " is unreachable"));
          } else {
            link.sendCall(host, method, request.get(), response);
          }
        });
    return response;
  }
}
