package com.vadelma.vault.common;

import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The process-wide settings that let a node outlast a fault of its log's reader or of DNS. */
public final class NodeRuntime {
  private static final int LOG_BUFFER_BYTES = 1 << 20;
  private static final Duration LOG_FLUSH_TIMEOUT = Duration.ofSeconds(1);

  /** How long the last address of a host name stays in use while its lookups fail. */
  private static final Duration STALE_ADDRESS_TTL = Duration.ofDays(7);

  private static volatile @Nullable NonBlockingOutputStream log;

  private NodeRuntime() {}

  /**
   * Call once, before the first name lookup of the process.
   *
   * @throws UnknownHostException if {@code listenHost} does not resolve
   * @throws UnassignedAddressException if no interface of this machine has its address
   */
  public static void prepareProcess(String listenHost)
      throws UnknownHostException, UnassignedAddressException {
    Security.setProperty(
        "networkaddress.cache.stale.ttl", Long.toString(STALE_ADDRESS_TTL.toSeconds()));
    checkAddressIsAssigned(InetAddress.getByName(listenHost));
    var stream = NonBlockingOutputStream.openStream(System.err, LOG_BUFFER_BYTES);
    log = stream;
    System.setErr(new PrintStream(stream, true, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(NodeRuntime::flushLog, "node-log-flush"));
  }

  /** Binds an ephemeral port, so that a failure cannot mean that the node's port is in use. */
  private static void checkAddressIsAssigned(InetAddress address)
      throws UnassignedAddressException {
    try (var socket = new Socket()) {
      socket.bind(new InetSocketAddress(address, 0));
    } catch (IOException e) {
      throw new UnassignedAddressException(address, e);
    }
  }

  /** Waits briefly until the node log is written. Call before the process ends. */
  public static void flushLog() {
    NonBlockingOutputStream stream = log;
    try {
      if (stream != null) {
        stream.awaitCopy(LOG_FLUSH_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
