package com.vadelma.vault.cli.transfer;

import static com.vadelma.vault.cli.transfer.FhirSamples.formatBundle;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatDeletionLine;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatEntry;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatJson;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatPatient;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatResource;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An older version never replaces a newer one of the same import without a message. */
class ImportOrderTest {
  private static final String OLD = formatPatient("1", "Old");
  private static final String NEW = formatPatient("1", "New");
  private static final String DELETION = formatDeletionLine("Patient/1");

  @TempDir Path directory;
  private final RecordingImporter importer = new RecordingImporter();

  private Path writeLines(String name, String... lines) throws IOException {
    return FhirSamples.writeLines(directory.resolve(name), lines);
  }

  private static String formatVersion(String meta) {
    return formatResource("Patient", "1", "'meta':{" + meta + "}");
  }

  private void assertResult(int expectedRejectionCount, String expectedBody, Path... inputs)
      throws IOException {
    assertThat(importer.importFiles(inputs))
        .as(importer.getMessages())
        .isEqualTo(expectedRejectionCount);
    assertThat(importer.records.getOrDefault("Patient/1", "")).isEqualTo(expectedBody);
  }

  @ParameterizedTest
  @CsvSource({
    "export-9/a.ndjson, export-10/a.ndjson",
    "9/z.ndjson, 010/a.ndjson",
    "Patient.2.ndjson, Patient.10.ndjson",
    "2026-9-30/a.ndjson, 2026-10-1/a.ndjson",
    "001.initial/a.ndjson, 002.2027-01-05/a.ndjson",
    "20261201T0800/a.ndjson, 20261202T0700/a.ndjson",
    "Patient.ndjson, Patient_2.ndjson",
    "Patient-v9.ndjson, Patient-v10.ndjson",
    "a.ndjson, b.ndjson"
  })
  void numbersInNamesSortByValue(String olderName, String newerName) throws IOException {
    writeLines(olderName, OLD);
    writeLines(newerName, NEW);

    assertResult(0, NEW, directory);
  }

  @ParameterizedTest
  @CsvSource({
    "delta/a.ndjson, full/a.ndjson",
    "01-05-2027/a.ndjson, 12-01-2026/a.ndjson",
    "Patient-05.01.2027.ndjson, Patient-31.12.2026.ndjson",
    "3f2a/a.ndjson, 7b10/a.ndjson",
    "delta.ndjson, full.ndjson",
    "Patient (1).ndjson, Patient.ndjson",
    "Patient-update.ndjson, Patient.ndjson",
    "patients_feb2027.ndjson, patients_jan2027.ndjson",
    "002/a.ndjson, Patient.ndjson"
  })
  void differingVersionsInFilesOfUnknownOrderAreReported(String firstName, String secondName)
      throws IOException {
    writeLines("e.ndjson", formatPatient("2", "Unrelated"));
    writeLines(firstName, NEW);
    writeLines(secondName, NEW);
    assertResult(0, NEW, directory);

    writeLines(secondName, OLD);
    assertResult(1, NEW, directory);
    assertThat(importer.getMessages()).contains("nothing shows which file is newer");
    assertResult(0, NEW, directory.resolve(secondName), directory.resolve(firstName));
  }

