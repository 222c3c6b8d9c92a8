package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.client.ClientConfig;
import com.vadelma.vault.client.PreconditionFailedException;
import com.vadelma.vault.client.RecordLimits;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.crypto.RecordCipher;
import com.vadelma.vault.directory.extents.StoredArray;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class LimitsTest {
  private static final String RECORDS = "/v1/records/";

  private final TestCluster cluster;

  LimitsTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void bodiesFromEmptyTo16MibWorkThroughCurlAndTheCli() throws IOException {
    String id = "size/0";
    int capacity =
        StoredArray.SHARE_BYTES
            - RecordCipher.computeCiphertextBytes(
                id.getBytes(StandardCharsets.UTF_8), new byte[0], MediaType.NONE, IndexKeys.NONE);
    String url = cluster.getUrl(0, RECORDS + id);
    for (int size : new int[] {0, 1, capacity - 1, capacity, capacity + 1}) {
      byte[] body = TestCluster.generateRecords("size", 1, size, size).get(id);
      cluster.runCurl(body, "--fail", "--http1.1", "--upload-file", "-", url).assertSuccess();
      assertThat(cluster.runCli("get", id).assertSuccess().output()).isEqualTo(body);
    }
    byte[] largest = TestCluster.generateRecords("size", 1, RecordLimits.MAX_BODY_BYTES, 1).get(id);
    cluster.runCli(largest, "put", id).assertSuccess();
    assertThat(cluster.runCurl(new byte[0], "--fail", url).assertSuccess().output())
        .isEqualTo(largest);
    cluster.client.delete(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--http1.1", "--http2"})
  void badRequestsGetAClearErrorAndChangeNothing(String protocol) throws IOException {
    Map<String, byte[]> records = TestCluster.generateRecords("unchanged", 1, 100, 1);
    cluster.storeRecords(records);
    String url = cluster.getUrl(0, RECORDS + "unchanged/0");
    byte[] tooLarge = new byte[RecordLimits.MAX_BODY_BYTES + 1];
    byte[] body = new byte[10];

    assertThat(putWithCurl(tooLarge, protocol, "--data-binary", "@-", url))
        .contains("16 MiB")
        .endsWith("413");
    assertThat(putWithCurl(tooLarge, protocol, "--upload-file", "-", url))
        .contains("16 MiB")
        .endsWith("413");
    for (String encodedId :
        List.of("x".repeat(257), "bad%zz", "bad%2", "bad%ff", "bad%c3", "bad%ed%a0%80")) {
      assertThat(
              putWithCurl(
                  body, protocol, "--data-binary", "@-", cluster.getUrl(0, RECORDS + encodedId)))
          .as(encodedId)
          .contains("invalid_id")
          .endsWith("400");
    }
    assertThat(
            putWithCurl(body, protocol, "--data-binary", "@-", "--header", "Authorization:", url))
        .contains("Authorization: Bearer")
        .endsWith("401");

    cluster.assertRecords(records);
    for (String id : List.of("x".repeat(256), "bad%zz", "bad%2", "bad\ufffd")) {
      assertThat(cluster.client.get(id)).isEmpty();
    }
  }

  @Test
  void stalledUploadTimesOutAndChangesNothing() throws IOException {
    String answer =
        putWithCurl(
            new byte[10],
            "--http1.1",
            "--data-binary",
            "@-",
            "--header",
            "Content-Length: 1000",
            cluster.getUrl(0, RECORDS + "stalled"));
    assertThat(answer).contains("upload_stalled").endsWith("408");
    assertThat(cluster.client.get("stalled")).isEmpty();
  }

  @Test
  void cliRejectsWhatIsPastALimit() throws IOException {
    assertThat(
            cluster
                .runCli(new byte[RecordLimits.MAX_BODY_BYTES + 1], "put", "too-large")
                .assertExitCode(2)
                .errorText())
        .contains("16 MiB");
    assertThat(cluster.runCli("put", "x".repeat(257)).assertExitCode(2).errorText())
        .contains("257 bytes");
    assertThat(cluster.client.get("too-large")).isEmpty();
  }

  @Test
  void similarIdsStayDistinctThroughCurlAndTheCli() throws IOException {
    Map<String, String> encodedIds =
        Map.of(
            "a", "a", "a ", "a%20", "A", "A", "a%20", "a%2520", "a+", "a+", "a//b", "a//b", "a/b",
            "a%2Fb", "\u00e4", "%C3%A4", "a\u0308", "a%cc%88", "..", "%2E%2E");
    var expected = new LinkedHashMap<String, byte[]>();
    for (var id : encodedIds.entrySet()) {
      expected.put(id.getKey(), id.getValue().getBytes(UTF_8));
      cluster.runCli(expected.get(id.getKey()), "put", id.getKey(), "--if-absent").assertSuccess();
    }
    for (var id : encodedIds.entrySet()) {
      String url = cluster.getUrl(1, RECORDS + id.getValue());
      assertThat(cluster.runCurl(new byte[0], "--path-as-is", url).getText())
          .isEqualTo(id.getValue());
    }
    cluster.assertRecords(expected);
    assertThat(cluster.runCli("get", "a\u0308").getText()).isEqualTo("a%cc%88");
  }

  @ParameterizedTest(name = "HTTP/2: {0}")
  @ValueSource(booleans = {false, true})
  void clientLibraryHonoursConditionsAndIdempotencyKeys(boolean http2) throws IOException {
    String id = "conditional/" + http2;
    byte[] body = TestCluster.generateRecords("body", 1, 1 << 20, 1).get("body/0");
    try (var client =
        new VaultClient(
            ClientConfig.readClusterFile(cluster.nodes.getClusterFile()).setHttp2(http2))) {
      WriteOptions once = WriteOptions.IF_ABSENT.withIdempotencyKey(id);
      var created = client.put(id, body, once);
      assertThat(client.put(id, body, once)).isEqualTo(created);
      assertThatThrownBy(() -> client.put(id, body, WriteOptions.IF_ABSENT))
          .isInstanceOf(PreconditionFailedException.class);

      StoredRecord first = client.get(id).orElseThrow();
      assertThat(first.body()).isEqualTo(body);
      assertThat(client.refresh(id, first)).containsSame(first);
      String etag = client.put(id, new byte[0], WriteOptions.ifMatch(created.etag())).etag();
      assertThat(client.getEtag(id)).contains(etag);
      assertThat(client.refresh(id, first).orElseThrow().body()).isEmpty();

      cluster.runCli("delete", id, "--if-match", first.etag()).assertExitCode(4);
      client.delete(id, WriteOptions.ifMatch(etag));
      assertThat(client.getEtag(id)).isEmpty();
    }
  }

  /** Returns the response body followed by the status. */
  private String putWithCurl(byte[] body, String... arguments) throws IOException {
    Stream<String> options =
        Stream.of("--request", "PUT", "--max-time", "30", "--write-out", "%{http_code}");
    return cluster
        .runCurl(body, Stream.concat(options, Stream.of(arguments)).toArray(String[]::new))
        .getText();
  }
}
