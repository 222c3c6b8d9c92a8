package com.vadelma.vault.verification.faults;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.verification.instrumentation.Commands;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can happen to a stopped node's data directory. It assumes nothing of the file formats. */
enum DiskDamage {
  /** Everything is gone. */
  WIPE,
  /** The directory is replaced by an earlier image. */
  ROLL_BACK,
  /** A few bits flip in the written part of each data file. */
  FLIP_BITS,
  /** The last written bytes of each data file are cut off, zeroed or replaced by noise. */
  TEAR_TAILS;

  /** Smaller files hold identities and locks, and a node rightly refuses to start without those. */
  private static final int MIN_DATA_FILE_BYTES = 4096;

  private static final int FLIPS_PER_FILE = 8;
  private static final int MAX_TORN_BYTES = 20_000;

  static void copyDirectory(Path source, Path target) throws IOException {
    DurableFiles.deleteRecursively(target);
    Commands.runCommand("cp", "-a", "--sparse=always", "--", source.toString(), target.toString());
  }

  void damageDirectory(Path directory, Path image, RandomGenerator random) throws IOException {
    switch (this) {
      case WIPE -> DurableFiles.deleteRecursively(directory);
      case ROLL_BACK -> copyDirectory(image, directory);
      case FLIP_BITS, TEAR_TAILS -> {
        for (Path file : listFiles(directory)) {
          damageFile(file, random);
        }
      }
    }
  }

  /** For {@link #FLIP_BITS} and {@link #TEAR_TAILS}. */
  void damageFile(Path file, RandomGenerator random) throws IOException {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      damageFile(channel, random);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private void damageFile(FileChannel channel, RandomGenerator random) throws IOException {
    long writtenBytes = findEndOfData(channel);
    if (writtenBytes < MIN_DATA_FILE_BYTES) {
      return;
    }
    if (this == FLIP_BITS) {
      for (int count = 0; count < FLIPS_PER_FILE; count++) {
        long position = random.nextLong(writtenBytes);
        var buffer = ByteBuffer.allocate(1);
        channel.read(buffer, position);
        buffer.put(0, (byte) (buffer.get(0) ^ 1 << random.nextInt(Byte.SIZE)));
        channel.write(buffer.clear(), position);
      }
      return;
    }
    byte[] tail = new byte[1 + random.nextInt((int) Math.min(MAX_TORN_BYTES, writtenBytes / 2))];
    long start = writtenBytes - tail.length;
    switch (random.nextInt(3)) {
      case 0 -> channel.truncate(start);
      case 1 -> channel.write(ByteBuffer.wrap(tail), start);
      default -> {
        random.nextBytes(tail);
        channel.write(ByteBuffer.wrap(tail), start);
      }
    }
  }

  /** Returns the position after the last non-zero byte; files are preallocated with zeros. */
  private static long findEndOfData(FileChannel channel) throws IOException {
    var buffer = ByteBuffer.allocate(1 << 20);
    for (long end = channel.size(); end > 0; end -= buffer.capacity()) {
      long start = Math.max(0, end - buffer.capacity());
      channel.read(buffer.clear().limit((int) (end - start)), start);
      for (int index = buffer.position() - 1; index >= 0; index--) {
        if (buffer.get(index) != 0) {
          return start + index + 1;
        }
      }
    }
    return 0;
  }
}
