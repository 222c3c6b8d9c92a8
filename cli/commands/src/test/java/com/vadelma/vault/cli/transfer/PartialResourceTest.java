package com.vadelma.vault.cli.transfer;

import static com.vadelma.vault.cli.transfer.FhirSamples.formatBundle;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatEntry;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatJson;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatPatient;
import static com.vadelma.vault.cli.transfer.FhirSamples.formatResource;
import static com.vadelma.vault.cli.transfer.FhirSamples.writeLines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a whole, current resource replaces a record, and an export is stored as it was. */
class PartialResourceTest {
  private static final String EXISTING = formatPatient("1", "Existing");
  private static final String NEW = formatPatient("1", "New");
  private static final String SUBSETTED_META = "'meta':{'tag':[{'code':'SUBSETTED'}]}";
  private static final String SUBSET = formatResource("Patient", "1", SUBSETTED_META);
  private static final String MARKER =
      formatResource(
          "Patient",
          "1",
          "'meta':{'extension':[{'url':'http://azurehealthcareapis.com/data-extensions/deleted-state',"
              + "'valueString':'soft-deleted'}],'versionId':4}");

  @TempDir Path directory;
  private final RecordingImporter importer = new RecordingImporter();

  private long importText(String text) throws IOException {
    return importer.importFiles(writeLines(directory.resolve("input"), text));
  }

  private void assertRejected(String text, String expectedMessage) throws IOException {
    importer.records.put("Patient/1", EXISTING);

    assertThat(importText(text)).as(text).isOne();

    assertThat(importer.records).isEqualTo(Map.of("Patient/1", EXISTING));
    assertThat(importer.getMessages()).contains(expectedMessage);
  }

  private static List<String> listContainers(String resource) {
    return List.of(
        resource,
        "[\n" + resource + "]",
        formatBundle("searchset", formatJson("{'resource':%s}", resource)),
        formatBundle("transaction", formatEntry("PUT", "Patient/1", resource)));
  }

  @Test
  void subsettedResourceIsStoredOnlyWhereThereIsNoRecord() throws IOException {
    for (String text : listContainers(SUBSET)) {
      assertRejected(text, "SUBSETTED");

      importer.records.clear();
      assertThat(importText(text) + importText(text)).isZero();
      assertThat(importer.records).isEqualTo(Map.of("Patient/1", SUBSET));
    }
  }

