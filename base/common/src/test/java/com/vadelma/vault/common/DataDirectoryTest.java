package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path directory;

  @Test
  void onlyTheFirstOpenFindsItEmpty() throws IOException {
    Files.createDirectory(directory.resolve("lost+found"));
    try (var first = DataDirectory.open(directory, "cluster", "g0")) {
      assertThat(first.wasEmpty()).isTrue();
    }
    try (var second = DataDirectory.open(directory, "cluster", "g0")) {
      assertThat(second.wasEmpty()).isFalse();
    }
  }

  @Test
  void directoryOfAnotherNodeOrClusterIsRefused() throws IOException {
    DataDirectory.open(directory, "cluster", "g0").close();
    assertRefused("cluster", "g1", "belongs to node g0 of cluster cluster");
    assertRefused("other", "g0", "not to node g0 of cluster other");
  }

  @Test
  void directoryInUseIsRefused() throws IOException {
    try (var _ = DataDirectory.open(directory, "cluster", "g0")) {
      assertRefused("cluster", "g0", "is in use");
    }
  }

  @Test
  void directoryWithForeignFilesIsRefused() throws IOException {
    Files.writeString(directory.resolve("notes.txt"), "text");
    assertRefused("cluster", "g0", "holds files but no identity.json");
  }

  @Test
  void directoryOfTheFirstReleaseGetsAFormatVersionWhichThatReleaseRefuses() throws IOException {
    Path identityFile = directory.resolve("identity.json");
    Json.writeFileDurably(
        identityFile, Map.of("format_version", 1, "cluster_id", "cluster", "node_name", "g0"));
    DataDirectory.open(directory, "cluster", "g0").close();
    // With any further key, 0.1.0 would report an unknown key instead of the format version.
    assertThat(Json.readFile(identityFile, Object.class))
        .isEqualTo(Map.of("format_version", 2, "cluster_id", "cluster", "node_name", "g0"));
    assertThat(directory.resolve(Release.FILE_NAME)).hasContent(Release.VERSION);
  }

  @Test
  void directoryOfALaterReleaseIsRefusedAndUnchanged() throws IOException {
    Path versionFile = Files.writeString(directory.resolve(Release.FILE_NAME), "0.100.0\n");
    Path identityFile = Files.writeString(directory.resolve("identity.json"), "a later format");
    assertRefused(
        "cluster", "g0", "written by release 0.100.0, but this is release " + Release.VERSION);
    assertThat(versionFile).hasContent("0.100.0");
    assertThat(identityFile).hasContent("a later format");
  }

  @Test
  void damagedVersionFileIsRefused() throws IOException {
    DataDirectory.open(directory, "cluster", "g0").close();
    Files.writeString(directory.resolve(Release.FILE_NAME), "0.");
    assertRefused("cluster", "g0", "VERSION is damaged");
  }

  private void assertRefused(String clusterId, String nodeName, String expectedMessage) {
    assertThatThrownBy(() -> DataDirectory.open(directory, clusterId, nodeName))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }
}
