package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.documents.ClusterDocuments;
import com.vadelma.vault.gateway.documents.DocumentBackup;
import com.vadelma.vault.gateway.documents.DocumentCopyCheck;
import com.vadelma.vault.gateway.documents.DocumentType;
import com.vadelma.vault.gateway.membership.ClusterReport;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DocumentCopyCheckTest extends FakeClusterTestBase {
  @Test
  void emptyNodeIsAProblemOnceTheCredentialsHaveChanged() throws Exception {
    // Only p0-n0 answers, and it stores nothing.
    StorageTransport transport =
        (node, _, _, callback) ->
            callback.accept(
                node.name().equals("p0-n0")
                    ? new Response.Extents(null, List.of())
                    : new Response.Unreachable("stopped"));
    var backup =
        new DocumentBackup<>(
            DocumentType.CREDENTIALS,
            cluster.readKeyring(0),
            cluster.getConfig(0).shardSettings(),
            transport);
    ClusterDocuments documents = cluster.getFrontEnd(0).getDocuments();
    DocumentCopyCheck.addHandler(
        cluster.getFrontEnd(0).getCallHandlers(),
        documents.getMembership(),
        Map.of(documents.getCredentials(), backup));
    assertThat(fetchCopyProblems()).isEmpty();

    issueToken("{'name': 'lab', 'rights': ['READ']}");

    assertThat(fetchCopyProblems()).singleElement().asString().contains("p0-n0");
  }

  private List<String> fetchCopyProblems() throws IOException {
    byte[] body = cluster.send(cluster.createRequest(0, "/v1/cluster")).body();
    return Json.fromBytes(body, ClusterReport.class).problems().stream()
        .filter(problem -> problem.contains("lacks its copy"))
        .toList();
  }
}
