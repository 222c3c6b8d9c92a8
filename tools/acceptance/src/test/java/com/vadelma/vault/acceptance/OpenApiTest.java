package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.gateway.http.Problem;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Holds docs/reference/openapi.yaml to a running gateway. */
@ExtendWith(SharedCluster.class)
class OpenApiTest {
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final String RECORD = "/v1/records/openapi";

  /** Only some records have these. */
  private static final Set<String> OPTIONAL_HEADERS =
      Set.of("Vadelma-Index-Keys", "Vadelma-Fhir-Indexed");

  private final TestCluster cluster;
  private final JsonNode document;
  private final Set<String> calledOperations = new HashSet<>();

  OpenApiTest(TestCluster cluster) throws IOException {
    this.cluster = cluster;
    document = new YAMLMapper().readTree(new File("docs/reference/openapi.yaml"));
  }

  @Test
  void everyOperationAnswersAsDocumented() throws IOException {
    callRecordOperations();
    for (String path :
        List.of(
            "/v1/export",
            "/v1/export/0",
            "/v1/routing",
            "/v1/revocations",
            "/v1/status",
            "/livez",
            "/readyz",
            "/metrics",
            "/v1/admin/keys")) {
      assertResponse(200, ApiRequest.of("GET", path));
    }
    assertResponse(204, ApiRequest.of("GET", "/v1/time"));
    assertResponse(400, ApiRequest.of("GET", "/v1/export/x"));
    JsonNode membership =
        assertResponse(200, ApiRequest.of("GET", "/v1/cluster")).parseJson().get("membership");
    assertResponse(
        200, ApiRequest.of("PUT", "/v1/admin/membership").withBody(Json.toBytes(membership)));
    assertResponse(
        204,
        ApiRequest.of("POST", "/v1/admin/membership/check").withBody(Json.toBytes(membership)));

    int shardCount =
        assertResponse(200, ApiRequest.of("GET", "/v1/routing"))
            .parseJson()
            .get("shard_count")
            .asInt();
    assertResponse(
        200,
        ApiRequest.of("PUT", "/v1/admin/shards")
            .withBody(Json.toBytes(Map.of("shard_count", shardCount))));

    assertResponse(200, ApiRequest.of("GET", "/v1/admin/shards"));
    assertResponse(
        400,
        ApiRequest.of("POST", "/v1/admin/shards/abandon-slots")
            .withBody(Json.toBytes(Map.of("shard", shardCount))));
    byte[] revocations =
        assertResponse(200, ApiRequest.of("GET", "/v1/admin/revocations")).getBody();
    ApiRequest publish = ApiRequest.of("PUT", "/v1/admin/revocations");
    assertResponse(200, publish.withBody(revocations));
    assertResponse(400, publish.withBody(Json.toBytes(Map.of("crl", new byte[10]))));

    byte[] grant =
        Json.toBytes(
            Map.of("name", "openapi", "rights", List.of("READ"), "requests_per_second", 0));
    String token =
        assertResponse(201, ApiRequest.of("POST", "/v1/admin/credentials").withBody(grant))
            .parseJson()
            .get("token")
            .asText();
    assertResponse(200, ApiRequest.of("GET", "/v1/admin/credentials"));
    byte[] keyring = assertResponse(200, ApiRequest.of("GET", "/v1/admin/keys/copy")).getBody();
    assertResponse(204, ApiRequest.of("POST", "/v1/admin/keys/check").withBody(keyring));
    // A rotation would rewrite the whole shared cluster, and answers with the schema of GET keys.
    for (String path :
        List.of("/v1/admin/keys/rotate", "/v1/admin/keys/activate", "/v1/admin/keys/retire")) {
      assertResponse(
          403, ApiRequest.of("POST", path).withHeader("Authorization", "Bearer " + token));
    }
    assertResponse(204, ApiRequest.of("DELETE", "/v1/admin/credentials/openapi"));
    callIssuerOperations();

    assertThat(calledOperations)
        .containsExactlyInAnyOrderElementsOf(document.findValuesAsText("operationId"));
  }

