package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.Membership.GatewayMember;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Gateway 1 receives the responses of gateway 0 at a limited rate. */
class SlowLinkTest extends FakeClusterTestBase {
  private static final long NANOS_PER_BYTE = 1_000_000_000 / 300_000;

  /** 49 kB of JSON, since each character takes an escape of 6 bytes. */
  private static final List<String> PREFIXES = Collections.nCopies(32, "\1".repeat(256));

  private volatile boolean isThrottled;

  /** A vote holds the credentials twice in Base64. Its 3.7 MB take 12 s. */
  @Test
  void largeVoteOverASlowLinkIsCounted() throws Exception {
    GatewayMember target =
        cluster.getFrontEnd(0).getDocuments().getMembership().get().gateways().getFirst();
    try (var proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> acceptConnections(proxy, target));
      cluster.redirectLink(1, proxy.getLocalPort());
      cluster.waitUntilVoting();
      var document = cluster.getFrontEnd(0).getDocuments().getCredentials();
      var credentials = new ArrayList<>(document.get().credentials());
      for (int index = 0; index < 28; index++) {
        String name = "clinic-" + index;
        credentials.add(
            new Credential(name, Credentials.hashToken(name), Set.of(Right.READ), PREFIXES, 0));
      }
      document.updateValue(current -> new Credentials(current.version() + 1, credentials));
      FakeCluster.waitUntil(
          () ->
              parseJson(cluster.send(cluster.createRequest(1, "/v1/status")))
                  .get("network_faults")
                  .isEmpty());
      isThrottled = true;

      var values = cluster.getFrontEnd(1).getDocuments().getCredentials().readCommittedValues();

      assertThat(values.size()).as("the number of votes").isEqualTo(FakeCluster.GATEWAY_COUNT);
    } finally {
      isThrottled = false;
    }
  }

  private void acceptConnections(ServerSocket proxy, GatewayMember target) {
    try {
      while (true) {
        Socket client = proxy.accept();
        var server = new Socket(target.host(), target.forwardPort());
        Thread.ofPlatform().daemon().start(() -> copyBytes(client, server, 0));
        Thread.ofPlatform().daemon().start(() -> copyBytes(server, client, NANOS_PER_BYTE));
      }
    } catch (IOException _) {
      // The test has closed the proxy.
    }
  }

  private void copyBytes(Socket source, Socket sink, long nanosPerByte) {
    byte[] buffer = new byte[16 << 10];
    try (source;
        sink) {
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        sink.getOutputStream().write(buffer, 0, count);
        if (isThrottled) {
          Thread.sleep(Duration.ofNanos(count * nanosPerByte));
        }
      }
    } catch (IOException | InterruptedException _) {
      // A gateway has closed its connection.
    }
  }
}
