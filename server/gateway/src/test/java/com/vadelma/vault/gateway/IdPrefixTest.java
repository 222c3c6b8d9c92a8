package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.Listing;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which ids a credential's prefix admits, and which credentials are reported as too wide. */
class IdPrefixTest extends FakeClusterTestBase {
  private String issueReader(String fields) throws IOException {
    return issueToken("{'name':'%s','rights':['READ'],%s}".formatted(UUID.randomUUID(), fields));
  }

  private boolean isAdmitted(String token, String id) throws IOException {
    var request =
        cluster
            .createRequest(2, "/v1/records/" + URLEncoder.encode(id, UTF_8))
            .setHeader("Authorization", "Bearer " + token);
    int status = cluster.send(request).statusCode();
    assertThat(status).isIn(403, 404);
    return status == 404;
  }

  private List<String> listWarnings() throws IOException {
    byte[] body = cluster.send(cluster.createRequest(0, "/v1/admin/credentials")).body();
    return Json.fromBytes(body, Listing.class).credentials().stream()
        .flatMap(grant -> grant.describeUnsafePrefixes().stream())
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "east, east east/Patient/1, eastlake/Patient/1 east-lake/Patient/1 east2 eas",
    "Patient/1, Patient/1 Patient/1/a, Patient/10 Patient/1.1",
    "itä, itä/1, itäinen/1",
    "east/, east/Patient/1, east eastlake/Patient/1",
    "mrn:, mrn:1, mrn mrn/1",
    "lab-, lab-1, lab"
  })
  void newPrefixEndsAtASeparator(String prefix, String admittedIds, String forbiddenIds)
      throws IOException {
    String token = issueReader("'id_prefixes':['other/','" + prefix + "']");

    for (String id : admittedIds.split(" ", -1)) {
      assertThat(isAdmitted(token, id)).as(id).isTrue();
    }
    for (String id : forbiddenIds.split(" ", -1)) {
      assertThat(isAdmitted(token, id)).as(id).isFalse();
    }
    assertThat(listWarnings()).isEmpty();
  }

  @Test
  void bytePrefixIsIssuedOnRequestAndBothKindsOutliveARestart() throws IOException {
    String byteToken = issueReader("'id_prefixes':['east'],'byte_prefixes':true");
    String defaultToken = issueReader("'id_prefixes':['east']");
    cluster.stopGateway(2);
    restoreCluster();

    assertThat(isAdmitted(byteToken, "eastlake/1")).isTrue();
    assertThat(isAdmitted(defaultToken, "eastlake/1")).isFalse();
    assertThat(isAdmitted(defaultToken, "east")).isTrue();
    assertThat(listWarnings()).isEmpty();
  }

  @Test
  void credentialOfAnEarlierReleaseKeepsItsMeaningAndIsReported() throws Exception {
    String json =
        "{'name':'old','token_sha256':'%s','rights':['READ'],'id_prefixes':['east','west/'],'requests_per_second':0}"
            .formatted(Credentials.hashToken("old-token"))
            .replace('\'', '"');
    Credential credential = Json.fromBytes(json.getBytes(UTF_8), Credential.class);
    var document = cluster.getFrontEnd(0).getDocuments().getCredentials();
    var credentials = new ArrayList<>(document.get().credentials());
    credentials.add(credential);
    document.updateValue(current -> new Credentials(current.version() + 1, credentials));

    assertThat(Json.toText(credential)).isEqualTo(json);
    assertThat(isAdmitted("old-token", "eastlake/1")).isTrue();
    assertThat(listWarnings()).singleElement().asString().contains("credential old", "[\"east\"]");
    assertThat(fetchClusterWarnings()).contains("vadelma credentials list");

    cluster.send(cluster.createRequest(0, "/v1/admin/credentials/old").DELETE());
    assertThat(fetchClusterWarnings()).doesNotContain("credentials list");
  }

  private String fetchClusterWarnings() throws IOException {
    return parseJson(cluster.send(cluster.createRequest(0, "/v1/cluster")))
        .get("warnings")
        .toString();
  }
}
