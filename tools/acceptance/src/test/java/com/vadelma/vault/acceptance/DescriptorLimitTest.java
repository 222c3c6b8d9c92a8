package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.GatewayConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway with 1,024 file descriptors gets twice as many connections that send nothing. */
@ExtendWith(SharedCluster.class)
class DescriptorLimitTest {
  private static final int DESCRIPTOR_LIMIT = 1024;

  private final TestCluster cluster;
  private final GatewayConfig config;
  private final long pid;
  private final List<Socket> sockets = new ArrayList<>();
  private String originalLimit = "";

  DescriptorLimitTest(TestCluster cluster) throws IOException {
    this.cluster = cluster;
    config = GatewayConfig.load(cluster.nodes.getNode("g0").bundleDirectory());
    pid = cluster.nodes.findPid("g0").orElseThrow();
  }

  private String runPrlimit(String... options) throws IOException {
    var command = new ArrayList<>(List.of("prlimit", "--pid=" + pid));
    command.addAll(List.of(options));
    return CommandResult.run(new ProcessBuilder(command), new byte[0]).assertSuccess().getText();
  }

  @BeforeEach
  void lowerLimit() throws IOException {
    originalLimit = runPrlimit("--nofile", "--output=SOFT", "--noheadings").strip();
    runPrlimit("--nofile=" + DESCRIPTOR_LIMIT + ":");
  }

  @AfterEach
  void restoreLimit() throws IOException {
    runPrlimit("--nofile=" + originalLimit + ":");
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void openIdleConnections(int port, String sourceAddress) throws IOException {
    for (int count = 0; count < 2 * DESCRIPTOR_LIMIT; count++) {
      sockets.add(new Socket(config.host(), port, InetAddress.getByName(sourceAddress), 0));
      if (count % 64 == 0) {
        assertDescriptorsAreLeft();
      }
    }
  }

  private Socket openClientConnection() throws IOException, GeneralSecurityException {
    Socket socket =
        cluster
            .createSslContext()
            .getSocketFactory()
            .createSocket(config.host(), config.httpPort());
    socket.setSoTimeout(8000);
    sockets.add(socket);
    return socket;
  }

  private void assertDeleteSucceeds(Socket socket) throws IOException {
    String request =
        "DELETE /v1/records/descriptors HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(cluster.getToken());
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    byte[] response = new byte[4096];
    int length = socket.getInputStream().read(response);
    assertThat(new String(response, 0, Math.max(length, 0), US_ASCII)).startsWith("HTTP/1.1 204");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http_port", "forward_port", "raft_port"})
  void establishedAndNewConnectionsAreServed(String portName)
      throws IOException, GeneralSecurityException {
    Path logFile = cluster.nodes.getLogFile("g0");
    long logBytes = Files.size(logFile);
    Socket established = openClientConnection();
    assertDeleteSucceeds(established);

    int port =
        switch (portName) {
          case "http_port" -> config.httpPort();
          case "forward_port" -> config.forwardPort();
          default -> config.raftPort();
        };
    openIdleConnections(port, "127.0.0.1");

    for (int count = 0; count < 20; count++) {
      assertDeleteSucceeds(openClientConnection());
      assertDeleteSucceeds(established);
      assertDescriptorsAreLeft();
    }
    assertThat(Files.size(logFile) - logBytes).isLessThan(32 << 10);
  }

  private void assertDescriptorsAreLeft() throws IOException {
    try (var descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      assertThat(descriptors.count()).isLessThan(DESCRIPTOR_LIMIT - 100);
    }
  }

  @Test
  void slowClientIsNotDisplacedByAnotherAddress() throws IOException, GeneralSecurityException {
    Socket slow = openClientConnection();

    openIdleConnections(config.httpPort(), "127.0.0.2");

    assertDeleteSucceeds(openClientConnection());
    assertDeleteSucceeds(slow);
  }
}