  private void callIssuerOperations() throws IOException {
    // The gateway's own port gives no keys, since the JDK does not trust its certificate.
    Map<String, String> issuer =
        Map.of("issuer", "openapi", "audience", "vault", "jwks_uri", cluster.getUrl(0, "/livez"));
    String path = "/v1/admin/issuers/openapi";
    assertResponse(200, ApiRequest.of("PUT", path).withBody(Json.toBytes(issuer)));
    assertResponse(200, ApiRequest.of("GET", "/v1/admin/issuers"));
    assertResponse(204, ApiRequest.of("DELETE", path));
  }

  private void callRecordOperations() throws IOException {
    ApiRequest store = ApiRequest.of("PUT", RECORD).withBody(new byte[10]);
    assertResponse(201, store.withHeader("Idempotency-Key", "openapi"));
    assertResponse(422, store.withHeader("Idempotency-Key", "openapi").withBody(new byte[11]));
    String etag = assertResponse(200, store).getHeader("etag");
    for (String method : List.of("GET", "HEAD")) {
      assertResponse(200, ApiRequest.of(method, RECORD));
      assertResponse(304, ApiRequest.of(method, RECORD).withHeader("If-None-Match", etag));
      assertResponse(404, ApiRequest.of(method, RECORD + "-absent"));
    }
    for (String method : List.of("GET", "PUT", "DELETE")) {
      assertResponse(412, ApiRequest.of(method, RECORD).withHeader("If-Match", "\"0\""));
      assertResponse(400, ApiRequest.of(method, RECORD + "%ff"));
      assertResponse(
          401, ApiRequest.of(method, RECORD).withHeader("Authorization", "Bearer unknown"));
    }
    ApiRequest envelope = ApiRequest.of("PUT", "/v1/envelopes/openapi");
    assertResponse(200, envelope.withBody(Json.toBytes(Map.of("body_base64", new byte[16 << 20]))));
    assertResponse(
        413, envelope.withBody(Json.toBytes(Map.of("body_base64", new byte[(16 << 20) + 1]))));
    assertResponse(400, envelope.withBody(Json.toBytes(Map.of("body_base64", "/tmp/scan.pdf"))));
    ApiRequest search = ApiRequest.of("POST", "/v1/admin/audit/search");
    assertResponse(200, search.withBody(Json.toBytes(Map.of("ids", List.of("openapi")))));
    assertResponse(400, search.withBody(Json.toBytes(Map.of("from", "yesterday"))));
    ApiRequest batch = ApiRequest.of("POST", "/v1/batch/get");
    assertResponse(
        200, batch.withBody(Json.toBytes(Map.of("ids", List.of("openapi", "openapi-absent")))));
    assertResponse(400, batch);
    assertResponse(200, store.withHeader("Vadelma-Index-Keys", "\"openapi\""));
    assertResponse(200, batch.withBody(Json.toBytes(Map.of("ids", List.of("openapi")))));
    ApiRequest query = ApiRequest.of("POST", "/v1/query");
    assertResponse(200, query.withBody(Json.toBytes(Map.of("index_key", "openapi", "limit", 1))));
    assertResponse(200, query.withBody(Json.toBytes(Map.of("index_key", "openapi"))));
    assertResponse(400, query);
    assertResponse(204, ApiRequest.of("DELETE", RECORD));
  }

