package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.parser.StrictErrorHandler;
import ca.uhn.fhir.rest.client.api.IGenericClient;
import ca.uhn.fhir.rest.client.interceptor.BearerTokenAuthInterceptor;
import ca.uhn.fhir.rest.server.exceptions.ResourceVersionConflictException;
import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.http.HttpResponse;
import org.apache.http.impl.client.DefaultServiceUnavailableRetryStrategy;
import org.apache.http.impl.client.HttpClients;
import org.apache.http.protocol.HttpContext;
import org.hl7.fhir.instance.model.api.IIdType;
import org.hl7.fhir.r4.model.Bundle;
import org.hl7.fhir.r4.model.Observation;
import org.hl7.fhir.r4.model.OperationOutcome;
import org.hl7.fhir.r4.model.Parameters;
import org.hl7.fhir.r4.model.Patient;
import org.hl7.fhir.r4.model.Resource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hospital finds, reads and erases charts with public clients and a JWT, on two real shards. */
class FhirLookupTest {
  private static final String BASE_PATH = "/fhir/north";
  private static final String SYSTEM = "urn:example:mrn";
  private static final String GROUP_ID = "Group/cohort";
  private static final int OBSERVATION_COUNT = 150;

  @TempDir private Path directory;

  private final List<String> resources = new ArrayList<>();

  @Test
  void chartsAreFoundReadAndErasedWhileAGatewayIsKilled() throws Exception {
    List<String> hapiChart = addChart("hapi");
    List<String> npmChart = addChart("npm");
    List<String> keptChart = addChart("kept");
    addResource(
        GROUP_ID,
        "'type':'person','actual':true,'member':[{'entity':{'reference':'Patient/hapi'}},"
            + "{'entity':{'reference':'Patient/kept'}}]");
    NpmFhirClientTest.installClients(directory, "chart.js");
    var options = TestCluster.createOptions().setShardCount(2);
    try (var cluster = TestCluster.start(options)) {
      Path file = Files.write(directory.resolve("charts.ndjson"), resources);
      cluster.runCli("import", "--id-prefix", "north/", file.toString()).assertSuccess();
      String token = issueToken(cluster);
      String leader = findLeader(cluster);
      String baseUrl = cluster.getUrl(leader.equals("g0") ? 1 : 0, BASE_PATH);
      IGenericClient client = openClient(cluster, baseUrl, token);

      IIdType patientId =
          findPatient(client, "hapi").getEntryFirstRep().getResource().getIdElement();
      Bundle firstPage = invokeOperation(client, patientId, "$everything", Bundle.class);
      cluster.nodes.killNodes(List.of(leader));

      hapiChart.add(GROUP_ID);
      assertThat(listIds(client, firstPage)).containsExactlyInAnyOrderElementsOf(hapiChart);
      assertThat(listIds(client, findLaboratoryResults(client, "hapi")))
          .hasSize(OBSERVATION_COUNT / 2);
      assertThatThrownBy(() -> invokeOperation(client, patientId, "$purge", OperationOutcome.class))
          .isInstanceOf(ResourceVersionConflictException.class)
          .hasMessageContaining(GROUP_ID);
      client.delete().resourceById("Group", "cohort").execute();
      invokeOperation(client, patientId, "$purge", OperationOutcome.class);
      assertThat(
              invokeOperation(client, patientId, "$purge", OperationOutcome.class)
                  .getIssueFirstRep()
                  .getDiagnostics())
          .contains("did not exist");
      assertThat(findPatient(client, "hapi").getEntry()).isEmpty();
      assertThat(runNpmClient(cluster, baseUrl, token))
          .containsExactlyInAnyOrderElementsOf(npmChart);
      checkConditionalWrites(client);

      assertThat(cluster.runCli("export", "--envelopes").assertSuccess().getText().lines())
          .map(line -> Json.fromBytes(line.getBytes(UTF_8), JsonNode.class).get("id").asText())
          .containsExactlyInAnyOrderElementsOf(
              keptChart.stream().map(id -> "north/" + id).toList());
    }
  }

  /** Returns the ids of the chart, whose Provenance has too many references for its own keys. */
  private List<String> addChart(String name) {
    var ids = new ArrayList<String>();
    ids.add(
        addResource(
            "Patient/" + name,
            "'identifier':[{'system':'%s','value':'mrn-%s'}]".formatted(SYSTEM, name)));
    for (int index = 0; index < OBSERVATION_COUNT; index++) {
      ids.add(
          addResource(
              "Observation/" + name + index,
              "'subject':{'reference':'Patient/%s'},'category':[{'coding':[{'code':'%s'}]}]"
                  .formatted(name, index % 2 == 0 ? "laboratory" : "vital-signs")));
    }
    ids.add(
        addResource(
            "Provenance/" + name + "-source",
            ids.stream()
                .map(id -> "{'reference':'urn:uuid:" + id.substring(id.indexOf('/') + 1) + "'}")
                .collect(Collectors.joining(",", "'target':[", "]"))));
    return ids;
  }

