package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The paged engine has no index, so it must refuse what needs one instead of ignoring it. */
class PagedIndexRefusalTest extends FakeClusterTestBase {
  @Override
  ShardSettings.Engine getEngine() {
    return ShardSettings.Engine.PAGED;
  }

  @Test
  void storeWithIndexKeysAndQueryAreRefused() throws IOException {
    long writeCount = cluster.store.countWrites();
    assertRefusal(
        cluster.send(cluster.createPut(1, "keyed", BODY).header("Vadelma-Index-Keys", "\"a\"")));
    assertRefusal(sendJson("PUT", "/v1/envelopes/keyed", "{'body_base64':'','index_keys':['a']}"));
    assertRefusal(sendJson("POST", "/v1/query", "{'index_key':'a'}"));
    assertThat(cluster.store.countWrites()).isEqualTo(writeCount);
    assertThat(
            sendJson("PUT", "/v1/envelopes/keyed", "{'body_base64':'','index_keys':[]}")
                .statusCode())
        .isEqualTo(201);
  }

  @Test
  void resourceIsStoredWithoutKeysAndNoSearchIsOffered() throws IOException {
    String patient = "{'resourceType':'Patient','id':'1'}";
    HttpResponse<byte[]> stored = sendJson("PUT", "/fhir/Patient/1", patient);
    assertThat(stored.statusCode()).isEqualTo(201);
    assertThat(stored.headers().firstValue("vadelma-fhir-indexed")).isEmpty();
    assertThat(
            cluster
                .store
                .listPostings(new PostingRequest(1, List.of(), Posting.START, 1))
                .postings())
        .isEmpty();

    assertRefusal(sendJson("GET", "/fhir/Patient?_id=1", ""));
    assertRefusal(sendJson("POST", "/fhir/Flag/_search", "patient=1"));
    assertRefusal(sendJson("GET", "/fhir/Patient/1/$everything", ""));
    assertRefusal(sendJson("POST", "/fhir/Patient/1/$purge", ""));
    assertRefusal(sendJson("DELETE", "/fhir/Patient?identifier=a%7Cb", ""));
    assertThat(sendJson("GET", "/fhir/metadata", "").body())
        .asString()
        .contains("\"conditionalCreate\":false")
        .doesNotContain("search-type", "searchParam", "purge", "\"conditionalCreate\":true");
  }

  private HttpResponse<byte[]> sendJson(String method, String path, String json)
      throws IOException {
    return cluster.send(
        cluster
            .createRequest(1, path)
            .method(method, HttpRequest.BodyPublishers.ofString(json.replace('\'', '"'))));
  }

  private static void assertRefusal(HttpResponse<byte[]> response) {
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).asString().contains("need the oblivious engine");
  }
}