  @Test
  void argumentsThatAShellSortedAsTextAreReported() throws IOException {
    assertResult(
        1, NEW, writeLines("export-10/a.ndjson", NEW), writeLines("export-9/a.ndjson", OLD));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "'lastUpdated':'2027-01-05T09:00:00+02:00', 'lastUpdated':'2027-01-05T08:00:00.5Z'",
        "'versionId':'9', 'versionId':'10'"
      })
  void metaOutranksTheOrder(String olderMeta, String newerMeta) throws IOException {
    String older = formatVersion(olderMeta);
    String newer = formatVersion(newerMeta);
    Path newerFile = writeLines("1/a.ndjson", newer);
    Path olderFile = writeLines("2/a.ndjson", older);

    assertResult(0, newer, directory);
    assertThat(importer.getMessages()).contains("older versions skipped: 1");
    assertResult(1, newer, newerFile, olderFile);
    assertResult(1, newer, writeLines("history.ndjson", newer, older));
    assertResult(0, older, olderFile);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest.json", "log.ndjson"})
  void timeOfABulkExportOutranksTheOrder(String metadataName) throws IOException {
    String template =
        metadataName.equals("log.ndjson")
            ? "{'exportId':'e','eventId':'status_complete','eventDetail':{'transactionTime':'%s'}}"
            : "{'transactionTime':'%s','output':[]}";
    writeLines("delta/" + metadataName, formatJson(template, "2027-01-05T00:00:00Z"));
    writeLines("full/" + metadataName, formatJson(template, "2026-12-01T00:00:00Z"));
    writeLines("full/Patient.ndjson", OLD);

    writeLines("delta/Patient.ndjson", NEW);
    assertResult(0, NEW, directory);

    writeLines("delta/deleted/Bundle.ndjson", DELETION);
    assertResult(0, "", directory);
  }

  @Test
  void laterBackupOfTheVaultWins() throws Exception {
    for (var backup : Map.of("friday", NEW, "monday", OLD).entrySet()) {
      String response =
          Json.toText(Map.of("id", "Patient/1", "body_base64", backup.getValue().getBytes(UTF_8)))
              + formatJson("\n{'end':true,'count':1}\n");
      var exporter =
          new Exporter(
              _ -> new ByteArrayInputStream(response.getBytes(UTF_8)),
              1,
              1,
              false,
              importer.messages);
      exporter.setStartTime(Instant.ofEpochSecond(backup.getValue().equals(NEW) ? 2 : 1));
      exporter.exportToDirectory(directory.resolve(backup.getKey()), false, "token");
    }

    assertResult(0, NEW, directory);
  }

  @Test
  void linkDoesNotReviveADeletedRecord() throws IOException {
    Path data = writeLines("001/Patient.ndjson", OLD);
    writeLines("002/deleted/Bundle.ndjson", DELETION);
    Path link = Files.createSymbolicLink(directory.resolve("Patient.ndjson"), data);
    Files.createSymbolicLink(directory.resolve("first"), Path.of("001"));

    assertResult(0, "", directory);
    assertResult(0, "", directory.resolve("001"), directory.resolve("002"), link);
    assertResult(0, OLD, link);
  }

  @ParameterizedTest
  @CsvSource({
    "Patient.ndjson, 002/deleted/Bundle.ndjson, 1",
    "Patient.ndjson, Bundle.ndjson, 1",
    "patient.ndjson, deleted/Bundle.ndjson, 0",
    "output/Patient.ndjson, deleted/Bundle.ndjson, 0"
  })
  void fileThatIsNotKnownToBeNewerDoesNotReviveADeletedRecord(
      String dataName, String deletionName, int expectedRejectionCount) throws IOException {
    writeLines(dataName, OLD);
    writeLines(deletionName, DELETION);

    assertResult(expectedRejectionCount, "", directory);
  }

  @Test
  void laterExportRecreatesADeletedRecordUnlessItsVersionIsOlder() throws IOException {
    String second = formatVersion("'versionId':'2'");
    writeLines("1/Patient.ndjson", second);
    writeLines("2/deleted/Bundle.ndjson", DELETION);

    writeLines("3/Patient.ndjson", second);
    assertResult(0, second, directory);

    writeLines("3/Patient.ndjson", formatVersion("'versionId':'1'"));
    assertResult(0, "", directory);
  }

  @Test
  void olderConditionalUpdateIsReported() throws IOException {
    String members = "'identifier':[{'value':'7'}],'meta':{'versionId':'%d'}";
    String newer = formatResource("Patient", "1", members.formatted(2));
    String older = formatResource("Patient", "1", members.formatted(1));
    writeLines("1.json", formatBundle("batch", formatEntry("PUT", "Patient?identifier=7", newer)));
    writeLines("2.json", formatBundle("batch", formatEntry("PUT", "Patient?identifier=7", older)));

    assertResult(1, newer, directory);
    assertThat(importer.getMessages()).contains("has a newer version");
    assertResult(0, newer, directory.resolve("1.json"), directory.resolve("1.json"));
  }

  @Test
  void createOrSubsetThatIsNotKnownToBeNewerDoesNotReviveADeletedRecord() throws IOException {
    writeLines("delta/deleted/Bundle.ndjson", DELETION);
    for (String text :
        List.of(
            formatBundle("batch", formatEntry("POST", "Patient", OLD)),
            formatVersion("'tag':[{'code':'SUBSETTED'}]"))) {
      writeLines("full/a.json", text);

      assertResult(1, "", directory);
    }
  }

  @Test
  void resumedImportKnowsTheVersionsBeforeItsCheckpoint() throws IOException {
    String newer = formatVersion("'versionId':'2'");
    writeLines("1/a.ndjson", newer);
    writeLines("1/manifest.json", formatManifest("output", "'url':'a.ndjson','count':1"));
    writeLines(
        "2/a.ndjson",
        formatPatient("2", "A"),
        formatPatient("3", "A"),
        formatVersion("'versionId':'1'"));
    importer.checkpoint = directory.resolve("checkpoint");
    importer.failingId = "Patient/3";
    assertThatThrownBy(() -> importer.importFiles(directory)).hasRootCauseMessage("outage");

    importer.failingId = "";
    assertResult(0, newer, directory);
    assertThat(importer.getMessages()).contains("resuming", "imported 1 record");
  }

  @Test
  void fullVersionTableIsReported() throws IOException {
    importer.customizer = created -> created.setMaxVersionCount(1);
    String version = formatVersion("'versionId':'7'");

    assertResult(1, version, writeLines("a.ndjson", version, version.replace("1", "2")));

    assertThat(importer.records).hasSize(2);
    assertThat(importer.getMessages()).contains("larger heap");
  }

  private static String formatManifest(String section, String... items) {
    return formatJson(
        "{'request':'r','transactionTime':'2027-01-05T00:00:00Z',%s'%s':[{%s}]}",
        section.equals("output") ? "" : "'output':[],", section, String.join("},{", items));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      delimiter = '|',
      textBlock =
          """
          output  | 'type':'Patient','url':'https://a/1.Patient.ndjson?sig=1','count':2 |
          output  | 'type':'Patient','url':'https://a/1.Patient.ndjson','count':3       | has 2 of 3 resources
          output  | 'type':'Patient','url':'https://a/Binary/7','count':2               |
          output  | 'type':'Patient','url':'https://a/Binary/7','count':'3'             | 2 of 3 resources of the type Patient
          output  | 'type':'Patient','url':'https://a/Binary/7'                         |
          output  | 'type':'Patient','url':'a'},{'type':'Patient','url':'b'             | 1 of 2 files of the type Patient
          output  | 'url':'a','count':3,'extension':{'resourceType':'Patient'}          | 2 of 3 resources of any type
          output  | 'type':'Observation','url':'Observation.ndjson'                     | 0 of 1 files
          output  | 'type':'Observation','url':'Observation.ndjson','count':0           |
          output  | 'url':'a','count':3.0                                               | 2 of 3 resources of any type
          deleted | 'type':'Bundle','url':'1.Bundle.ndjson'                             | 0 of 1 files of the type Bundle
          error   | 'type':'OperationOutcome','url':'e.ndjson'                          | a file of errors
          link    | 'relation':'next','url':'2'                                         | a next page
          """)
  void bulkExportIsComparedWithItsManifest(String section, String item, String expectedGap)
      throws IOException {
    writeLines("1.Patient.ndjson", NEW, formatPatient("2", "A"));
    writeLines("status.json", formatManifest(section, item));

    assertResult(expectedGap == null ? 0 : 1, NEW, directory);

    if (expectedGap != null) {
      assertThat(importer.getMessages())
          .contains("status.json: the bulk export is incomplete", expectedGap);
    }
  }

  @Test
  void fileOfAnotherExportDoesNotCompleteOne() throws IOException {
    for (String name : List.of("1", "2")) {
      writeLines(name + "/manifest.json", formatManifest("output", "'type':'Patient','url':'a'"));
    }
    writeLines("1/Patient.ndjson", NEW);

    assertResult(1, NEW, directory);
  }

  @Test
  void downloadThatALogDoesNotFinishIsReported() throws IOException {
    String event = "{'exportId':'e','eventId':'%s','eventDetail':{'fileUrl':'u',%s}}";
    String request =
        formatJson(event, "download_request", "'itemType':'output','resourceType':'Patient'");
    writeLines("Patient.001.ndjson", NEW);

    writeLines("log.ndjson", request);
    assertResult(1, NEW, directory);
    writeLines("log.ndjson", request, formatJson(event, "download_complete", "'resourceCount':2"));
    assertResult(1, NEW, directory);
    writeLines("log.ndjson", request, formatJson(event, "download_complete", "'resourceCount':1"));
    assertResult(0, NEW, directory);
  }

  @ParameterizedTest
  @CsvSource({"information, 0", "error, 1"})
  void errorFileOfABulkExportHoldsNoRecords(String severity, int expectedRejectionCount)
      throws IOException {
    writeLines("Patient.ndjson", NEW);
    writeLines("manifest.json", formatManifest("error", "'url':'problems.ndjson'"));
    writeLines(
        "problems.ndjson",
        formatResource("OperationOutcome", "1", "'issue':[{'severity':'" + severity + "'}]"));

    assertResult(expectedRejectionCount, NEW, directory);

    assertThat(importer.records).containsOnlyKeys("Patient/1");
  }
}
