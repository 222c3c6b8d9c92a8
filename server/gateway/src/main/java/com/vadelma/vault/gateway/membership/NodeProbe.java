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
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * Opens a new connection to a node, which shows that it runs and which certificate it presents now.
 * An established connection would still show the certificate from before a renewal. Blocks.
 */
record NodeProbe(NodeTls tls, StorageTransport transport) {
  private static final int TIMEOUT_MILLIS = 2000;

  /**
   * What a probe found. The certificate and release of a PostgreSQL server are not the cluster's.
   *
   * @param state null if the node answered no request
   * @param failure why the node is unusable, if it did more than stay silent
   */
  record Result(
      boolean reachable,
      @Nullable String certificateExpiry,
      @Nullable NodeState state,
      @Nullable String failure) {
    static final Result SILENT = new Result(false, null, null, null);

    @Nullable String getVersion() {
      return state == null || state.release().isEmpty() ? null : state.release();
    }

    /** Returns the failure in parentheses after a space, or an empty string. */
    String formatFailure() {
      return failure == null ? "" : " (" + failure + ")";
    }
  }

  Result probeNode(StorageMember node) {
    // For PostgreSQL, a request follows a failover to another host and checks the server's
    // settings.
    var response =
        transport.sendAsync(
            node, new Request.Probe(), TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS));
    if (node.kind() == StorageKind.POSTGRESQL) {
      return switch (response.join()) {
        case Response.Reply reply ->
            new Result(reply instanceof Response.Done, null, reply.state(), null);
        case Response.Unreachable failure -> new Result(false, null, null, failure.reason());
      };
    }
    return probeAddress(
            node.host(), node.port(), NodeIdentity.ofProviderNode(node.provider(), node.name()))
        .map(
            expiry ->
                new Result(
                    true,
                    expiry,
                    response.join() instanceof Response.Reply reply ? reply.state() : null,
                    null))
        .orElse(Result.SILENT);
  }

  /** Returns the expiry of the gateway's certificate; empty if it does not answer. */
  Optional<String> probeGateway(GatewayMember gateway) {
    return probeAddress(gateway.host(), gateway.httpPort(), NodeIdentity.ofGateway(gateway.name()));
  }

  private Optional<String> probeAddress(String host, int port, NodeIdentity expected) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      return Optional.of(fetchExpiry(socket, expected));
    } catch (IOException e) {
      return Optional.empty();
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
