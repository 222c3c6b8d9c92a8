package com.vadelma.vault.cli.transfer;

import static com.vadelma.vault.cli.transfer.FhirSamples.formatBundle;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatDeletion;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatEntry;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatJson;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatPatient;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatResource;
import static com.vadelma.vault.cli.transfer.FhirSamples.writeLines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code request} of a Bundle entry decides which record the entry may change. */
class BundleRequestTest {
  private static final String EXISTING = formatPatient("1", "Existing");
  private static final String NEW = formatPatient("1", "New");
  private static final String PATIENT_UUID = new UUID(1, 1).toString();

  @TempDir Path directory;
  private final RecordingImporter importer = new RecordingImporter();

  private long importBundle(String type, String... entries) throws IOException {
    return importer.importFiles(
        writeLines(directory.resolve("a.json"), formatBundle(type, entries)));
  }

  private static String formatCreate(String type, String id, String members) {
    return formatEntry("POST", type, formatResource(type, id, members));
  }

  private static String formatObservation(String id, String subject) {
    return formatCreate("Observation", id, "'subject':{'reference':'" + subject + "'}");
  }

  private static String addFullUrl(String fullUrl, String entry) {
    return formatJson("{'fullUrl':'%s',", fullUrl) + entry.substring(1);
  }

  private static String addCondition(String key, String value, String entry) {
    return entry.substring(0, entry.length() - 2) + formatJson(",'%s':'%s'}}", key, value);
  }

  private static String formatIdentified(String id, String identifier, String family) {
    return formatResource(
        "Patient",
        id,
        "'identifier':[{'system':'urn:mrn','value':'%s'}],'name':[{'family':'%s'}]"
            .formatted(identifier, family));
  }

  private void assertOnlyExistingRemains() {
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", EXISTING));
  }

  @ParameterizedTest
  @CsvSource({
    "POST, Patient",
    "POST, /Patient",
    "POST, Patient/1",
    "POST, ''",
    "POST, Patient?_id=1",
    "POST, https://ehr.example/FHIR/Patient",
    "PUT, Patient",
    "PUT, https://ehr.example/fhir/Patient/1",
    "PUT, urn:uuid:1"
  })
  void createReplacesNoRecordAndCanBeRepeated(String method, String url) throws IOException {
    assertThat(importBundle("transaction", formatEntry(method, url, EXISTING))).isZero();
    assertThat(importBundle("batch", formatEntry(method, url, EXISTING.replace(",", ", "))))
        .isZero();
    assertThat(importer.getMessages()).contains("existing records kept: 1");

    assertThat(importBundle("transaction", formatEntry(method, url, NEW))).isOne();

    assertOnlyExistingRemains();
    assertThat(importer.getMessages())
        .contains("a record with other content")
        .doesNotContain("New");
  }