  private String addResource(String id, String members) {
    String[] parts = id.split("/", 2);
    resources.add(
        "{'resourceType':'%s','id':'%s',%s}"
            .formatted(parts[0], parts[1], members)
            .replace('\'', '"'));
    return id;
  }

  private static String issueToken(TestCluster cluster) throws JOSEException {
    ECKey key = new ECKeyGenerator(Curve.P_256).keyID("key").generate();
    String issuer = "https://login.example";
    var settings =
        Map.of("issuer", issuer, "audience", "vault", "jwks", new JWKSet(key).toJSONObject());
    cluster.client.call(
        ApiRequest.of("PUT", "/v1/admin/issuers/login").withBody(Json.toBytes(settings)));
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("vault")
                .subject("alice")
                .expirationTime(Date.from(Instant.now().plusSeconds(3600)))
                .claim("scope", "user/*.cruds")
                .build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }

  private static String findLeader(TestCluster cluster) {
    return cluster
        .client
        .call(ApiRequest.of("GET", "/v1/cluster"))
        .parseJson()
        .findValue("leader")
        .asText();
  }

  private static IGenericClient openClient(TestCluster cluster, String baseUrl, String token)
      throws Exception {
    FhirContext context = FhirContext.forR4().setParserErrorHandler(new StrictErrorHandler());
    var retries =
        new DefaultServiceUnavailableRetryStrategy(1, 1000) {
          @Override
          public boolean retryRequest(HttpResponse response, int attempt, HttpContext http) {
            return attempt < 60
                && Set.of(503, 504).contains(response.getStatusLine().getStatusCode());
          }
        };
    context
        .getRestfulClientFactory()
        .setHttpClient(
            HttpClients.custom()
                .setSSLContext(cluster.createSslContext())
                .setServiceUnavailableRetryStrategy(retries)
                .build());
    IGenericClient client = context.newRestfulGenericClient(baseUrl);
    client.registerInterceptor(new BearerTokenAuthInterceptor(token));
    return client;
  }

  private static Bundle findPatient(IGenericClient client, String name) {
    return client
        .search()
        .forResource(Patient.class)
        .where(Patient.IDENTIFIER.exactly().systemAndCode(SYSTEM, "mrn-" + name))
        .returnBundle(Bundle.class)
        .execute();
  }

  private static Bundle findLaboratoryResults(IGenericClient client, String patientId) {
    return client
        .search()
        .forResource(Observation.class)
        .where(Observation.PATIENT.hasId(patientId))
        .and(Observation.CATEGORY.exactly().code("laboratory"))
        .count(50)
        .returnBundle(Bundle.class)
        .execute();
  }

  private static <T extends Resource> T invokeOperation(
      IGenericClient client, IIdType id, String name, Class<T> resultType) {
    return client
        .operation()
        .onInstance(id.toUnqualifiedVersionless())
        .named(name)
        .withNoParameters(Parameters.class)
        .returnResourceType(resultType)
        .execute();
  }

  private static List<String> listIds(IGenericClient client, Bundle page) {
    var ids = new ArrayList<String>();
    for (var entry : page.getEntry()) {
      ids.add(entry.getResource().getIdElement().toUnqualifiedVersionless().getValue());
    }
    if (page.getLink(Bundle.LINK_NEXT) != null) {
      ids.addAll(listIds(client, client.loadPage().next(page).execute()));
    }
    return ids;
  }

  private List<String> runNpmClient(TestCluster cluster, String baseUrl, String token)
      throws IOException {
    var driver =
        new ProcessBuilder(
            "node",
            directory.resolve("chart.js").toString(),
            baseUrl,
            Files.writeString(directory.resolve("token"), token).toString(),
            SYSTEM + "|mrn-npm");
    driver.environment().put("NODE_EXTRA_CA_CERTS", cluster.getCaFile().toString());
    return CommandResult.run(driver, new byte[0]).assertSuccess().getText().lines().toList();
  }

  private static void checkConditionalWrites(IGenericClient client) {
    String condition = "Patient?identifier=" + SYSTEM + "|mrn-new";
    Set<String> ids =
        IntStream.range(0, 8)
            .parallel()
            .mapToObj(_ -> client.create().resource(createPatient()).conditionalByUrl(condition))
            .map(create -> create.execute().getId().getIdPart())
            .collect(Collectors.toSet());
    assertThat(ids).hasSize(1);
    client.update().resource(createPatient().setActive(true)).conditionalByUrl(condition).execute();
    assertThat(findPatient(client, "new").getEntry())
        .singleElement()
        .matches(entry -> ((Patient) entry.getResource()).getActive());
    client.delete().resourceConditionalByUrl(condition).execute();
  }

  private static Patient createPatient() {
    var patient = new Patient();
    patient.addIdentifier().setSystem(SYSTEM).setValue("mrn-new");
    return patient;
  }
}
