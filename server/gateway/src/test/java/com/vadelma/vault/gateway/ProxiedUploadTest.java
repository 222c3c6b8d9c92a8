package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient.Version;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** HAProxy 2.6 ends an aborted chunked upload with END_STREAM if the gateway speaks HTTP/2. */
class ProxiedUploadTest extends FakeClusterTestBase {
  private HttpRequest.Builder createStreamedPut(String id, Version version) {
    return cluster
        .createRequest(1, "/v1/records/" + id)
        .version(version)
        .PUT(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(BODY)));
  }

  private int sendThroughProxy(HttpRequest.Builder request) throws IOException {
    return cluster.send(request.header("X-Forwarded-For", "192.0.2.1")).statusCode();
  }

  @Test
  void storeThatAProxyMayHaveTruncatedIsRefused() throws IOException {
    assertThat(sendThroughProxy(createStreamedPut("truncated", Version.HTTP_2))).isEqualTo(400);

    assertThat(cluster.send(cluster.createRequest(1, "/v1/records/truncated")).statusCode())
        .isEqualTo(404);
  }

  @Test
  void storeWhoseEndIsProvenIsAccepted() throws IOException, GeneralSecurityException {
    String digest =
        Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-256").digest(BODY));
    HttpRequest.Builder digested =
        createStreamedPut("digest", Version.HTTP_2)
            .header("Content-Digest", "sha-256=:" + digest + ":");

    assertThat(sendThroughProxy(digested)).isEqualTo(201);
    assertThat(sendThroughProxy(createStreamedPut("chunked", Version.HTTP_1_1))).isEqualTo(201);
    assertThat(sendThroughProxy(cluster.createPut(1, "length", BODY).version(Version.HTTP_2)))
        .isEqualTo(201);
    assertThat(cluster.send(createStreamedPut("direct", Version.HTTP_2)).statusCode())
        .isEqualTo(201);
  }

  /** The request is frame for frame the direct one of {@link #storeWhoseEndIsProvenIsAccepted}. */
  @Test
  @ExpectedFailure(issue = "N-proxy-ends-aborted-upload", message = "the status of a cut upload")
  void storeThatAnUnannouncedProxyHasTruncatedIsRefused() throws IOException {
    assertThat(cluster.send(createStreamedPut("unannounced", Version.HTTP_2)).statusCode())
        .as("the status of a cut upload")
        .isEqualTo(400);
  }
}