  @Test
  void subsettedResourceReplacesNoRecordUnderATrueCondition() throws IOException {
    String etag = Json.toText(RecordingImporter.computeEtag(EXISTING));
    String entry = "{'resource':%s,'request':{'method':'PUT','url':'Patient/1','ifMatch':%s}}";

    assertRejected(formatBundle("batch", formatJson(entry, SUBSET, etag)), "SUBSETTED");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SUBSETTED_META,
        "'link':[{'relation':'self','url':'Patient?name=a&_elements=name'}]",
        "'link':[{'relation':'self','url':'Patient?_summary=true'}]"
      })
  void untaggedResourceOfAPartialSearchResultIsRejected(String members) throws IOException {
    String bundle = formatBundle("searchset", formatJson("{'resource':%s}", NEW));

    assertRejected(formatJson("{%s,", members) + bundle.substring(1), "may lack elements");
  }

  @Test
  void tagOfAContainedResourceDoesNotCount() throws IOException {
    String resource = formatResource("Patient", "1", "'contained':[" + SUBSET + "]");
    importer.records.put("Patient/1", EXISTING);

    assertThat(importText(resource)).isZero();

    assertThat(importer.records).isEqualTo(Map.of("Patient/1", resource));
  }

  @Test
  void deletionMarkerDeletesItsRecord() throws IOException {
    for (String text : listContainers(MARKER)) {
      importer.records.put("Patient/1", EXISTING);

      assertThat(importText(text)).isZero();

      assertThat(importer.records).isEmpty();
    }
  }

  @Test
  void ambiguousDeletionChangesNothing() throws IOException {
    assertRejected(formatJson("{'active':true,") + MARKER.substring(1), "marks it as deleted");
    assertRejected(
        formatBundle("batch", formatEntry("POST", "Patient", MARKER)), "marks it as deleted");

    assertThat(importer.importFiles(writeLines(directory.resolve("deleted/a.ndjson"), NEW)))
        .isOne();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", EXISTING));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'status':'412 Precondition Failed'", "'status':'304'", "'etag':'1'"})
  void resourceOfAFailedResponseIsRejected(String response) throws IOException {
    String entry = "{'resource':%s,'response':{%s}}";

    assertRejected(formatBundle("batch-response", formatJson(entry, NEW, response)), "status 2xx");

    assertThat(
            importText(formatBundle("batch-response", formatJson(entry, NEW, "'status':'200 OK'"))))
        .isZero();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", NEW));
  }

  @Test
  void outcomeOfASearchIsNoRecord() throws IOException {
    String outcome = formatResource("OperationOutcome", "1", "'issue':[{'severity':'warning'}]");
    String bundle =
        formatBundle(
            "searchset", formatJson("{'resource':%s,'search':{'mode':'outcome'}}", outcome));

    assertThat(importText(bundle)).isZero();
    assertRejected(bundle.replace("warning", "error"), "error of the source server");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Patient/mrn_1", "Patient/a/b", "Patient/..", "patient/1", "Patients/1"})
  void nameThatFhirRefusesIsStoredAndReported(String id) throws IOException {
    String[] parts = id.split("/", 2);

    assertThat(importText(EXISTING + "\n" + formatResource(parts[0], parts[1], "'active':true")))
        .isZero();

    assertThat(importer.records).containsOnlyKeys("Patient/1", id);
    assertThat(importer.getMessages())
        .contains("input:2: stored, but use /v1/records")
        .doesNotContain("input:1");
  }

  /** Returns the same records as a plain stream and as a directory. */
  private List<Path> exportRecords(Map<String, String> records) throws Exception {
    var response = new StringBuilder();
    records.forEach(
        (id, body) ->
            response
                .append(Json.toText(Map.of("id", id, "body_base64", body.getBytes(UTF_8))))
                .append('\n'));
    byte[] partition =
        (response + formatJson("{'end':true,'count':%d}\n", records.size())).getBytes(UTF_8);
    var exporter =
        new Exporter(_ -> new ByteArrayInputStream(partition), 1, 1, false, importer.messages);
    try (OutputStream output = Files.newOutputStream(directory.resolve("stream"))) {
      exporter.exportToStream(output);
    }
    exporter.exportToDirectory(directory.resolve("backup"), false, "token");
    return List.of(directory.resolve("stream"), directory.resolve("backup"));
  }

  @Test
  void storedMarkerAndSubsetSurviveExportAndImport() throws Exception {
    var records = Map.of("Patient/1", MARKER, "Patient/2", SUBSET.replace("1", "2"));

    for (Path export : exportRecords(records)) {
      importer.records.clear();
      assertThat(importer.importFiles(export)).isZero();
      assertThat(importer.records).isEqualTo(records);
    }
  }

  @Test
  void markerInAStreamOfRelease040IsARecord() throws IOException {
    assertThat(importText("\t \t  \t " + MARKER + "\r")).isZero();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", MARKER));

    importer.bundleMode = BundleMode.KEEP;
    assertThat(importText(MARKER)).isZero();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", MARKER));
  }

  /** Release 0.4.0 wrote a stored marker as a plain line, with the gzip header of the JDK. */
  @Test
  void gzipStreamOfRelease040IsRestoredExactlyButItsMarkerReplacesNoRecord() throws IOException {
    Path backup = directory.resolve("backup.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(backup))) {
      output.write((MARKER + "\n").getBytes(UTF_8));
    }

    assertThat(importer.importFiles(backup)).isZero();
    assertThat(importer.getMessages()).contains("stored a deletion marker");
    assertThat(importer.importFiles(backup)).isZero();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", MARKER));

    importer.records.put("Patient/1", EXISTING);
    assertThat(importer.importFiles(backup)).isOne();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", EXISTING));

    importer.bundleMode = BundleMode.KEEP;
    assertThat(importer.importFiles(backup)).isZero();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", MARKER));
  }

  @Test
  void markerWithTheGzipHeaderOfAnotherProgramDeletesItsRecord() throws IOException {
    Path file = directory.resolve("Patient.ndjson.gz");
    var parameters = new GzipParameters();
    parameters.setFileName("Patient.ndjson");
    try (var output = new GzipCompressorOutputStream(Files.newOutputStream(file), parameters)) {
      output.write(MARKER.getBytes(UTF_8));
    }
    importer.records.put("Patient/1", EXISTING);

    assertThat(importer.importFiles(file)).isZero();

    assertThat(importer.records).isEmpty();
  }

  @Test
  void keepingBundlesLetsNoSubsetOrMarkerReplaceARecord() throws IOException {
    importer.bundleMode = BundleMode.KEEP;

    assertRejected(SUBSET, "SUBSETTED");
    assertRejected(MARKER, "the deletion marker may be a record");
  }

  @Test
  void exportOfAHospitalGetsItsPrefixOnce() throws Exception {
    var records = Map.of("north/Patient/1", EXISTING, "north/scan 7", "bytes");
    importer.idPrefix = "north/";

    for (Path export : exportRecords(records)) {
      importer.records.clear();
      assertThat(importer.importFiles(export)).isZero();
      assertThat(importer.records).isEqualTo(records);
    }
  }

  @Test
  void prefixThatWouldMergeTwoRecordsOfAnExportIsReported() throws Exception {
    importer.idPrefix = "north/";

    for (Path export : exportRecords(Map.of("north/Patient/1", EXISTING, "Patient/1", NEW))) {
      assertThat(importer.importFiles(export)).isOne();
      assertThat(importer.getMessages()).contains("with and without --id-prefix");
    }
  }

  @Test
  void prefixWithoutASeparatorNeedsConfirmationAndIsReported() throws IOException {
    assertThatThrownBy(() -> ImportOptions.checkSeparator("north"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("use 'north/'");

    importer.idPrefix = "P";
    assertThat(importText(NEW)).isZero();
    assertThat(importer.records).containsOnlyKeys("PPatient/1");
    assertThat(importer.getMessages()).contains("use /v1/records for these ids");
  }
}
