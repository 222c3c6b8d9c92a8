package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportIntegrityTest {
  private static final int PARTITION_COUNT = 3;

  @TempDir Path directory;
  private final RecordingImporter importer = new RecordingImporter();
  private final Set<Integer> openedPartitions = ConcurrentHashMap.newKeySet();
  private int unreadablePartition = -1;
  private final Exporter exporter =
      new Exporter(this::openPartition, PARTITION_COUNT, 1, false, importer.messages);

  private InputStream openPartition(int partition) {
    openedPartitions.add(partition);
    byte[] body =
        "{\"resourceType\":\"Basic\",\"id\":\"%d\",\"dose\":237}"
            .formatted(partition)
            .getBytes(UTF_8);
    String end =
        partition == unreadablePartition
            ? "{\"end\":false,\"readable_count\":1,\"unreadable_id_hashes\":[\"0a\"]}"
            : "{\"end\":true,\"count\":1}";
    return new ByteArrayInputStream(
        (" " + Json.toText(Map.of("id", "Basic/" + partition, "body_base64", body)) + "\n " + end)
            .getBytes(UTF_8));
  }

  private void exportRecords(boolean resume) throws Exception {
    openedPartitions.clear();
    exporter.exportToDirectory(directory, resume, "token");
  }

  @Test
  void changedPartIsRejectedEvenThroughASymbolicLinkAndResumeReplacesIt(@TempDir Path links)
      throws Exception {
    exportRecords(false);
    Path part = directory.resolve("part-00001.ndjson");
    Files.writeString(part, Files.readString(part).replace("237", "267"));
    Path link = Files.createSymbolicLink(links.resolve("renamed.ndjson"), part);

    assertThat(importer.importFiles(link)).isOne();
    assertThat(importer.importFiles(directory)).isOne();
    assertThat(importer.getMessages())
        .contains("part-00001.ndjson: nothing from it is stored", "SHA-256");
    assertThat(importer.records).containsOnlyKeys("Basic/0", "Basic/2");

    exportRecords(true);
    assertThat(openedPartitions).containsOnly(1);
    assertThat(importer.importFiles(link)).isZero();
    Files.delete(directory.resolve("part-00002.ndjson"));
    assertThatThrownBy(() -> importer.importFiles(link)).hasMessageContaining("incomplete");
  }

  @Test
  void unreadableRecordIsReportedByExportAndImportUntilAResumeReadsIt() throws Exception {
    unreadablePartition = 0;
    exportRecords(false);

    assertThat(exporter.getUnreadableIdHashes()).containsOnly("0a");
    assertThat(ExportManifest.read(directory).complete()).isFalse();
    assertThat(importer.importFiles(directory)).isOne();
    assertThat(importer.getMessages()).contains("lacks 1 records");
    assertThat(importer.records).hasSize(PARTITION_COUNT);

    unreadablePartition = -1;
    exportRecords(true);
    assertThat(openedPartitions).containsOnly(0);
    assertThat(ExportManifest.read(directory).complete()).isTrue();
  }

  @Test
  void exportWithAManifestOfFormat1IsImported() throws IOException {
    Path part =
        Files.writeString(
            directory.resolve("part-00000.ndjson"),
            "{\"resourceType\":\"Bundle\",\"id\":\"1\",\"type\":\"batch\"}\n");
    Json.writeFileDurably(
        directory.resolve(ExportManifest.FILE_NAME),
        Map.of(
            "format_version",
            1,
            "complete",
            true,
            "token_fingerprint",
            "",
            "gzip",
            false,
            "partition_count",
            1,
            "file_bytes",
            List.of(Files.size(part))));

    assertThat(importer.importFiles(part)).isZero();
    assertThat(importer.records).containsOnlyKeys("Bundle/1");
  }

  @Test
  void encryptedExportNeedsItsKeyAndAChangedByteNeverChangesARecord() throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(2048);
    KeyPair keys = generator.generateKeyPair();
    exporter.setPublicKey(keys.getPublic());
    exportRecords(false);
    Path part = directory.resolve("part-00000.ndjson.cms");

    assertThat(Files.readString(part, ISO_8859_1)).doesNotContain("Basic");
    assertThatThrownBy(() -> importer.importFiles(directory)).hasMessageContaining("--private-key");
    importer.customizer =
        created ->
            created.setBackupKeys(
                new BackupKeys(generator.generateKeyPair().getPrivate(), null, true));
    assertThat(importer.importFiles(directory)).isEqualTo(PARTITION_COUNT);
    importer.customizer =
        created -> created.setBackupKeys(new BackupKeys(keys.getPrivate(), null, true));
    assertThat(importer.importFiles(directory)).isZero();
    assertThat(importer.records).hasSize(PARTITION_COUNT);

    // Without the manifest, only the authentication tag protects the file.
    Files.delete(directory.resolve(ExportManifest.FILE_NAME));
    Map<String, String> expected = Map.copyOf(importer.records);
    byte[] intact = Files.readAllBytes(part);
    for (int index = 0; index < intact.length; index++) {
      byte[] changed = intact.clone();
      changed[index] ^= 1;
      for (byte[] content : List.of(changed, Arrays.copyOf(intact, index))) {
        importer.records.clear();
        long rejectedCount = importer.importFiles(Files.write(part, content));
        assertThat(importer.records)
            .as("byte %d", index)
            .isEqualTo(rejectedCount == 0 ? Map.of("Basic/0", expected.get("Basic/0")) : Map.of());
      }
    }
  }
}
