package com.vadelma.vault.consensus.transport;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DescriptorBudget;
import com.vadelma.vault.common.EvictionQueue;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.NodeIdentity;
import com.vadelma.vault.common.RevocationList;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.transport.PeerConnection.Frame;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and accepts mutual-TLS connections between the gateways of the membership. Thread-safe.
 *
 * <p>Each connection has its own blocking thread, so that a log entry crosses no event loop on its
 * way from the leader's appender to the follower's log. See journal/raft-library.md.
 */
public final class PeerNetwork implements AutoCloseable {
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
  private static final Duration REVOCATION_FETCH_TIMEOUT = Duration.ofSeconds(2);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int MAX_CONNECTION_COUNT = 2048;
  private static final String[] PROTOCOLS = {"TLSv1.3"};

  /** Answers requests. An exception becomes an ERROR frame. */
  @FunctionalInterface
  public interface Handler {
    /**
     * Returns the reply to each of {@code requests}, which are one request, or an append and the
     * pipelined requests that arrived behind it.
     */
    byte[] handleRequests(List<Frame> requests, PeerConnection connection) throws IOException;
  }

  /**
   * A factory's connections resume earlier sessions, with the certificates of those sessions. It is
   * therefore replaced when {@code certificate} or {@code revocations} changes.
   */
  private record ClientFactory(
      X509Certificate certificate, RevocationList revocations, SSLSocketFactory factory) {}

  private final ConsensusConfig config;
  private final ServerSocket listener = new ServerSocket();
  private final Set<PeerConnection> connections = ConcurrentHashMap.newKeySet();
  private final Map<String, ClientFactory> clientFactories = new ConcurrentHashMap<>();

  private final Map<String, SpareConnections> sparesByPeer = new ConcurrentHashMap<>();

  /** The accepted sockets that have not yet carried a request. Guarded by itself. */
  private final EvictionQueue<Socket> handshakes = new EvictionQueue<>();

  public PeerNetwork(ConsensusConfig config) throws IOException {
    this.config = config;
  }

  /** Fetches missed revocations, binds this gateway's Raft port and serves it in the background. */
  public void startListening(Handler handler) throws IOException {
    fetchRevocations();
    InetSocketAddress address = config.listenAddress();
    listener.setReuseAddress(true);
    try {
      listener.bind(address, MAX_CONNECTION_COUNT);
    } catch (IOException e) {
      throw new ConfigException(
          "cannot bind the Raft port " + address + "; free it or change raft_port", e);
    }
    SSLSocketFactory factory = config.tls().createSocketFactory(this::isMember);
    Threads.startDaemon("raft-accept", () -> acceptConnections(factory, handler));
  }

