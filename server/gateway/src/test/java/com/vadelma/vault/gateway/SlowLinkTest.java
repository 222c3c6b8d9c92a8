package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Gateway 1, or its relay, receives the responses of gateway 0 at a limited rate. */
class SlowLinkTest extends FakeClusterTestBase {
  private static final long NANOS_PER_BYTE = 1_000_000_000 / 300_000;

  /** 49 kB of JSON, since each character takes an escape of 6 bytes. */
  private static final List<String> PREFIXES = Collections.nCopies(32, "\1".repeat(256));

  private volatile boolean isThrottled;

  /** A vote holds the credentials twice in Base64. Its 3.7 MB take 12 s. */
  @Test
  void largeVoteOverASlowLinkIsCounted() throws Exception {
    runWithSlowLink(
        1,
        "[]",
        () ->
            assertThat(readVotes().size())
                .as("the number of votes")
                .isEqualTo(FakeCluster.GATEWAY_COUNT));
  }

  /** The relay does not vote, because the bytes of its own vote would extend the timeout. */
  @Test
  @ExpectedFailure(issue = "N-slow-relay-link", message = "a read that needs the relayed vote")
  void largeVoteOverTheSlowLinkOfARelayIsCounted() throws Exception {
    try (var closedPort = new Socket()) {
      closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      cluster.redirectLink(1, closedPort.getLocalPort());

      runWithSlowLink(
          2,
          "[\"it reaches gateway g0 only through another one\"]",
          () -> {
            failPromisesAtRelay();
            assertThatCode(this::readVotes)
                .as("a read that needs the relayed vote")
                .doesNotThrowAnyException();
          });
    } finally {
      cluster.redirectLink(2, getFirstGateway().forwardPort());
    }
  }

  private GatewayMember getFirstGateway() {
    return cluster.getFrontEnd(0).getDocuments().getMembership().get().gateways().getFirst();
  }

  private void failPromisesAtRelay() {
    cluster
        .getFrontEnd(2)
        .getCallHandlers()
        .addHandler(
            new PeerMethod<>("credentials.promise", Long.class, Boolean.class),
            _ -> {
              throw new IOException("the relay cannot write its ballot file");
            });
  }

  private List<Credentials> readVotes() {
    return cluster.getFrontEnd(1).getDocuments().getCredentials().readCommittedValues();
  }

  /** Runs {@code check} once the status of gateway 1 has {@code expectedNetworkFaults}. */
  private void runWithSlowLink(int throttledGateway, String expectedNetworkFaults, Runnable check)
      throws Exception {
    GatewayMember target = getFirstGateway();
    try (var proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> acceptConnections(proxy, target));
      cluster.redirectLink(throttledGateway, proxy.getLocalPort());
      cluster.waitUntilVoting();
      var document = cluster.getFrontEnd(0).getDocuments().getCredentials();
      var credentials = new ArrayList<>(document.get().credentials());
      credentials.removeIf(credential -> credential.idPrefixes().equals(PREFIXES));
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
                  .toString()
                  .equals(expectedNetworkFaults));
      isThrottled = true;

      check.run();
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
