package com.vadelma.vault.verification.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SocketOwnersTest {
  @Test
  void oneScanServesAllEarlierConnections() throws IOException {
    var scanCount = new AtomicInteger();
    var owners =
        new SocketOwners(
            () -> {
              scanCount.incrementAndGet();
              return Map.of("self", ProcessHandle.current().pid());
            });
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var server = new ServerSocket(0, 2, loopback);
        var first = new Socket(loopback, server.getLocalPort());
        var second = new Socket(loopback, server.getLocalPort())) {
      int port = server.getLocalPort();
      long acceptNanos = System.nanoTime();
      assertThat(owners.findOwner(first.getLocalPort(), port, acceptNanos)).contains("self");
      assertThat(owners.findOwner(second.getLocalPort(), port, acceptNanos)).contains("self");
      assertThat(scanCount).hasValue(1);
      assertThat(owners.findOwner(port, port, System.nanoTime())).isEmpty();
      assertThat(scanCount).hasValue(2);
    }
  }
}