  /** Returns a new connection whose first request performs the TLS handshake. */
  public PeerConnection openConnection(String peer) throws IOException {
    SSLSocketFactory factory = getClientFactory(peer);
    InetSocketAddress address = getAddress(peer);
    var socket = new Socket();
    try {
      socket.connect(address, CONNECT_TIMEOUT_MILLIS);
      var tlsSocket =
          (SSLSocket)
              factory.createSocket(socket, address.getHostString(), address.getPort(), true);
      return registerConnection(socket, tlsSocket);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** Returns a spare connection, which needs no handshake, or else a new one. */
  public PeerConnection acquireConnection(String peer) throws IOException {
    PeerConnection spare = getSpares(peer).takeConnection(getAddress(peer));
    return spare != null ? spare : openConnection(peer);
  }

  /** Takes over {@code connection}, which has just carried a reply, if a spare is needed. */
  public boolean offerSpareConnection(String peer, PeerConnection connection) {
    return getSpares(peer).offerConnection(connection);
  }

  /** Call it when {@code peer} may have restarted. */
  public void closeSpareConnections(String peer) {
    getSpares(peer).closeConnections();
  }

  private SpareConnections getSpares(String peer) {
    return sparesByPeer.computeIfAbsent(peer, _ -> new SpareConnections());
  }

  /** Sends one request on a connection of its own. */
  public byte[] sendRequest(String peer, FrameType type, int shard, byte[] payload)
      throws IOException {
    try (PeerConnection connection = acquireConnection(peer)) {
      return connection.sendRequest(type, shard, payload, REQUEST_TIMEOUT);
    }
  }

  /** Enforces the timeouts, which a socket cannot do for a blocked write. */
  public void closeExpiredConnections() {
    for (PeerConnection connection : Set.copyOf(connections)) {
      if (connection.isExpired()) {
        connection.close();
        connections.remove(connection);
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    connections.forEach(PeerConnection::close);
  }

  /** Asks all other gateways in parallel, and waits for those that answer within the timeout. */
  private void fetchRevocations() {
    CompletableFuture<?>[] exchanges =
        config.membership().get().listPeerNames(config.gatewayName()).stream()
            .map(
                peer ->
                    CompletableFuture.runAsync(
                        () -> exchangeRevocations(peer), Thread::startVirtualThread))
            .toArray(CompletableFuture[]::new);
    CompletableFuture.allOf(exchanges)
        .completeOnTimeout(null, REVOCATION_FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void exchangeRevocations(String peer) {
    try (PeerConnection connection = openConnection(peer)) {
      connection.exchangeRevocations();
    } catch (IOException e) {
      LOG.debug("gateway {} sent no revocation list", peer, e);
    }
  }

  private boolean isMember(NodeIdentity peer) {
    return config.membership().get().hasGateway(peer);
  }

  private SSLSocketFactory getClientFactory(String peer) {
    X509Certificate certificate = config.tls().getCertificate();
    RevocationList revocations = config.tls().getRevocations().getList();
    ClientFactory cached = clientFactories.get(peer);
    if (cached == null
        || !cached.certificate().equals(certificate)
        || !cached.revocations().equals(revocations)) {
      cached =
          new ClientFactory(
              certificate,
              revocations,
              config.tls().createSocketFactory(NodeIdentity.ofGateway(peer)::equals));
      clientFactories.put(peer, cached);
    }
    return cached.factory();
  }

  private void acceptConnections(SSLSocketFactory factory, Handler handler)
      throws InterruptedException {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (connections.size() >= MAX_CONNECTION_COUNT) {
          socket.close();
        } else {
          addHandshake(socket);
          Threads.startDaemon("raft-connection", () -> serveConnection(socket, factory, handler));
        }
      } catch (IOException e) {
        LOG.debug("accept failed", e);
        Thread.sleep(10);
      }
    }
  }

  /** Displaces an earlier handshake at the limit, so that idle sockets cannot keep a peer out. */
  private void addHandshake(Socket socket) throws IOException {
    synchronized (handshakes) {
      handshakes.add(socket, socket.getInetAddress());
      while (handshakes.size() > DescriptorBudget.getMaxPeerHandshakes()) {
        handshakes.removeFirst().close();
      }
    }
  }

  private void removeHandshake(Socket socket) {
    synchronized (handshakes) {
      handshakes.remove(socket);
    }
  }

  private void serveConnection(Socket socket, SSLSocketFactory factory, Handler handler) {
    PeerConnection connection = null;
    try (socket) {
      var tlsSocket = (SSLSocket) factory.createSocket(socket, null, true);
      tlsSocket.setNeedClientAuth(true);
      connection = registerConnection(socket, tlsSocket);
      List<Frame> requests = connection.readRequests();
      removeHandshake(socket);
      while (true) {
        connection.setTimeout(IDLE_TIMEOUT);
        Frame reply = computeReply(requests, connection, handler);
        for (Frame request : requests) {
          connection.writeFrame(reply.type(), request.shard(), reply.payload());
        }
        requests = connection.readRequests();
      }
    } catch (IOException e) {
      LOG.debug("the connection from {} ended", socket.getRemoteSocketAddress(), e);
    } finally {
      removeHandshake(socket);
      if (connection != null) {
        connections.remove(connection);
      }
    }
  }

  private static Frame computeReply(
      List<Frame> requests, PeerConnection connection, Handler handler) {
    int shard = requests.getFirst().shard();
    try {
      return new Frame(FrameType.REPLY, shard, handler.handleRequests(requests, connection));
    } catch (IOException | RuntimeException e) {
      return new Frame(FrameType.ERROR, shard, e.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  private PeerConnection registerConnection(Socket socket, SSLSocket tlsSocket) throws IOException {
    socket.setTcpNoDelay(true);
    tlsSocket.setEnabledProtocols(PROTOCOLS);
    var connection =
        new PeerConnection(
            socket, tlsSocket, REQUEST_TIMEOUT, config.tls().getRevocations(), this::isMember);
    connections.add(connection);
    if (listener.isClosed()) {
      connection.close();
    }
    return connection;
  }

  private InetSocketAddress getAddress(String name) throws IOException {
    GatewayMember gateway =
        config
            .membership()
            .get()
            .findGateway(name)
            .orElseThrow(() -> new IOException("gateway " + name + " is not in the membership"));
    return new InetSocketAddress(gateway.host(), gateway.raftPort());
  }
}
