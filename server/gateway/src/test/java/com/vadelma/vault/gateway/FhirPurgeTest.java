package com.vadelma.vault.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FhirPurgeTest extends FhirLookupTestBase {
  @Test
  void everythingListsAndPurgeDeletesExactlyTheCompartment() throws IOException {
    var ids = new ArrayList<>(storeObservations("purge", 150));
    ids.addAll(List.of("purge/Patient/1", "purge/Appointment/1"));
    storeResource("purge/Patient/1", "");
    storeResource("purge/Appointment/1", "'participant':[{'actor':{'reference':'urn:uuid:1'}}]");
    storeResource("purge/Flag/group", formatSubject("Group/1"));
    storeResource("kept/Flag/1", formatSubject("Patient/1"));

    assertThat(listMatches("purge/Patient/1/$everything")).containsExactlyInAnyOrderElementsOf(ids);
    String parameters = "{\"resourceType\":\"Parameters\"}";
    assertThat(
            listMatches(
                createFhirPost("purge/Patient/1/%24everything?_type=Appointment", parameters)))
        .containsExactly("purge/Appointment/1");
    assertThat(cluster.send(createFhirPost("purge/Patient/1/$purge", "")).statusCode())
        .isEqualTo(200);

    for (String id : ids) {
      assertThat(sendGet(id).statusCode()).isEqualTo(404);
    }
    for (String id : List.of("purge/Flag/group", "kept/Flag/1")) {
      assertThat(sendGet(id).statusCode()).isEqualTo(200);
    }
    FakeCluster.waitUntil(
        () -> listAuditedIds(AuditEvent.Action.DELETE, "purge/").size() >= ids.size());
    assertThat(listAuditedIds(AuditEvent.Action.DELETE, "purge/"))
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void purgeJudgesAResourceThatChangesMeanwhileByItsNewVersion(int newPatient) throws IOException {
    String id = "race" + newPatient + "/Flag/1";
    storeResource(id, formatSubject("Patient/" + newPatient));
    var fetchCount = new AtomicInteger();
    String patientKey = "vadelma:r:race" + newPatient + "/:1";
    // The check and the first pass get an earlier version, which belonged to patient 1.
    cluster.store.outcomeEditor =
        outcome ->
            outcome instanceof Outcome.Found found
                    && new String(found.id(), UTF_8).equals(id)
                    && fetchCount.incrementAndGet() <= 2
                ? new Outcome.Found(
                    found.version() + 1000,
                    found.id(),
                    encodeResource(id, formatSubject("Patient/1")),
                    found.mediaType(),
                    IndexKeys.of(List.of(patientKey)))
                : outcome;

    var response = cluster.send(createFhirPost("race" + newPatient + "/Patient/1/$purge", ""));

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(fetchCount).hasValueGreaterThan(2);
    assertThat(sendGet(id).statusCode()).isEqualTo(newPatient == 1 ? 404 : 200);
  }

  @Test
  void interruptedPurgeIsNoRefusalAndKeepsThePatientUntilItIsRepeated() throws IOException {
    storeObservations("partial", 262);
    storeResource("partial/Patient/1", "");
    var deleteCount = new AtomicInteger();
    cluster.store.outcomeEditor =
        outcome -> {
          if (outcome instanceof Outcome.Deleted) {
            deleteCount.incrementAndGet();
          }
          return outcome instanceof Outcome.Found && deleteCount.get() > 0
              ? new Outcome.Refused(Outcome.RefusalCause.OVERLOADED)
              : outcome;
        };
    var purge = createFhirPost("partial/Patient/1/$purge", "");

    assertThat(cluster.send(purge).statusCode()).isEqualTo(504);

    cluster.store.outcomeEditor = outcome -> outcome;
    assertThat(listMatches("partial/Patient/1/$everything"))
        .hasSize(7)
        .contains("partial/Patient/1");
    assertThat(cluster.send(purge).statusCode()).isEqualTo(200);
    assertThat(listMatches("partial/Patient/1/$everything")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "a|Coverage|'beneficiary':{'reference':'Patient/2'},'subscriber':{'reference':'Patient/1'}",
        "b|Patient|'link':[{'other':{'reference':'Patient/1'}}]",
        "c|Provenance|'target':[{'reference':'urn:uuid:1'},{'reference':'urn:uuid:stored'}]",
        "d|Observation|'subject':{'reference':'urn:uuid:absent'},'performer':[{'reference':'Patient/1'}]",
        "e|Flag|'subject':{'reference':'https://proxy.example/fhir/e/Patient/1'}",
        "f|Observation|'subject':{'reference':'Patient?identifier=2'},'performer':[{'reference':'Patient/1'}]"
      })
  void conflictStopsThePurgeBeforeAnyDeleteUntilItIsResolved(
      String hospital, String type, String members) throws IOException {
    var ids = new ArrayList<>(storeObservations(hospital, 20));
    ids.add(hospital + "/Patient/1");
    storeResource(hospital + "/Patient/1", "");
    storeResource(hospital + "/Patient/stored", "");
    String sharedId = hospital + "/" + type + "/shared";
    storeResource(sharedId, members);
    var purge = createFhirPost(hospital + "/Patient/1/$purge", "");

    HttpResponse<byte[]> refusal = cluster.send(purge);

    assertThat(refusal.statusCode()).isEqualTo(409);
    assertThat(refusal.body()).asString().contains(sharedId).doesNotContain("Observation/0");
    assertThat(listMatches(hospital + "/Patient/1/$everything")).containsAll(ids);
    storeResource(sharedId, "");
    assertThat(cluster.send(purge).statusCode()).isEqualTo(200);
    assertThat(listMatches(hospital + "/Patient/1/$everything")).isEmpty();
    assertThat(sendGet(sharedId).statusCode()).isEqualTo(200);
  }

  @Test
  void conflictAfterTheFirstPageAlsoPrecedesAllDeletes() throws IOException {
    storeObservations("last", 300);
    List<String> ids = listMatches("last/Patient/1/$everything");
    storeResource(
        ids.getLast(), formatSubject("Patient/1") + ",'performer':[{'reference':'Patient/2'}]");

    assertThat(cluster.send(createFhirPost("last/Patient/1/$purge", "")).statusCode())
        .isEqualTo(409);

    assertThat(listMatches("last/Patient/1/$everything")).isEqualTo(ids);
  }

  @Test
  void provenanceOfOneChartIsDeletedAndOtherReferrersAreNamed() throws IOException {
    storeResource(
        "own/Provenance/1",
        IntStream.range(0, 200)
            .mapToObj(index -> "{'reference':'urn:uuid:" + index + "'}")
            .collect(Collectors.joining(",", "'target':[", "]")));
    storeResource("own/Patient/1", "'link':[{'other':{'reference':'Patient/survivor'}}]");
    storeResource("own/Patient/survivor", "");
    storeResource("own/Device/1", "'patient':{'reference':'Patient/1'}");

    HttpResponse<byte[]> response = cluster.send(createFhirPost("own/Patient/1/$purge", ""));

    assertThat(response.body()).asString().contains("deleted 1 resources", "stay: Device.");
    assertThat(sendGet("own/Provenance/1").statusCode()).isEqualTo(404);
    assertThat(sendGet("own/Patient/1").statusCode()).isEqualTo(404);
    assertThat(sendGet("own/Patient/survivor").statusCode()).isEqualTo(200);
  }

  @Test
  void resourceThatBecomesSharedAfterTheCheckStays() throws IOException {
    String id = "late/Coverage/1";
    String beneficiary = "'beneficiary':{'reference':'Patient/1'}";
    storeResource(id, beneficiary + ",'subscriber':{'reference':'Patient/2'}");
    var isFirstFetch = new AtomicBoolean(true);
    cluster.store.outcomeEditor =
        outcome ->
            outcome instanceof Outcome.Found found
                    && new String(found.id(), UTF_8).equals(id)
                    && isFirstFetch.getAndSet(false)
                ? new Outcome.Found(
                    1,
                    found.id(),
                    encodeResource(id, beneficiary),
                    found.mediaType(),
                    found.indexKeys())
                : outcome;

    assertThat(cluster.send(createFhirPost("late/Patient/1/$purge", "")).statusCode())
        .isEqualTo(409);
    assertThat(sendGet(id).statusCode()).isEqualTo(200);
  }

  @Test
  void purgeOfAnEmptyCompartmentSucceedsOnlyWithAllBackups() throws IOException {
    storeResource("backup/Patient/1", "");
    cluster.store.isBackupLate = true;
    try {
      assertThat(cluster.send(createFhirPost("backup/Patient/1/$purge", "")).statusCode())
          .isEqualTo(503);
    } finally {
      cluster.store.isBackupLate = false;
    }
    assertThat(sendGet("backup/Patient/1").statusCode()).isEqualTo(200);
  }

  @Test
  void parametersAndOtherMethodsAreRefused() throws IOException {
    storeResource("refused/Patient/1", "");
    for (var request :
        List.of(
            createFhirPost("refused/Patient/1/$purge?_type=Flag", ""),
            createFhirPost(
                "refused/Patient/1/$purge",
                "{\"resourceType\":\"Parameters\",\"parameter\":[{\"name\":\"dryRun\"}]}"))) {
      assertThat(cluster.send(request).statusCode()).isEqualTo(400);
    }
    assertThat(sendGet("refused/Patient/1/$purge").statusCode()).isEqualTo(405);
    assertThat(sendGet("refused/Patient/1").statusCode()).isEqualTo(200);
  }
}
