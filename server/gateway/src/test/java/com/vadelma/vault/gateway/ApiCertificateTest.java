package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's own certificate on the API port. */
class ApiCertificateTest extends FakeClusterTestBase {
  private static Path createCertificate(Path directory, String name, String issuerOptions)
      throws Exception {
    Path file = directory.resolve(name + ".pem");
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=%s -addext subjectAltName=DNS:*.vault.example -keyout %s.key -out %s.pem%s"
            .formatted(name, name, name, issuerOptions);
    var process = new ProcessBuilder(command.split(" ", -1)).directory(directory.toFile());
    assertThat(process.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor()).isZero();
    return file;
  }

  /** Returns whether gateway 0 serves a client that asks for {@code name} and trusts one file. */
  private boolean isServed(String name, Path trustedFile) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {PemFiles.readTrustManager(trustedFile)}, null);
      GatewayConfig config = cluster.getConfig(0);
      try (var socket =
          (SSLSocket) context.getSocketFactory().createSocket(config.host(), config.httpPort())) {
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setServerNames(List.of(new SNIHostName(name)));
        socket.setSSLParameters(parameters);
        socket.getOutputStream().write("GET /livez HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        return readHead(socket).startsWith("HTTP/1.1 200");
      }
    } catch (SSLException | GeneralSecurityException _) {
      return false;
    }
  }

  @Test
  void certificateIsPresentedForItsNamesOnlyAndIsReloaded(@TempDir Path directory)
      throws Exception {
    Path first = createCertificate(directory, "first", "");
    Path second = createCertificate(directory, "second", " -CA first.pem -CAkey first.key");
    Path chainFile = cluster.getConfig(0).tlsDirectory().resolve("api.pem");
    Path keyFile = chainFile.resolveSibling("api.key");
    assertThat(isServed("a.vault.example", first)).isFalse();

    Files.writeString(chainFile, Files.readString(first));
    Files.copy(directory.resolve("first.key"), keyFile);
    FakeCluster.waitUntil(() -> isServed("a.vault.example", first));
    assertThat(isServed("a.other.example", first)).isFalse();
    try (SSLSocket withoutName = cluster.openSocket(0)) {
      withoutName.startHandshake();
    }

    // The key does not match yet.
    Files.writeString(chainFile, Files.readString(second) + Files.readString(first));
    Thread.sleep(Duration.ofMillis(1100));
    assertThat(isServed("a.vault.example", first)).isTrue();
    assertThat(isServed("a.vault.example", second)).isFalse();
    Files.write(keyFile, Files.readAllBytes(directory.resolve("second.key")));
    FakeCluster.waitUntil(() -> isServed("a.vault.example", second));

    cluster.stopGateway(0);
    Files.delete(keyFile);
    assertThatThrownBy(() -> cluster.startGateway(0))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("api.key");
    cluster.stopGateway(0);
    Files.delete(chainFile);
  }
}
