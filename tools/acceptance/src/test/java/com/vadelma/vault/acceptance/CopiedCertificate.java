package com.vadelma.vault.acceptance;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.network.EventLoops;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import io.netty.channel.EventLoopGroup;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** Connects to a test's own nodes with a copy of one node's TLS files, as they were when copied. */
final class CopiedCertificate implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 20_000;

  /** A Raft frame: version 3, type STATUS, shard 0, no payload. */
  private static final byte[] STATUS_FRAME = {3, 2, 0, 0, 0, 0, 0, 0, 0, 0};

  private final EventLoopGroup loops = EventLoops.createGroup("copied-certificate", 1);
  private final Membership membership;
  private final NettyStorageTransport transport;

  /** Shared by all connections, so that later ones resume the sessions of earlier ones. */
  private final SSLContext context = SSLContext.getInstance("TLSv1.3");

  CopiedCertificate(LocalCluster nodes, String owner, Path copyDirectory)
      throws IOException, GeneralSecurityException {
    Path gatewayBundle = nodes.getNode(nodes.getGatewayNames().getFirst()).bundleDirectory();
    membership = MembershipFile.read(GatewayConfig.load(gatewayBundle).membershipFile());
    copyFiles(nodes.getNode(owner).bundleDirectory().resolve("tls"), copyDirectory);
    NodeTls tls = NodeTls.load(copyDirectory);
    transport = new NettyStorageTransport(loops, tls);
    context.init(
        new KeyManager[] {tls.getKeyManager()},
        new TrustManager[] {tls.createTrustManager(_ -> true)},
        null);
  }

  SSLContext getContext() {
    return context;
  }

  static void copyFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
    Files.createDirectories(targetDirectory);
    try (var files = Files.list(sourceDirectory)) {
      for (Path file : files.toList()) {
        Files.copy(
            file, targetDirectory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  /** Deletes an extent that does not exist, on the connection of the last call if it is open. */
  boolean isDeleteAnswered(String nodeName) {
    return sendDelete(nodeName, new Label(1, 2)) instanceof Response.Reply;
  }

  Response sendDelete(String nodeName, Label extent) {
    return sendRequest(nodeName, new Request.Delete(List.of(extent)));
  }

  Response sendRequest(String nodeName, Request request) {
    var node = membership.findNode(nodeName).orElseThrow();
    return transport.sendAsync(node, request, TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS)).join();
  }

  Socket connectToRaftPort(String gateway) throws IOException {
    return openSocket(getGateway(gateway).raftPort());
  }

  Socket connectToForwardPort(String gateway) throws IOException {
    return openSocket(getGateway(gateway).forwardPort());
  }

  boolean isServedByRaftPort(String gateway) throws IOException {
    try (Socket socket = connectToRaftPort(gateway)) {
      return isStatusAnswered(socket);
    }
  }

  /** A gateway starts each link that it accepts with a message of its own. */
  boolean isServedByForwardPort(String gateway) throws IOException {
    try (Socket socket = connectToForwardPort(gateway)) {
      return isReceiving(socket);
    }
  }

  static boolean isStatusAnswered(Socket socket) throws SocketTimeoutException {
    try {
      OutputStream output = socket.getOutputStream();
      output.write(STATUS_FRAME);
      var input = new DataInputStream(socket.getInputStream());
      input.skipNBytes(STATUS_FRAME.length - Integer.BYTES);
      return input.readNBytes(input.readInt()).length > 0;
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() {
    transport.close();
    loops.shutdownGracefully();
  }

  private static boolean isReceiving(Socket socket) throws SocketTimeoutException {
    try {
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException _) {
      return false;
    }
  }

  private Membership.GatewayMember getGateway(String name) {
    return membership.gateways().stream()
        .filter(each -> each.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private Socket openSocket(int port) throws IOException {
    Socket socket = context.getSocketFactory().createSocket("127.0.0.1", port);
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return socket;
  }
}