  @Test
  void conflictRejectsAWholeTransactionButOnlyTheDependentEntriesOfABatch() throws IOException {
    importer.records.put("Patient/1", EXISTING);
    String[] entries = {
      formatObservation("2", "Patient/1"),
      formatObservation("3", "urn:uuid:a"),
      formatObservation("4", "Patient/9"),
      addFullUrl("urn:uuid:a", formatEntry("POST", "Patient", NEW))
    };

    assertThat(importBundle("transaction", entries)).isEqualTo(4);
    assertOnlyExistingRemains();
    assertThat(importer.getMessages()).containsOnlyOnce("transaction is not applied");

    assertThat(importBundle("batch", entries)).isEqualTo(3);
    assertThat(importer.records).containsOnlyKeys("Patient/1", "Observation/4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void secondPersonWithTheSameIdGetsNothingIntoTheChartOfTheFirst(boolean usesUuid)
      throws IOException {
    String id = usesUuid ? PATIENT_UUID : "1";
    for (String family : List.of("First", "Second")) {
      writeLines(
          directory.resolve(family + ".json"),
          formatBundle(
              "transaction",
              formatObservation(family, "Patient/" + id),
              formatEntry("POST", "Patient", formatPatient(id, family))));
    }

    assertThat(importer.importFiles(directory)).isEqualTo(2);

    assertThat(importer.records).containsOnlyKeys("Patient/" + id, "Observation/First");
  }

  @Test
  void credentialWithoutTheReadRightCreatesOnlyWhatCannotJoinAnotherChart() throws IOException {
    importer.records.put("Patient/1", EXISTING);
    importer.hasReadRight = false;
    String create = formatEntry("POST", "Patient", NEW);

    assertThat(importBundle("batch", create)).isOne();
    assertThat(importer.getMessages()).contains("read right");
    assertThat(importBundle("batch", create, formatObservation("2", "Patient/1"))).isEqualTo(2);
    assertOnlyExistingRemains();
    assertThat(
            importBundle(
                "transaction",
                formatObservation("2", "Patient/1"),
                formatObservation("3", "Patient/1")))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"identifier=urn:mrn|7", "identifier=urn%3Amrn%7C7", "identifier=7"})
  void searchMatchesOnlyARecordWithItsIdentifier(String query) throws IOException {
    String resource = formatIdentified("1", "7", "New");
    String update = formatEntry("PUT", "Patient?" + query, resource);
    String create = addCondition("ifNoneExist", query, formatEntry("POST", "Patient", resource));
    for (String other : List.of(EXISTING, formatIdentified("1", "8", "Other"), "not JSON")) {
      importer.records.put("Patient/1", other);
      assertThat(importBundle("batch", update) + importBundle("batch", create)).isEqualTo(2);
      assertThat(importer.getMessages()).contains("lacks the identifier");
      assertThat(importer.records).isEqualTo(Map.of("Patient/1", other));
    }

    String same = formatIdentified("1", "7", "Old");
    importer.records.put("Patient/1", same);
    assertThat(importBundle("batch", create)).isZero();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", same));
    assertThat(importBundle("batch", update)).isZero();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", resource));
  }

  @Test
  void conditionalUpdateKeepsARecordThatChangesAfterItsRead() throws IOException {
    importer.records.put("Patient/1", formatIdentified("1", "7", "Old"));
    importer.customizer =
        created ->
            created.setReader(
                id ->
                    importer
                        .readRecord(id)
                        .whenComplete((_, _) -> importer.records.put(id, EXISTING)));

    assertThat(
            importBundle(
                "batch",
                formatEntry("PUT", "Patient?identifier=7", formatIdentified("1", "7", "New"))))
        .isOne();

    assertOnlyExistingRemains();
  }

  @Test
  void oneIdentifierUnderTwoIdsIsNotStoredTwice() throws IOException {
    assertThat(
            importBundle(
                "batch",
                formatEntry("PUT", "Patient?identifier=7", formatIdentified("1", "7", "A")),
                formatEntry("PUT", "Patient?identifier=7", formatIdentified("2", "7", "B"))))
        .isOne();

    assertThat(importer.records).containsOnlyKeys("Patient/1");
  }

  @ParameterizedTest
  @CsvSource({
    "'', https://vault.example:7000/fhir/south/, false",
    "'', https://vault.example:7000/fhir/, true",
    "'', https://south.example/fhir/, false",
    "'', /fhir/south/, false",
    "'', south/, false",
    "'', /, true",
    "north/, https://vault.example:7000/fhir/south/, false",
    "north/, https://vault.example:7000/fhir/, false",
    "north/, https://vault.example:7000/fhir/north/, true"
  })
  void urlChangesOnlyARecordBelowItsOwnBase(String prefix, String base, boolean isApplied)
      throws IOException {
    importer.idPrefix = prefix;
    for (String entry :
        List.of(formatDeletion(base + "Patient/1"), formatEntry("PUT", base + "Patient/1", NEW))) {
      importer.records.put(prefix + "Patient/1", EXISTING);

      assertThat(importBundle("batch", entry)).isEqualTo(isApplied ? 0 : 1);

      assertThat(importer.records.containsValue(EXISTING)).isEqualTo(!isApplied);
    }
  }

  @Test
  void createBelowAnotherHospitalsBaseIsRejected() throws IOException {
    String url = RecordingImporter.GATEWAY_URL + "/fhir/south/Patient";

    assertThat(importBundle("batch", formatEntry("POST", url, NEW))).isOne();

    assertThat(importer.records).isEmpty();
  }

  @Test
  void transactionWithOverlappingOrBadEntriesChangesNothingInEitherOrder() throws IOException {
    importer.records.put("Patient/1", EXISTING);
    String update = formatEntry("PUT", "Patient/1", NEW);
    String staleUpdate =
        formatEntry("PUT", "Patient/2", formatPatient("2", "A"))
            .replace("}}", formatJson(",'ifMatch':'W/\\'0123456789abcdef\\''}}"));
    for (String other :
        List.of(
            formatDeletion("Patient/1"),
            formatDeletion("Patient?_id=1"),
            formatEntry("PUT", "Patient/1", formatPatient("1", "Other")),
            formatEntry("PUT", "Patient?_id=1", formatPatient("1", "Other")),
            formatEntry("POST", "Patient", EXISTING),
            staleUpdate)) {
      assertThat(importBundle("transaction", update, other)).isEqualTo(2);
      assertThat(importBundle("transaction", other, update)).isEqualTo(2);
      assertOnlyExistingRemains();
    }

    assertThat(importBundle("transaction", update, update)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"batch", "collection"})
  void twoResourcesWithOneIdInABundleAreNotMerged(String type) throws IOException {
    String template =
        type.equals("batch") ? formatEntry("POST", "Patient", "%s") : "{'resource':%s}";

    assertThat(
            importBundle(
                type,
                addFullUrl("urn:uuid:a", formatJson(template, EXISTING)),
                addFullUrl("urn:uuid:b", formatJson(template, NEW)),
                formatObservation("2", "Patient/1")))
        .isEqualTo(2);

    assertOnlyExistingRemains();
  }

  @Test
  void batchDoesNotReplaceOrDeleteWhatItCreates() throws IOException {
    String create = formatEntry("POST", "Patient", EXISTING);

    assertThat(importBundle("batch", create, formatEntry("PUT", "Patient/1", NEW))).isOne();
    assertThat(importBundle("batch", create, formatDeletion("Patient/1"))).isOne();

    assertOnlyExistingRemains();
  }

  @Test
  void laterFileDoesNotReplaceOrDeleteWhatABundleCreates() throws IOException {
    Path create =
        writeLines(
            directory.resolve("1.json"),
            formatBundle("transaction", formatEntry("POST", "Patient", EXISTING)));
    String update = formatEntry("PUT", "Patient/1", NEW);
    for (String text :
        List.of(
            NEW,
            formatBundle("transaction", formatDeletion("Patient/1")),
            formatBundle("batch", formatObservation("2", "Patient/1"), update))) {
      writeLines(directory.resolve("2.json"), text);

      assertThat(importer.importFiles(directory)).as(text).isPositive();

      assertOnlyExistingRemains();
      assertThat(importer.getMessages()).contains("an earlier Bundle entry creates");
    }
    Path copy = writeLines(directory.resolve("2.json"), EXISTING.replace(",", ", "));
    assertThat(importer.importFiles(create, copy)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "POST, Patient, 1, 7, true",
    "POST, Patient, 1, 8, false",
    "POST, Patient, 00000000-0000-0001-0000-000000000001, 8, true",
    "PUT, Patient?identifier=7, 1, 7, true",
    "PUT, Patient?identifier=7, 1, 8, false"
  })
  void laterFileUpdatesACreatedResourceWithTheSameIdentifierOrUuid(
      String method, String url, String id, String laterIdentifier, boolean isApplied)
      throws IOException {
    String created = formatIdentified(id, "7", "Created");
    String later = formatIdentified(id, laterIdentifier, "Later");
    writeLines(
        directory.resolve("1.json"), formatBundle("batch", formatEntry(method, url, created)));
    writeLines(directory.resolve("2.ndjson"), later);

    assertThat(importer.importFiles(directory)).isEqualTo(isApplied ? 0 : 1);

    assertThat(importer.records.values()).containsExactly(isApplied ? later : created);
  }

  @Test
  void resumedImportDoesNotApplyTheRestOfARejectedTransaction() throws IOException {
    importer.records.put("Patient/1", EXISTING);
    String transaction =
        formatBundle(
            "transaction",
            formatEntry("POST", "Patient", NEW),
            formatObservation("2", "Patient/1"));
    Path file = writeLines(directory.resolve("a.json"), transaction);
    Path checkpoint = directory.resolve("checkpoint");
    importer.checkpoint = checkpoint;
    Json.writeFileDurably(
        checkpoint,
        ResumePosition.load(
                checkpoint,
                List.of(new InputFile(file, false, null)),
                TokenFingerprint.computeFingerprint("token"),
                "")
            .withFinishedLine(0, 2, true));

    assertThat(importer.importFiles(file)).isEqualTo(2);

    assertOnlyExistingRemains();
  }

  @Test
  void failedReadStopsTheImportBeforeTheTransaction() {
    importer.customizer =
        created ->
            created.setReader(_ -> CompletableFuture.failedFuture(new IOException("outage")));

    assertThatThrownBy(
            () ->
                importBundle(
                    "transaction",
                    formatEntry("POST", "Patient", NEW),
                    formatObservation("2", "Patient/1")))
        .isInstanceOf(IncompleteRunException.class);

    assertThat(importer.records).isEmpty();
  }

  @Test
  void deletionOfANameThatFhirForbidsNeedsARecord() throws IOException {
    importer.records.put("Patient/mrn_1", EXISTING);

    assertThat(
            importBundle(
                "batch",
                formatDeletion("Patients/1"),
                formatDeletion("Patient/1 "),
                formatDeletion("patient/1"),
                formatDeletion("Patient/absent"),
                formatDeletion("Patient/mrn_1")))
        .isEqualTo(3);

    assertThat(importer.records).isEmpty();
  }

  private static String formatSyntheaEntry(String type, String uuid, String members) {
    return addFullUrl("urn:uuid:" + uuid, formatCreate(type, uuid, members));
  }

  /** Each patient's Bundle repeats the organization, and the list of hospitals extends it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void syntheaLayoutIsImportedWithOneReadForEachPatient(boolean hasReadRight) throws IOException {
    importer.hasReadRight = hasReadRight;
    String organizationUuid = new UUID(2, 0).toString();
    String identifier = "'identifier':[{'system':'urn:synthea','value':'h'}]";
    for (int index = 0; index < 3; index++) {
      String uuid = new UUID(3, index).toString();
      writeLines(
          directory.resolve("Patient" + index + ".json"),
          formatBundle(
              "transaction",
              formatSyntheaEntry("Patient", uuid, "'active':true"),
              formatSyntheaEntry("Organization", organizationUuid, identifier),
              formatSyntheaEntry(
                  "Encounter", uuid, "'subject':{'reference':'urn:uuid:" + uuid + "'}")));
    }
    String extended =
        formatSyntheaEntry("Organization", organizationUuid, identifier + ",'extension':[]");
    writeLines(
        directory.resolve("hospitalInformation.json"),
        formatBundle(
            "batch",
            extended,
            addCondition("ifNoneExist", "identifier=urn:synthea|h", extended)
                .replace(organizationUuid, new UUID(2, 1).toString())));

    assertThat(importer.importFiles(directory)).as(importer.getMessages()).isZero();

    assertThat(importer.records).hasSize(8);
    assertThat(importer.readIds).hasSize(3);
    var firstResult = new HashMap<>(importer.records);
    importer.hasReadRight = true;
    assertThat(importer.importFiles(directory)).as(importer.getMessages()).isZero();
    assertThat(importer.records).isEqualTo(firstResult);
  }

  @Test
  void longChainOfRejectedCreatesOfOneIdEnds() throws IOException {
    importer.records.put("Patient/1", EXISTING);
    String line = formatBundle("batch", formatEntry("POST", "Patient", NEW)).replace("\n", "");
    String[] lines = IntStream.range(0, 5000).mapToObj(_ -> line).toArray(String[]::new);

    assertThat(importer.importFiles(writeLines(directory.resolve("a.ndjson"), lines)))
        .isEqualTo(5000);
  }

  @Test
  void newIdsGiveEachCreateARecordOfItsOwnAndRepeatNothing() throws IOException {
    importer.records.put("Patient/1", EXISTING);
    importer.assignsIds = true;
    for (String family : List.of("First", "Second", "Third")) {
      writeLines(
          directory.resolve(family + ".json"),
          formatBundle(
              "transaction",
              formatObservation("2", "Patient/1"),
              formatObservation("2", "urn:uuid:a").replace(formatJson("'id':'2',"), ""),
              addFullUrl(
                  "urn:uuid:a", formatEntry("POST", "Patient", formatPatient("1", family)))));
    }

    assertThat(importer.importFiles(directory)).as(importer.getMessages()).isZero();

    assertThat(importer.records).hasSize(10).containsEntry("Patient/1", EXISTING);
    String patientId = importer.newIds.get(2).id();
    assertThat(importer.records.get(patientId))
        .isEqualTo(formatPatient(patientId.substring("Patient/".length()), "First"));
    for (Importer.NewId observation : importer.newIds.subList(0, 2)) {
      assertThat(importer.records.get(observation.id()))
          .contains(
              formatJson("'reference':'%s'", patientId),
              formatJson("'id':'%s'", observation.id().substring("Observation/".length())));
    }
    importer.records.put(patientId, "edited");
    var editedRecords = new HashMap<>(importer.records);
    assertThat(importer.importFiles(directory)).isZero();
    assertThat(importer.records).isEqualTo(editedRecords);
  }

  @Test
  void newIdsLetTheSearchesOfSeparateImportsFindOneRecord() throws IOException {
    importer.assignsIds = true;

    for (String id : List.of("1", "2")) {
      String update =
          formatEntry(
              "PUT", "Patient?identifier=urn:mrn|7", formatIdentified(id, "7", "Name" + id));
      assertThat(importBundle("transaction", update)).isZero();
    }

    assertThat(importer.records.values()).singleElement().asString().contains("Name2");
  }

  @Test
  void newIdsRejectAReferenceToTwoEntries() throws IOException {
    importer.assignsIds = true;

    assertThat(
            importBundle(
                "transaction",
                formatEntry("POST", "Patient", EXISTING),
                formatEntry("POST", "Patient", NEW),
                formatObservation("2", "Patient/1")))
        .isEqualTo(3);

    assertThat(importer.records).isEmpty();
  }
}
