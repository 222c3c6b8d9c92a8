package com.vadelma.vault.gateway.membership;

import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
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
   * Both components are null for PostgreSQL, whose certificate and release are not the cluster's.
   *
   * @param version also null if the node completed the TLS handshake but answered no request
   */
  record Result(@Nullable String certificateExpiry, @Nullable String version) {}

  Optional<Result> probeNode(StorageMember node) {
    // For PostgreSQL, a request follows a failover to another host and checks the server's
    // settings.
    var response =
        transport.sendAsync(
            node, new Request.Probe(), TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS));
    if (node.kind() == StorageKind.POSTGRESQL) {
      return response.join() instanceof Response.Done
          ? Optional.of(new Result(null, null))
          : Optional.empty();
    }
    return probeAddress(
            node.host(), node.port(), NodeIdentity.ofProviderNode(node.provider(), node.name()))
        .map(
            expiry ->
                new Result(
                    expiry,
                    response.join() instanceof Response.Reply reply
                        ? reply.state().release()
                        : null));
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
