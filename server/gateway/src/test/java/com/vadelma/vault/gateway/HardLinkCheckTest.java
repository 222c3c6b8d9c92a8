package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HardLinkCheckTest {
  @TempDir Path directory;

  @Test
  void fileSystemWithLinksPassesAndKeepsNoLink() throws IOException {
    HardLinkCheck.checkSupport(Files.createFile(directory.resolve("file")));
    assertThat(directory.toFile().list()).containsExactly("file");
  }

  /** Linking a directory fails with EPERM, as every link does on a file system without them. */
  @Test
  void refusedLinkIsNamed() throws IOException {
    Path target = Files.createDirectory(directory.resolve("child"));
    assertThatThrownBy(() -> HardLinkCheck.checkSupport(target))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(directory + " has no hard links");
  }
}
