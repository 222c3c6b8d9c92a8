package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.parser.StrictErrorHandler;
import ca.uhn.fhir.rest.api.MethodOutcome;
import ca.uhn.fhir.rest.api.PreferReturnEnum;
import ca.uhn.fhir.rest.client.api.IGenericClient;
import ca.uhn.fhir.rest.client.interceptor.BearerTokenAuthInterceptor;
import ca.uhn.fhir.rest.server.exceptions.ForbiddenOperationException;
import ca.uhn.fhir.rest.server.exceptions.InvalidRequestException;
import ca.uhn.fhir.rest.server.exceptions.PreconditionFailedException;
import ca.uhn.fhir.rest.server.exceptions.ResourceNotFoundException;
import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.StoredRecord;
import com.vadelma.vault.client.WriteOptions;
import com.vadelma.vault.deployment.Polling;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.http.impl.client.DefaultServiceUnavailableRetryStrategy;
import org.apache.http.impl.client.HttpClients;
import org.hl7.fhir.instance.model.api.IIdType;
import org.hl7.fhir.r4.model.Binary;
import org.hl7.fhir.r4.model.Bundle;
import org.hl7.fhir.r4.model.CapabilityStatement;
import org.hl7.fhir.r4.model.Observation;
import org.hl7.fhir.r4.model.OperationOutcome;
import org.hl7.fhir.r4.model.Patient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Calls {@code /fhir} with HAPI's generic client, whose parser is strict here. */
@ExtendWith(SharedCluster.class)
class FhirClientTest {
  private static final FhirContext FHIR =
      FhirContext.forR4().setParserErrorHandler(new StrictErrorHandler());

  private final TestCluster cluster;
  private final IGenericClient client;

  FhirClientTest(TestCluster cluster) throws Exception {
    this.cluster = cluster;
    FHIR.getRestfulClientFactory()
        .setHttpClient(
            HttpClients.custom()
                .setSSLContext(cluster.createSslContext())
                .setServiceUnavailableRetryStrategy(
                    new DefaultServiceUnavailableRetryStrategy(60, 1000))
                .build());
    client = openClient("/fhir", cluster.getToken());
  }

  private IGenericClient openClient(String basePath, String token) {
    IGenericClient opened = FHIR.newRestfulGenericClient(cluster.getUrl(0, basePath));
    opened.registerInterceptor(new BearerTokenAuthInterceptor(token));
    return opened;
  }

  private Patient readPatient(IIdType id) {
    return client.read().resource(Patient.class).withId(id).execute();
  }

  @Test
  void metadataListsEveryResourceType() {
    CapabilityStatement statement =
        client.capabilities().ofType(CapabilityStatement.class).execute();

    assertThat(statement.getRestFirstRep().getResource())
        .map(resource -> resource.getType())
        .containsExactlyInAnyOrderElementsOf(FHIR.getResourceTypes());
  }

  @Test
  void resourceIsCreatedUpdatedByVersionDeletedAndAudited() throws IOException {
    IIdType firstVersion =
        client.create().resource(new Patient().setActive(true)).execute().getId().toUnqualified();
    IIdType id = firstVersion.toVersionless();
    Patient stale = readPatient(firstVersion);

    for (String family : List.of("Mäkinen", "Virtanen")) {
      Patient patient = readPatient(id);
      patient.getNameFirstRep().setFamily(family);
      IIdType updated = client.update().resource(patient).execute().getId();
      assertThat(readPatient(id).getMeta().getVersionId()).isEqualTo(updated.getVersionIdPart());
    }

    assertThatThrownBy(() -> client.update().resource(stale).execute())
        .isInstanceOf(PreconditionFailedException.class);
    assertThatThrownBy(() -> readPatient(firstVersion))
        .isInstanceOf(ResourceNotFoundException.class);
    StoredRecord record = cluster.client.get(id.getValue()).orElseThrow();
    assertThat(record.body()).asString(UTF_8).contains("Virtanen", id.getIdPart());
    assertThat(record.mediaType()).isEqualTo("application/fhir+json");
    client.delete().resourceById(id).execute();
    assertThatThrownBy(() -> readPatient(id)).isInstanceOf(ResourceNotFoundException.class);
    assertThat(
            cluster.runCli("audit", "search", "--writes", id.getValue()).assertSuccess().getText())
        .containsSubsequence(
            "\"status\":201", "\"status\":200", "\"status\":200", "\"status\":204");
  }

  @Test
  void writeThatPrefersTheRepresentationGetsIt() {
    MethodOutcome created =
        client
            .create()
            .resource(new Patient().setActive(true))
            .prefer(PreferReturnEnum.REPRESENTATION)
            .execute();
    assertThat(created.getResource().getMeta().getVersionId())
        .isEqualTo(created.getId().getVersionIdPart());

    Patient changed = ((Patient) created.getResource()).setActive(false);
    MethodOutcome updated =
        client.update().resource(changed).prefer(PreferReturnEnum.REPRESENTATION).execute();
    assertThat(((Patient) updated.getResource()).getActive()).isFalse();
    assertThat(updated.getResource().getMeta().getVersionId())
        .isEqualTo(
            readPatient(created.getId().toUnqualifiedVersionless()).getMeta().getVersionId());
  }

  @Test
  void binaryIsCreatedFromItsRawContent() {
    var binary = new Binary().setContentType("application/pdf").setData(new byte[] {1, 2, 3});
    IIdType id = client.create().resource(binary).execute().getId().toUnqualifiedVersionless();

    Binary created = client.read().resource(Binary.class).withId(id).execute();
    assertThat(created.getContentType()).isEqualTo("application/pdf");
    assertThat(created.getData()).containsExactly(1, 2, 3);
    client.update().resource(created.setData(new byte[] {4})).execute();
    assertThat(client.read().resource(Binary.class).withId(id).execute().getData())
        .containsExactly(4);
  }

