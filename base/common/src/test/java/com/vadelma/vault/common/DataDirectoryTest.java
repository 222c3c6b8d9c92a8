package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private void assertRefused(String clusterId, String nodeName, String expectedMessage) {
    assertThatThrownBy(() -> DataDirectory.open(directory, clusterId, nodeName))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }
}
