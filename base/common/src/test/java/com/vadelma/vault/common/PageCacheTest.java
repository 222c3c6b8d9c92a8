package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageCacheTest {
  @Test
  void openingADataDirectoryEvictsItsFiles(@TempDir Path directory) throws IOException {
    assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"), "tmpfs has no disk");
    DataDirectory.open(directory, "cluster", "node").close();
    byte[] content = new byte[1 << 20];
    Arrays.fill(content, (byte) 1);
    Path file =
        Files.write(Files.createDirectory(directory.resolve("raft")).resolve("log"), content);

    DataDirectory.open(directory, "cluster", "node").close();

    try (var channel = FileChannel.open(file)) {
      assertThat(channel.map(FileChannel.MapMode.READ_ONLY, 0, content.length).isLoaded())
          .isFalse();
    }
    assertThat(file).hasBinaryContent(content);
  }
}
