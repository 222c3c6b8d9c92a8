package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class ExamplesTest {
  private static final String EXPECTED_OUTPUT =
      """
      {"name":"Aino Virtanen"}
      delete with the old ETag: 412
      fetch after the delete: 404
      """;

  @Test
  void curlExampleRuns(TestCluster cluster) throws IOException {
    assertOutput(
        "examples/records.sh",
        cluster.getUrl(0, ""),
        cluster.getCaFile().toString(),
        cluster.nodes.getDescription().tokenFile().toString());
  }

  @Test
  void pythonExampleRuns(TestCluster cluster) throws IOException {
    assertOutput("examples/records.py", cluster.nodes.getClusterFile().toString());
  }

  @Test
  void pythonExampleRetriesWithTheWholeFileAndOneStartTime(TestCluster cluster) throws IOException {
    String script =
        """
        import http.client, io, runpy, sys
        vault = runpy.run_path("examples/records.py")["Vault"](sys.argv[1])
        send_request = http.client.HTTPSConnection.request
        attempts = []
        def drop_first_write(connection, method, path, body=None, headers={}):
            if body is not None:
                attempts.append((method, headers.get("Vadelma-Start-Time")))
                if len(attempts) == 1:
                    list(body)
                    raise ConnectionResetError()
            send_request(connection, method, path, body, headers)
        http.client.HTTPSConnection.request = drop_first_write
        vault.send_request("PUT", "python-retry", io.BytesIO(b"report"))
        assert vault.send_request("GET", "python-retry")[2] == b"report"
        vault.send_request("DELETE", "python-retry")
        ((method, start_time),) = set(attempts)
        assert method == "POST" and start_time
        """;
    var builder =
        new ProcessBuilder("python3", "-c", script, cluster.nodes.getClusterFile().toString());

    CommandResult.run(builder, new byte[0]).assertSuccess();
  }

  @Test
  void pythonExampleStoresTextAsUtf8AndRejectsATextFile(TestCluster cluster) throws IOException {
    String script =
        """
        import io, runpy, sys, unittest
        vault = runpy.run_path("examples/records.py")["Vault"](sys.argv[1])
        vault.send_request("PUT", "python-text", "M\\xe4ki")
        with unittest.TestCase().assertRaisesRegex(TypeError, "text mode"):
            vault.send_request("PUT", "python-text", io.TextIOWrapper(io.BytesIO(b"a")))
        assert vault.send_request("GET", "python-text")[2] == b"M\\xc3\\xa4ki"
        vault.send_request("DELETE", "python-text")
        """;
    var builder =
        new ProcessBuilder("python3", "-c", script, cluster.nodes.getClusterFile().toString());

    CommandResult.run(builder, new byte[0]).assertSuccess();
  }

  private static void assertOutput(String... command) throws IOException {
    var builder = new ProcessBuilder(command);
    builder.environment().put("no_proxy", "127.0.0.1");
    assertThat(CommandResult.run(builder, new byte[0]).assertSuccess().getText())
        .isEqualTo(EXPECTED_OUTPUT);
  }
}