  @Test
  void batchReturnsEachEntrysOwnResultAndKeepsDecimals() throws IOException {
    String observation =
        "{'resourceType':'Observation','id':'fhir-1','valueQuantity':{'value':1.50}}";
    cluster.client.put("Observation/fhir-1", observation.replace('\'', '"').getBytes(UTF_8));
    cluster.client.put("Binary/fhir-bytes", new byte[] {1});
    var batch = new Bundle().setType(Bundle.BundleType.BATCH);
    assertThat(client.transaction().withBundle(batch).execute().getEntry()).isEmpty();
    for (String url :
        List.of("Observation/fhir-1", "Observation/fhir-absent", "Binary/fhir-bytes")) {
      batch.addEntry().getRequest().setMethod(Bundle.HTTPVerb.GET).setUrl(url);
    }

    var response = new AtomicReference<Bundle>();
    Polling.waitUntil(
        Duration.ofMinutes(1),
        () -> {
          response.set(client.transaction().withBundle(batch).execute());
          return !listStatuses(response.get()).contains("503");
        });

    assertThat(listStatuses(response.get())).containsExactly("200", "404", "409");
    var found = (Observation) response.get().getEntryFirstRep().getResource();
    assertThat(found.getValueQuantity().getValueElement().getValueAsString()).isEqualTo("1.50");
    batch.addEntry().getRequest().setMethod(Bundle.HTTPVerb.DELETE).setUrl("Observation/fhir-1");
    assertThatThrownBy(() -> client.transaction().withBundle(batch).execute())
        .hasMessageContaining("entry[3] is not GET");
  }

  private static List<String> listStatuses(Bundle response) {
    return response.getEntry().stream().map(entry -> entry.getResponse().getStatus()).toList();
  }

  @Test
  void searchAndConditionalCreateByNameGetAnOperationOutcome() {
    assertThatThrownBy(() -> client.search().byUrl("Patient?name=a").execute())
        .hasMessageContaining("name is not supported")
        .isInstanceOfSatisfying(
            InvalidRequestException.class,
            failure ->
                assertThat(
                        ((OperationOutcome) failure.getOperationOutcome())
                            .getIssueFirstRep()
                            .getCode())
                    .isEqualTo(OperationOutcome.IssueType.NOTSUPPORTED));
    assertThatThrownBy(
            () ->
                client
                    .create()
                    .resource(new Patient().setActive(true))
                    .conditionalByUrl("Patient?name=a")
                    .execute())
        .hasMessageContaining("identifier=system|value");
  }

  @Test
  void credentialWithAnIdPrefixUsesItsOwnBaseUrl() throws IOException {
    String token =
        cluster
            .runCli(
                "credentials", "issue", "fhir-north", "--rights=read,write", "--id-prefix=north/")
            .assertSuccess()
            .getText()
            .strip();
    IGenericClient north = openClient("/fhir/north", token);

    north.update().resource(new Patient().setActive(true).setId("1")).execute();

    assertThat(cluster.client.get("north/Patient/1")).isPresent();
    assertThat(
            north
                .read()
                .resource(Patient.class)
                .withId("1")
                .encodedJson()
                .prettyPrint()
                .execute()
                .getActive())
        .isTrue();
    assertThatThrownBy(() -> north.delete().resourceById("Patient", "1").execute())
        .isInstanceOf(ForbiddenOperationException.class);
    assertThatThrownBy(
            () -> openClient("/fhir", token).read().resource(Patient.class).withId("1").execute())
        .isInstanceOf(ForbiddenOperationException.class);
  }

  @Test
  void repeatedCreateWithAnIdempotencyKeyMakesOneResource() {
    ApiRequest create =
        ApiRequest.of("POST", "/fhir/Basic")
            .withHeader("Idempotency-Key", "fhir-create")
            .withBody("{\"resourceType\":\"Basic\"}".getBytes(UTF_8));

    // The client may send the repetition to another gateway, which the host then names.
    assertThat(URI.create(cluster.client.call(create).getHeader("location")).getPath())
        .startsWith("/fhir/Basic/")
        .isEqualTo(URI.create(cluster.client.call(create).getHeader("location")).getPath());
    byte[] otherBody = "{\"resourceType\":\"Basic\",\"language\":\"fi\"}".getBytes(UTF_8);
    assertThatThrownBy(() -> cluster.client.call(create.withBody(otherBody)))
        .hasMessageStartingWith("status 422");
    ApiRequest otherType =
        ApiRequest.of("POST", "/fhir/Flag")
            .withHeader("Idempotency-Key", "fhir-create")
            .withBody("{\"resourceType\":\"Flag\"}".getBytes(UTF_8));
    assertThatThrownBy(() -> cluster.client.call(otherType)).hasMessageStartingWith("status 422");
  }

  @Test
  void otherRecordKeepsItsMediaTypeInASandbox() {
    byte[] page = "<script>alert(1)</script>".getBytes(UTF_8);
    cluster.client.put(
        "Binary/fhir-page", page, WriteOptions.UNCONDITIONAL.withMediaType("text/html"));

    ApiResponse response = cluster.client.call(ApiRequest.of("GET", "/fhir/Binary/fhir-page"));

    assertThat(response.getBody()).isEqualTo(page);
    assertThat(response.getHeader("content-type")).isEqualTo("text/html");
    assertThat(response.getHeader("content-security-policy")).startsWith("sandbox");
    assertThat(response.getHeader("x-content-type-options")).isEqualTo("nosniff");
  }
}
