package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.vadelma.vault.common.ConfigException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.zip.Zip64Mode;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportFormatsTest {
  private static final String PATIENT =
      formatJson("{'resourceType':'Patient','id':'1','dose':237}");

  @TempDir Path directory;
  private final RecordingImporter importer = new RecordingImporter();

  private static String formatJson(String template, Object... arguments) {
    return template.replace('\'', '"').formatted(arguments);
  }

  private static String formatBundle(String type, String... resources) {
    String entries =
        Stream.of(resources)
            .map(resource -> formatJson("{'resource':%s}", resource))
            .collect(Collectors.joining(","));
    return formatJson("{'resourceType':'Bundle','id':'b','type':'%s','entry':[%s]}", type, entries);
  }

  private long importText(String fileName, String text) throws IOException {
    importer.records.clear();
    return importer.importFiles(Files.writeString(directory.resolve(fileName), text));
  }

  @Test
  void eachResourceKeepsItsOwnBytesInEveryContainerAndLayout() throws IOException {
    var random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      String space = List.of("", " ", "\n  ", "\r\n\t").get(random.nextInt(4));
      var expected = new LinkedHashMap<String, String>();
      for (int id = random.nextInt(30); id >= 0; id--) {
        expected.put(
            "Basic/" + id,
            formatJson(
                    "{~'text':'%s\\'}]',~'value':1.500e0,~'id':'%d',~'resourceType':'Basic'~}",
                    "ä😀".repeat(random.nextInt(900)), id)
                .replace("~", space));
      }
      String text =
          switch (trial % 3) {
            case 0 -> String.join("\n", expected.values());
            case 1 -> "[~" + String.join(",~", expected.values()) + "~]";
            default ->
                formatJson(
                    "{~'entry':[~{'resource':%s}~],~'resourceType':'Bundle','type':'transaction'~}",
                    String.join(formatJson("},~{'resource':"), expected.values()));
          };

      assertThat(
              importText(
                  "input.json",
                  (random.nextBoolean() ? "\ufeff" : "\n") + text.replace("~", space)))
          .as("trial %d: %s", trial, importer.getMessages())
          .isZero();
      assertThat(importer.records).as("trial %d", trial).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a.json, transaction, Patient/1",
    "a.json, searchset, Patient/1",
    "a.json, collection, Patient/1",
    "a.ndjson, collection, Bundle/b",
    "a.json, document, Bundle/b"
  })
  void bundleIsExpandedUnlessItIsAResourceOfItsOwn(String fileName, String type, String expectedId)
      throws IOException {
    assertThat(importText(fileName, formatBundle(type, PATIENT))).isZero();

    assertThat(importer.records).containsOnlyKeys(expectedId);
    assertThat(importer.getMessages().contains("Bundles stored as one record: 1"))
        .isEqualTo(expectedId.equals("Bundle/b"));
  }

  @ParameterizedTest
  @CsvSource({
    "a.ndjson, transaction",
    "a.ndjson, searchset",
    "backup, collection",
    "a.json, batch"
  })
  void bundleLineThatMayBeAnExportedRecordNeedsAMode(String fileName, String type)
      throws IOException {
    String bundle = formatBundle(type, PATIENT);
    String lines = bundle + "\n" + bundle;
    assertThat(importText(fileName, lines)).isEqualTo(2);
    assertThat(importer.records).isEmpty();
    assertThat(importer.getMessages()).contains("--bundles keep");

    importer.bundleMode = BundleMode.KEEP;
    assertThat(importText(fileName, lines)).isZero();
    assertThat(importer.records).isEqualTo(Map.of("Bundle/b", bundle));

    importer.bundleMode = BundleMode.EXPAND;
    assertThat(importText(fileName, lines)).isZero();
    assertThat(importer.records).isEqualTo(Map.of("Patient/1", PATIENT));
  }

  private static String formatBatch(String request, String resource) {
    return formatJson(
        "{'resourceType':'Bundle','type':'batch','entry':[{'request':{%s},'resource':%s}]}",
        request.replace('\'', '"'), resource);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'method':'POST','url':'Patient/$validate'",
        "'method':'POST','url':'Patient/1/%24validate'",
        "'method':'POST','url':'Patient/_search'",
        "'method':'PUT','url':'Patient/2'",
        "'method':'PUT','url':'Patient?name=Aino'",
        "'method':'POST','url':'Patient','ifNoneExist':'name=Aino'",
        "'method':'PUT','url':'Patient/1','ifMatch':7",
        "'method':'DELETE','url':'Patient/1','ifNoneMatch':'*'"
      })
  void entryThatCannotBeHonouredChangesNothing(String request) throws IOException {
    importer.records.put("Patient/1", "current");

    assertThat(
            importer.importFiles(
                Files.writeString(directory.resolve("a.json"), formatBatch(request, PATIENT))))
        .isOne();

    assertThat(importer.records).isEqualTo(Map.of("Patient/1", "current"));
  }

  @Test
  void badFirstLinesDoNotChangeHowTheOthersAreRead() throws IOException {
    String validLines =
        formatBatch("", PATIENT.replace("1", "2")) + "\n" + formatBundle("collection", PATIENT);
    String oversizedLine = PATIENT.replace("237", '"' + "A".repeat(24 << 20) + '"');
    for (String badLines : List.of("{\"a\":", "{\n{\n{", "[1,", oversizedLine)) {
      assertThat(importText("a.ndjson", badLines + "\n" + validLines))
          .isEqualTo(badLines.lines().count());
      assertThat(importer.records).containsOnlyKeys("Patient/2", "Bundle/b");
    }
  }

  private static String formatIndentedContainer() {
    return formatJson(
        "{\n 'resourceType':'Basic',\n 'id':'1',\n 'contained':[\n  %s\n ]\n}", PATIENT);
  }

  @Test
  void indentedResourceBeforeASingleLineResourceIsStoredWhole() throws IOException {
    assertThat(importText("a.ndjson", formatIndentedContainer() + "\n" + PATIENT.replace("1", "2")))
        .isZero();

    assertThat(importer.records).containsOnlyKeys("Basic/1", "Patient/2");
  }

  @Test
  void nestedObjectOfARejectedResourceIsNotStored() throws IOException {
    assertThat(importText("a.ndjson", PATIENT.replace("1", "2") + "\n" + formatIndentedContainer()))
        .isPositive();

    assertThat(importer.records).containsOnlyKeys("Patient/2");
  }

  @Test
  void postToAnAbsoluteUrlIsStoredUnderItsUuid() throws IOException {
    String entry =
        "{'fullUrl':'urn:uuid:%s','resource':{'resourceType':'Basic'},"
            + "'request':{'method':'POST','url':'https://ehr.example/FHIR/Basic'}}";
    String bundle =
        "{'resourceType':'Bundle','type':'transaction','entry':[%s,%s]}"
            .formatted(entry.formatted("a"), entry.formatted("b"));

    assertThat(importText("a.json", bundle.replace('\'', '"'))).isZero();

    assertThat(importer.records).containsOnlyKeys("Basic/a", "Basic/b");
  }

  @Test
  void unindentedNestedObjectIsNotStored() throws IOException {
    String container = formatIndentedContainer().replace(" ", "");

    assertThat(importText("a.ndjson", PATIENT.replace("1", "2") + "\n" + container)).isPositive();

    assertThat(importer.records).containsOnlyKeys("Patient/2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'resourceType':'Basic','id':'1','contained':[",
        "{\n'contained':[\n{'resourceType':'Basic','id':'2'},",
        "{'resourceType':'Bundle','type':'document','entry':[{'resource':"
      })
  void nestedObjectThatEndsATruncatedResourceIsNotStored(String prefix) throws IOException {
    String text =
        String.join(
            "\n",
            PATIENT.replace("1", "2"),
            formatJson(prefix),
            PATIENT,
            PATIENT.replace("1", "3"));

    assertThat(importText("a.ndjson", text)).isEqualTo(prefix.lines().count() + 1);

    assertThat(importer.records).containsOnlyKeys("Patient/2", "Patient/3");
  }

  @Test
  void checkpointIsRefusedIfAZipMemberChangesAndKeepsItsSizeAndTime() throws IOException {
    Path archive = directory.resolve("archive.zip");
    Path checkpoint = directory.resolve("checkpoint.json");
    var failing =
        new Importer(
            _ -> CompletableFuture.failedFuture(new IOException("outage")),
            "token",
            1,
            importer.messages);
    for (String id : List.of("1", "2")) {
      try (var output = new ZipOutputStream(Files.newOutputStream(archive))) {
        var member = new ZipEntry("a.ndjson");
        member.setTime(1_000_000_000_000L);
        output.putNextEntry(member);
        output.write(PATIENT.replace("1", id).getBytes(UTF_8));
      }

      assertThatThrownBy(() -> failing.importFiles(List.of(archive), checkpoint))
          .hasMessageContaining(id.equals("1") ? "the import stopped" : "they have changed");
    }
  }

  @ParameterizedTest
  @CsvSource({"deleted, DELETE, 0", "deleted, PUT, 1", "output, DELETE, 1"})
  void bundleLineWithAnIdIsAppliedOnlyAsABulkExportsDeletions(
      String directoryName, String method, int expectedRejectionCount) throws IOException {
    String bundle =
        formatBatch("'method':'%s','url':'Patient/1'".formatted(method), PATIENT)
            .replace(formatJson("'batch'"), formatJson("'transaction','id':'b'"));
    Files.writeString(
        Files.createDirectory(directory.resolve(directoryName)).resolve("1.ndjson"), bundle);
    importer.records.put("Patient/1", "current");

    assertThat(importer.importFiles(directory)).isEqualTo(expectedRejectionCount);

    assertThat(importer.records)
        .isEqualTo(expectedRejectionCount == 0 ? Map.of() : Map.of("Patient/1", "current"));
  }

  @Test
  void carriageReturnsDoNotAdvanceTheLineNumberOfNdjson() throws IOException {
    assertThat(importText("a.ndjson", formatBatch("", "{}").replace("[", "[\r\r\r"))).isOne();

    assertThat(importer.getMessages()).contains("a.ndjson:1:");
  }

  @Test
  void zipWithARepeatedNameIsRefused() throws IOException {
    Path archive = writeZip(Map.of("a.ndjson", PATIENT, "b.ndjson", PATIENT));
    Files.writeString(
        archive, Files.readString(archive, ISO_8859_1).replace("b.ndjson", "a.ndjson"), ISO_8859_1);

    assertThatThrownBy(() -> importer.importFiles(archive))
        .hasMessageContaining("several members named a.ndjson");
  }

  @Test
  void concatenatedZipsAreRefused() throws IOException {
    byte[] first = Files.readAllBytes(writeZip(Map.of("a.ndjson", PATIENT)));
    byte[] second = Files.readAllBytes(writeZip(Map.of("b.ndjson", PATIENT)));
    Path archive = Files.write(directory.resolve("all.zip"), first);
    Files.write(archive, second, StandardOpenOption.APPEND);

    assertThatThrownBy(() -> importer.importFiles(archive))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(first.length + " bytes precede");
    assertThat(importer.records).isEmpty();
  }

  /** The last zip64 locator has an absolute offset, which then hits the first archive's record. */
  @Test
  void concatenatedZip64ArchivesOfOneSizeAreRefused() throws IOException {
    var content = new ByteArrayOutputStream();
    for (String name : List.of("a.ndjson", "b.ndjson")) {
      Path part = directory.resolve(name + ".zip");
      try (var output = new ZipArchiveOutputStream(part)) {
        output.setUseZip64(Zip64Mode.AlwaysWithCompatibility);
        output.putArchiveEntry(new ZipArchiveEntry(name));
        output.write(PATIENT.getBytes(UTF_8));
        output.closeArchiveEntry();
      }
      content.write(Files.readAllBytes(part));
      assertThat(importer.importFiles(part)).isZero();
    }
    Path archive = Files.write(directory.resolve("all.zip"), content.toByteArray());

    assertThat(catchThrowable(() -> importer.importFiles(archive)))
        .as("the import of two zip64 archives")
        .isInstanceOf(ConfigException.class);
  }

  @Test
  void unreadableFileInADirectoryIsAUsageError() throws IOException {
    Files.writeString(directory.resolve("a.ndjson"), PATIENT);
    Files.createSymbolicLink(directory.resolve("b.ndjson"), Path.of("missing"));

    assertThatThrownBy(() -> importer.importFiles(directory))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("b.ndjson does not exist or is not readable");
    assertThat(importer.records).isEmpty();
  }

  @Test
  void directoryThatCannotBeListedIsAUsageError() throws IOException {
    Files.createSymbolicLink(directory.resolve("latest"), Path.of("."));

    assertThatThrownBy(() -> importer.importFiles(directory))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("nothing is stored");
  }

  @Test
  void importResumesWithinABundleOnOneLine() throws IOException {
    Files.writeString(
        directory.resolve("a.json"), formatBundle("batch", PATIENT, PATIENT.replace("1", "2")));
    List<Path> files = List.of(directory);
    Path checkpoint = directory.resolve("checkpoint.json");
    var failing =
        new Importer(
            record ->
                record.id().endsWith("2")
                    ? CompletableFuture.failedFuture(new IOException("outage"))
                    : importer.writeRecord(record),
            "token",
            1,
            importer.messages);
    assertThatThrownBy(() -> failing.importFiles(files, checkpoint))
        .isInstanceOf(IncompleteRunException.class)
        .hasRootCauseMessage("outage");

    new Importer(importer::writeRecord, "token", 1, importer.messages)
        .importFiles(files, checkpoint);

    assertThat(importer.records).containsOnlyKeys("Patient/1", "Patient/2");
  }

  @Test
  void bulkExportIsImportedFromADirectoryOrZipWithItsDeletions() throws IOException {
    var members =
        Map.of(
            "bulk/1.Patient.ndjson",
            PATIENT,
            "bulk/._1.Patient.ndjson",
            "metadata of a file system",
            "bulk/README.txt",
            "text",
            "bulk/log.ndjson",
            formatJson("{'exportId':'e','eventId':'kickoff'}\n"),
            "bulk/manifest.json",
            formatJson("{\n'transactionTime':'2027-01-01',\n'output':[]}"),
            "bulk/deleted/1.Bundle.ndjson",
            formatJson(
                "{'resourceType':'Bundle','type':'transaction','entry':[{'request':{'method':'DELETE','url':'Patient/old'}}]}"));
    for (var member : members.entrySet()) {
      Files.createDirectories(directory.resolve(member.getKey()).getParent());
      Files.writeString(directory.resolve(member.getKey()), member.getValue());
    }
    importer.idPrefix = "north/";

    for (Path input : List.of(directory.resolve("bulk"), writeZip(members))) {
      importer.records.clear();
      importer.records.put("north/Patient/old", "");
      assertThat(importer.importFiles(input)).as(importer.getMessages()).isZero();
      assertThat(importer.records).isEqualTo(Map.of("north/Patient/1", PATIENT));
      assertThat(importer.getMessages()).contains("README.txt: skipped", "deletions among them: 1");
    }
  }

  @Test
  void changedZipMemberStoresNothing() throws IOException {
    Path archive = writeZip(Map.of("Patient.ndjson", PATIENT));
    Files.writeString(
        archive, Files.readString(archive, ISO_8859_1).replace(":237", ":267"), ISO_8859_1);

    assertThat(importer.importFiles(archive)).isOne();
    assertThat(importer.records).isEmpty();
  }

  private Path writeZip(Map<String, String> members) throws IOException {
    Path archive = directory.resolve("archive.zip");
    try (var output = new ZipOutputStream(Files.newOutputStream(archive))) {
      output.setLevel(0);
      for (var member : members.entrySet()) {
        output.putNextEntry(new ZipEntry(member.getKey()));
        output.write(member.getValue().getBytes(UTF_8));
      }
    }
    return archive;
  }

  @Test
  void otherFormatGetsOneMessageThatNamesIt() throws IOException {
    String lines = (PATIENT + "\n").repeat(50);
    var tar = new ByteArrayOutputStream();
    try (var output = new TarArchiveOutputStream(tar)) {
      var entry = new TarArchiveEntry("Patient.ndjson");
      entry.setSize(lines.length());
      output.putArchiveEntry(entry);
      output.write(lines.getBytes(UTF_8));
      output.closeArchiveEntry();
    }
    var contentsByMessage =
        Map.of(
            "UTF-16",
            lines.getBytes(UTF_16),
            "UTF-16 or",
            lines.getBytes(StandardCharsets.UTF_16LE),
            "a tar archive",
            tar.toByteArray(),
            "HL7 v2",
            "MSH|^~\\&|LAB\nPID|1\n".getBytes(UTF_8),
            "XML",
            "<Patient>\n</Patient>".getBytes(UTF_8),
            "not JSON",
            "id,name\n1,Aino\n".getBytes(UTF_8),
            "is not JSON from its first line on",
            ("// note\n" + lines.replace("{", "{\n")).getBytes(UTF_8),
            "of line 3",
            ("[\n" + PATIENT + ",\n{").getBytes(UTF_8),
            "1000 levels",
            PATIENT.replace("237", "[".repeat(1001) + "]".repeat(1001)).getBytes(UTF_8));

    for (var content : contentsByMessage.entrySet()) {
      assertThat(importer.importFiles(Files.write(directory.resolve("input"), content.getValue())))
          .as(content.getKey())
          .isOne();
      assertThat(importer.getMessages()).contains(content.getKey());
      assertThat(importer.records).isEmpty();
    }
  }

  @Test
  void damagedFirstLineDoesNotRejectTheOthersAndMessagesAreCapped() throws IOException {
    assertThat(
            importText("a.ndjson", PATIENT.substring(0, 20) + "\n" + PATIENT + "\n{}".repeat(999)))
        .isEqualTo(1000);

    assertThat(importer.records).containsOnlyKeys("Patient/1");
    assertThat(importer.getMessages().lines().filter(line -> line.contains("a.ndjson:")))
        .hasSize(Importer.DEFAULT_MAX_MESSAGE_COUNT);
  }
}
