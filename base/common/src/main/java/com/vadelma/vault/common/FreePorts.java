package com.vadelma.vault.common;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds loopback TCP ports below the ephemeral range, where no outgoing connection can take them.
 *
 * <p>A port is unbound while its node starts or is killed. So that no other cluster selects it
 * then, this process holds the UDP port of the same number, as an advisory lock, until it exits.
 */
public final class FreePorts {
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_ATTEMPTS = 200;
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private FreePorts() {}

  /** Reserves {@code portCount} consecutive ports that are free now, and returns the first. */
  public static synchronized int findRange(int portCount) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount);
      int previousCount = RESERVATIONS.size();
      if (IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::reservePort)) {
        return basePort;
      }
      while (RESERVATIONS.size() > previousCount) {
        RESERVATIONS.removeLast().close();
      }
    }
    throw new IOException(
        "found no %d free ports from %d to %d".formatted(portCount, FIRST_PORT, END_PORT));
  }

  public static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean reservePort(int port) {
    try {
      RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      return isFree(port);
    } catch (SocketException e) {
      return false;
    }
  }
}
