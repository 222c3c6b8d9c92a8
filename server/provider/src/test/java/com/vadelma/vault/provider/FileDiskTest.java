package com.vadelma.vault.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @Test
  void cachedReadReturnsWrittenBytesOnlyWithinAnOpenFile(@TempDir Path directory)
      throws IOException {
    // Other file systems may refuse RWF_NOWAIT.
    assumeTrue(
        Set.of("ext4", "xfs", "btrfs", "tmpfs").contains(Files.getFileStore(directory).type()));
    byte[] content = new byte[20_000];
    new Random(1).nextBytes(content);
    byte[] share = new byte[3072];
    Disk.File file = new FileDisk(directory).createFileDurably(1);
    try (file) {
      file.write(ByteBuffer.wrap(content), 0);

      assertThat(file.readIfCached(share, 5000)).isTrue();
      assertThat(share).isEqualTo(Arrays.copyOfRange(content, 5000, 5000 + share.length));
      assertThat(file.readIfCached(share, content.length - share.length + 1)).isFalse();
    }
    assertThat(file.readIfCached(share, 0)).isFalse();
  }
}
