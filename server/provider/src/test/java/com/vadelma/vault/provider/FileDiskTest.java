package com.vadelma.vault.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.vadelma.vault.common.LostFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
  @Test
  void cachedReadReturnsWrittenBytesOnlyWithinAnOpenFile(@TempDir Path directory)
      throws IOException {
    // Other file systems may refuse RWF_NOWAIT.
    assumeTrue(
        Set.of("ext4", "xfs", "btrfs", "tmpfs").contains(Files.getFileStore(directory).type()));
    byte[] content = new byte[20_000];
    new Random(1).nextBytes(content);
    var share = ByteBuffer.allocateDirect(3072);
    Disk.File file = new FileDisk(directory).createFileDurably(1);
    try (file) {
      file.write(ByteBuffer.wrap(content), 0);

      assertThat(file.readIfCached(share, 5000)).isTrue();
      assertThat(share).isEqualTo(ByteBuffer.wrap(content, 5000, share.capacity()));
      assertThat(file.readIfCached(share, content.length - share.capacity() + 1)).isFalse();
    }
    assertThat(file.readIfCached(share, 0)).isFalse();
  }

  @Test
  @Timeout(60)
  void prefetchLoadsItsRangeWithoutReadAhead(@TempDir Path directory) throws Exception {
    assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()));
    var disk = new FileDisk(directory);
    Path path = disk.getPath(1);
    // A direct write leaves nothing in the page cache.
    var writer =
        new ProcessBuilder("dd", "if=/dev/zero", "of=" + path, "bs=1M", "count=1", "oflag=direct");
    assertThat(writer.start().waitFor()).isZero();
    try (Disk.File file = disk.openFile(1);
        var channel = FileChannel.open(path)) {
      MappedByteBuffer pages = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());

      file.prefetch(0, 1024);
      while (!pages.slice(0, 1024).isLoaded()) {
        Thread.sleep(1);
      }

      assertThat(file.readIfCached(ByteBuffer.allocateDirect(1024), 0)).isTrue();
      assertThat(pages.slice(8192, 1024).isLoaded()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4096, 8192, 1 << 20})
  void bulkWriteStoresTheSameBytesWithAnyWindow(int windowBytes, @TempDir Path directory)
      throws IOException {
    byte[] content = new byte[20_000];
    new Random(1).nextBytes(content);
    var disk = new FileDisk(directory, windowBytes);
    try (Disk.File file = disk.createFileDurably(1)) {
      file.write(ByteBuffer.wrap(content, 0, 100), 0);
      file.writeBulk(ByteBuffer.wrap(content).position(100), 100);
      file.sync();
    }
    assertThat(disk.getPath(1)).hasBinaryContent(content);
  }

  @Test
  void bulkWindowOfAPartialBlockIsRefused(@TempDir Path directory) {
    assertThatThrownBy(() -> new FileDisk(directory, 128))
        .hasMessage("vadelma.bulk.window.bytes is 128; set it to 0 or a multiple of 4096");
  }

  enum Loss {
    DELETION,
    REPLACEMENT,
    TRUNCATION,
    DIRECTORY_RENAME
  }

  @ParameterizedTest
  @EnumSource
  void lostFileFailsItsSyncAndThePeriodicCheck(Loss loss, @TempDir Path root) throws IOException {
    Path directory = Files.createDirectory(root.resolve("data"));
    var disk = new FileDisk(directory);
    try (var _ = disk.createFileDurably(1);
        Disk.File file = disk.createFileDurably(2)) {
      file.write(ByteBuffer.allocate(4096), 0);
      file.sync();
      disk.checkNextFiles();

      Path path = disk.getPath(2);
      switch (loss) {
        case DELETION -> Files.delete(path);
        case REPLACEMENT ->
            Files.move(
                Files.copy(path, root.resolve("copy")), path, StandardCopyOption.ATOMIC_MOVE);
        case TRUNCATION -> Files.write(path, new byte[4095]);
        case DIRECTORY_RENAME -> Files.move(directory, root.resolve("renamed"));
      }

      assertThatThrownBy(file::sync)
          .isInstanceOf(LostFileException.class)
          .hasMessageContaining(path.toString());
      assertThatThrownBy(disk::checkNextFiles).isInstanceOf(LostFileException.class);
    }
  }

  @Test
  void fileThatTheNodeDeletedIsNoLoss(@TempDir Path directory) throws IOException {
    var disk = new FileDisk(directory);
    try (var _ = disk.createFileDurably(1)) {
      disk.deleteFile(1);

      assertThatCode(disk::checkNextFiles).doesNotThrowAnyException();
    }
  }
}
