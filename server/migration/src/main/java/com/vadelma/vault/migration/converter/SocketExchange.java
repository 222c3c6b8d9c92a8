package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.NodeTls;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Connects the conversions on several machines with mutual TLS. The process that has the bundle of
 * the first gateway listens on that gateway's Raft port, and forwards the others' reports. The
 * connections last for the whole conversion, so the end of any process ends all of them.
 *
 * <pre>
 * message: magic (8) | length (4) | JSON array of reports
 * </pre>
 */
public final class SocketExchange implements ReportExchange, AutoCloseable {
  private static final long MAGIC = 0x5641_4445_434F_4E56L;
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final int KEEP_ALIVE_SECONDS = 30;
  private static final Duration CONNECT_DELAY = Duration.ofMillis(500);

  private final List<GatewayConfig> localGateways;
  private final Membership membership;
  private final SSLSocketFactory socketFactory;
  private final ConversionListener listener;
  private final long deadlineNanos;
  private final List<Socket> sockets = new ArrayList<>();

  /** {@code timeout} limits the wait for the other processes to start. */
  public SocketExchange(
      List<GatewayConfig> localGateways,
      Membership membership,
      NodeTls tls,
      Duration timeout,
      ConversionListener listener) {
    this.localGateways = localGateways;
    this.membership = membership;
    this.listener = listener;
    socketFactory = tls.createSocketFactory(membership::hasGateway);
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  @Override
  public List<GatewayReport> exchangeReports(List<GatewayReport> localReports) throws IOException {
    if (listMissingNames(localReports).isEmpty()) {
      return localReports;
    }
    GatewayMember first = membership.gateways().getFirst();
    Optional<GatewayConfig> hub =
        localGateways.stream().filter(config -> config.name().equals(first.name())).findFirst();
    var reports = new ArrayList<>(localReports);
    boolean isConnected = !sockets.isEmpty();
    if (!isConnected && hub.isPresent()) {
      acceptPeers(hub.get(), reports);
    } else if (!isConnected) {
      connectToHub(first);
    }
    try {
      if (hub.isEmpty()) {
        writeReports(sockets.getFirst(), localReports);
        return readReports(sockets.getFirst());
      }
      for (Socket socket : isConnected ? sockets : List.<Socket>of()) {
        reports.addAll(readReports(socket));
      }
      for (Socket socket : sockets) {
        writeReports(socket, reports);
      }
      return reports;
    } catch (IOException e) {
      throw new IOException(
          "the command has ended at another gateway, or the connection broke; see its output, and"
              + " repeat the command at all gateways",
          e);
    }
  }

  private List<String> listMissingNames(List<GatewayReport> reports) {
    var names = new ArrayList<>(membership.listGatewayNames());
    reports.forEach(report -> names.remove(report.name()));
    return names;
  }

  private void acceptPeers(GatewayConfig hub, List<GatewayReport> reports) throws IOException {
    try (var server = new ServerSocket()) {
      server.setReuseAddress(true);
      server.bind(new InetSocketAddress(hub.host(), hub.raftPort()));
      server.setSoTimeout((int) CONNECT_DELAY.toMillis());
      List<String> announcedNames = List.of();
      while (!listMissingNames(reports).isEmpty()) {
        List<String> names = listMissingNames(reports);
        if (!names.equals(announcedNames)) {
          announcedNames = names;
          listener.onNotice("Waiting for the same command at the gateways " + names + "...");
        }
        checkDeadline(names);
        acceptPeer(server, reports);
      }
    }
  }

  /** Ignores a connection that is not a conversion's, such as that of a running gateway. */
  private void acceptPeer(ServerSocket server, List<GatewayReport> reports) throws IOException {
    Socket plain;
    try {
      plain = server.accept();
    } catch (SocketTimeoutException _) {
      return;
    }
    try {
      var socket = (SSLSocket) socketFactory.createSocket(plain, null, true);
      socket.setNeedClientAuth(true);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
      List<GatewayReport> peerReports = readReports(socket);
      addSocket(socket);
      reports.addAll(peerReports);
    } catch (IOException _) {
      plain.close();
    }
  }

  private void connectToHub(GatewayMember hub) throws IOException {
    listener.onNotice("Waiting for the same command at gateway " + hub.name() + "...");
    while (sockets.isEmpty()) {
      checkDeadline(List.of(hub.name()));
      var socket = (SSLSocket) socketFactory.createSocket();
      try {
        socket.connect(new InetSocketAddress(hub.host(), hub.raftPort()), HANDSHAKE_TIMEOUT_MILLIS);
        socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
        socket.startHandshake();
        addSocket(socket);
      } catch (IOException _) {
        socket.close();
        LockSupport.parkNanos(CONNECT_DELAY.toNanos());
      }
    }
  }

  /** A peer may convert for hours, so only TCP's keep-alive limits a read. */
  private void addSocket(Socket socket) throws IOException {
    socket.setSoTimeout(0);
    socket.setKeepAlive(true);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
    sockets.add(socket);
  }

  private void checkDeadline(List<String> missingNames) throws IOException {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new IOException(
          "the gateways %s have not connected; stop all gateways, and run the command for each of them at the same time"
              .formatted(missingNames));
    }
  }

  private static void writeReports(Socket socket, List<GatewayReport> reports) throws IOException {
    byte[] json = Json.toBytes(reports);
    var message = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + json.length);
    socket.getOutputStream().write(message.putLong(MAGIC).putInt(json.length).put(json).array());
  }

  private static List<GatewayReport> readReports(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    int length = input.readLong() == MAGIC ? input.readInt() : -1;
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException("the peer does not run a conversion");
    }
    byte[] json = new byte[length];
    input.readFully(json);
    return List.of(Json.MAPPER.readValue(json, GatewayReport[].class));
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
