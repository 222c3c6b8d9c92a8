package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.NodeState;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.protocol.WireFormat;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * Opens a new connection to a node, which shows that it runs and which certificate it presents now.
 * An established connection would still show the certificate from before a renewal. Blocks.
 */
public record NodeProbe(NodeTls tls, StorageTransport transport) {
  static final int TOTAL_TIMEOUT_SECONDS = 3;
  private static final int TIMEOUT_MILLIS = 2000;
  private static final int MAX_FAILURE_CHARS = 300;

  /**
   * What a probe found. The certificate and release of a PostgreSQL server are not the cluster's.
   *
   * @param state null if the node answered no request
   * @param failure why the node is unusable, if it did more than stay silent
   */
  public record Result(
      boolean reachable,
      @Nullable String certificateExpiry,
      @Nullable NodeState state,
      @Nullable String failure) {
    static final Result SILENT = new Result(false, null, null, null);

    public @Nullable String getVersion() {
      return state == null || state.release().isEmpty() ? null : state.release();
    }

    /** Returns the failure in parentheses after a space, or an empty string. */
    public String formatFailure() {
      return failure == null ? "" : " (" + failure + ")";
    }
  }

  public Result probeNode(StorageMember node) {
    // For PostgreSQL, a request follows a failover to another host and checks the server's
    // settings.
    var response = sendProbe(node);
    if (node.kind() == StorageKind.POSTGRESQL) {
      return switch (response.join()) {
        case Response.Reply reply ->
            new Result(reply instanceof Response.Done, null, reply.state(), null);
        case Response.Unreachable failure -> new Result(false, null, null, failure.reason());
      };
    }
    Result handshake =
        probeAddress(
            node.host(), node.port(), NodeIdentity.ofProviderNode(node.provider(), node.name()));
    return handshake.reachable() && response.join() instanceof Response.Reply reply
        ? new Result(true, handshake.certificateExpiry(), reply.state(), null)
        : handshake;
  }

  /** Probes {@code node} on the established connection, which needs no handshake. */
  CompletableFuture<Result> probeConnection(StorageMember node, @Nullable String knownExpiry) {
    return node.kind() == StorageKind.POSTGRESQL
        ? startProbe(() -> probeNode(node))
        : sendProbe(node)
            .thenApply(
                response ->
                    response instanceof Response.Reply reply
                        ? new Result(true, knownExpiry, reply.state(), null)
                        : Result.SILENT);
  }

  private CompletableFuture<Response> sendProbe(StorageMember node) {
    return transport.sendAsync(
        node, new Request.Probe(), TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS));
  }

  /** Probes all {@code nodes} at once, and returns the results by name. */
  public Map<String, Result> probeNodes(List<StorageMember> nodes) {
    var calls = new LinkedHashMap<String, CompletableFuture<Result>>();
    nodes.forEach(node -> calls.put(node.name(), startProbe(() -> probeNode(node))));
    var results = new LinkedHashMap<String, Result>();
    calls.forEach((name, call) -> results.put(name, call.join()));
    return results;
  }

  static CompletableFuture<Result> startProbe(Supplier<Result> probe) {
    return CompletableFuture.supplyAsync(probe, Thread::startVirtualThread)
        .orTimeout(TOTAL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> Result.SILENT);
  }

  /**
   * Returns whether the nodes refuse the prober's certificate. In TLS 1.3 a client's handshake ends
   * before the server checks it, so handshakes then succeed, and no request does.
   */
  public static boolean isCertificateRefused(Collection<Result> results) {
    List<Result> handshakes =
        results.stream().filter(result -> result.certificateExpiry() != null).toList();
    return !handshakes.isEmpty() && handshakes.stream().allMatch(result -> result.state() == null);
  }

  Result probeGateway(GatewayMember gateway) {
    return probeAddress(gateway.host(), gateway.httpPort(), NodeIdentity.ofGateway(gateway.name()));
  }

  /** Returns the first of the three ports of {@code gateway} that completes no handshake. */
  OptionalInt findClosedPort(GatewayMember gateway) {
    NodeIdentity identity = NodeIdentity.ofGateway(gateway.name());
    return IntStream.of(gateway.httpPort(), gateway.forwardPort(), gateway.raftPort())
        .filter(port -> !probeAddress(gateway.host(), port, identity).reachable())
        .findFirst();
  }

  private Result probeAddress(String host, int port, NodeIdentity expected) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      return new Result(true, fetchExpiry(socket, expected), null, null);
    } catch (IOException e) {
      return e.getCause() instanceof CertificateException refusal
          ? new Result(
              false,
              null,
              null,
              WireFormat.sanitizeText(String.valueOf(refusal.getMessage()), MAX_FAILURE_CHARS))
          : Result.SILENT;
    }
  }

  private String fetchExpiry(Socket socket, NodeIdentity expected) throws IOException {
    try (var tlsSocket =
        (SSLSocket)
            tls.createSocketFactory(expected::equals)
                .createSocket(socket, expected.name(), socket.getPort(), true)) {
      tlsSocket.startHandshake();
      var certificate = (X509Certificate) tlsSocket.getSession().getPeerCertificates()[0];
      return certificate.getNotAfter().toInstant().toString();
    }
  }
}
