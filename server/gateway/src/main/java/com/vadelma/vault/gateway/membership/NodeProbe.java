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
record NodeProbe(NodeTls tls, StorageTransport postgresql) {
  private static final int TIMEOUT_MILLIS = 2000;

  /** {@code certificateExpiry} is null for PostgreSQL, whose certificate is not the cluster's. */
  record Result(@Nullable String certificateExpiry) {}

  Optional<Result> probeNode(StorageMember node) {
    return node.kind() == StorageKind.POSTGRESQL
        ? probePostgresql(node)
        : probeAddress(
            node.host(), node.port(), NodeIdentity.ofProviderNode(node.provider(), node.name()));
  }

  /** Sends a request, which follows a failover to another host and checks the server's settings. */
  private Optional<Result> probePostgresql(StorageMember node) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS);
    return postgresql.sendAsync(node, new Request.Probe(), timeoutNanos).join()
            instanceof Response.Done
        ? Optional.of(new Result(null))
        : Optional.empty();
  }

  Optional<Result> probeGateway(GatewayMember gateway) {
    return probeAddress(gateway.host(), gateway.httpPort(), NodeIdentity.ofGateway(gateway.name()));
  }

  private Optional<Result> probeAddress(String host, int port, NodeIdentity expected) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      return Optional.of(new Result(fetchExpiry(socket, expected)));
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
