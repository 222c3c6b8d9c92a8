package com.vadelma.vault.deployment;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports below the ephemeral range, where no outgoing connection can take them. */
public final class FreePorts {
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_768;
  private static final int MAX_ATTEMPTS = 200;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findRange(int portCount) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount);
      if (IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::isFree)) {
        return basePort;
      }
    }
    throw new IOException(
        "found no %d free ports from %d to %d".formatted(portCount, FIRST_PORT, END_PORT));
  }

  static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
