package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