  @Test
  void serverHasNoUndocumentedMethodOrProblemCode() {
    for (var path : document.get("paths").properties()) {
      ApiResponse response =
          cluster.client.send(0, ApiRequest.of("PATCH", path.getKey().replaceAll("\\{\\w+}", "0")));
      List<String> documented =
          path.getValue()
              .propertyStream()
              .filter(entry -> entry.getValue().has("operationId"))
              .map(entry -> entry.getKey().toUpperCase(Locale.ROOT))
              .toList();
      assertThat(response.getStatus()).as(path.getKey()).isEqualTo(405);
      assertThat(response.getHeader("allow").split(", *"))
          .as(path.getKey())
          .containsExactlyInAnyOrderElementsOf(documented);
    }
    assertThat(
            document
                .at("/components/schemas/Problem/properties/code/enum")
                .valueStream()
                .map(JsonNode::asText))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(Problem.values()).map(Problem::getCode).toList());
  }

  /** The HTTP libraries of generated clients resend a write whose connection closes. */
  @Test
  void generatedClientsMustSendAnIdempotencyKey() {
    for (String pointer :
        List.of("/paths/~1v1~1envelopes~1{id}/put", "/paths/~1v1~1records~1{id}/delete")) {
      assertThat(
              document
                  .at(pointer)
                  .path("parameters")
                  .valueStream()
                  .map(this::resolveReference)
                  .filter(parameter -> parameter.path("required").asBoolean())
                  .map(parameter -> parameter.path("name").asText()))
          .as(pointer)
          .contains("Idempotency-Key");
    }
  }

  @Test
  void checkFailsWhenTheDocumentIsWrong() {
    ((ObjectNode) document.at("/components/responses/Healthy/content/application~1json/schema"))
        .put("type", "array");
    assertThatThrownBy(() -> assertResponse(200, ApiRequest.of("GET", "/livez")))
        .hasMessageContaining("array");
  }

  private ApiResponse assertResponse(int expectedStatus, ApiRequest request) throws IOException {
    String description = request.method() + " " + request.path() + " " + expectedStatus;
    ApiResponse response = sendUntilAnswered(request);
    assertThat(response.getStatus())
        .as("%s: %s", description, response.describeProblem())
        .isEqualTo(expectedStatus);

    JsonNode operation =
        document
            .get("paths")
            .propertyStream()
            .filter(path -> request.path().matches(path.getKey().replaceAll("\\{\\w+}", ".+")))
            .findFirst()
            .orElseThrow()
            .getValue()
            .required(request.method().toLowerCase(Locale.ROOT));
    calledOperations.add(operation.get("operationId").asText());
    JsonNode responses = operation.get("responses");
    String key =
        responses.has(Integer.toString(expectedStatus))
            ? Integer.toString(expectedStatus)
            : expectedStatus / 100 + "XX";
    JsonNode documented = resolveReference(responses.required(key));

    documented
        .path("headers")
        .propertyStream()
        .map(Map.Entry::getKey)
        .filter(name -> !OPTIONAL_HEADERS.contains(name))
        .forEach(
            name ->
                assertThat(response.getHeader(name.toLowerCase(Locale.ROOT)))
                    .as("%s: %s", description, name)
                    .isNotNull());
    if (documented.has("content")) {
      String mediaType = response.getHeader("content-type").split(";")[0];
      JsonNode content = documented.get("content").required(mediaType);
      var schema =
          (ObjectNode) content.required(content.has("x-line-schema") ? "x-line-schema" : "schema");
      if (mediaType.endsWith("json")) {
        var validator =
            SCHEMAS.getSchema(
                schema
                    .deepCopy()
                    .set("$defs", document.at("/components/schemas"))
                    .toString()
                    .replace("#/components/schemas/", "#/$defs/"));
        for (String line : response.getText().lines().toList()) {
          assertThat(validator.validate(Json.MAPPER.readTree(line))).as(description).isEmpty();
        }
      }
    } else {
      assertThat(response.getBody()).as(description).isEmpty();
    }
    return response;
  }

  /** A shard refuses briefly while its leadership moves back to a gateway that a test restarted. */
  private ApiResponse sendUntilAnswered(ApiRequest request) throws IOException {
    var response = new AtomicReference<ApiResponse>();
    Polling.waitUntil(
        Duration.ofMinutes(1),
        () -> {
          response.set(cluster.client.send(0, request));
          return response.get().getStatus() != 503;
        });
    return response.get();
  }

  private JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? document.requiredAt(node.get("$ref").asText().substring(1)) : node;
  }
}
