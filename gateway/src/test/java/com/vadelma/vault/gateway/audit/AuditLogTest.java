package com.vadelma.vault.gateway.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.audit.AuditEntry.Action;
import com.vadelma.vault.gateway.audit.AuditReader.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final Random random = new Random(1);
  private final List<AuditEntry> written = new ArrayList<>();
  private final List<AuditEntry> read = new ArrayList<>();
  @TempDir private Path directory;

  private AuditLog openLog(long rotationBytes) throws IOException {
    return new AuditLog(directory, keyring, "g0", rotationBytes);
  }

  private void appendEntries(AuditLog log, int count) {
    for (int index = 0; index < count; index++) {
      var tag = new RecordTag(random.nextLong(), random.nextInt());
      String caller = "c".repeat(random.nextInt(64));
      written.add(
          new AuditEntry(
              random.nextLong(1L << 41), Action.FETCH, caller, tag, random.nextLong(), 200));
      log.append(written.getLast());
    }
  }

  /** Writes at least two blocks, and returns the head. */
  private String writeSession(long rotationBytes) throws IOException {
    AuditLog log = openLog(rotationBytes);
    try (log) {
      appendEntries(log, 3);
    }
    return log.describeHead();
  }

  private Report readLog(String knownHead) throws IOException {
    read.clear();
    Report report = AuditReader.readLog(directory, keyring, "g0", knownHead, read::add);
    read.removeIf(entry -> entry.action() != Action.FETCH);
    return report;
  }

  @Test
  void entriesSurviveRotationAndRestart() throws IOException {
    String firstHead = writeSession(1);
    String lastHead = writeSession(1);

    assertThat(readLog(firstHead)).isEqualTo(new Report(10, lastHead, List.of(), List.of()));
    assertThat(read).isEqualTo(written);
    assertThat(AuditFiles.listFiles(directory)).hasSizeGreaterThanOrEqualTo(4);
  }

  @Test
  void everyChangedByteIsAnError() throws IOException {
    writeSession(AuditLog.ROTATION_BYTES);
    String head = writeSession(AuditLog.ROTATION_BYTES);
    for (Path file : AuditFiles.listFiles(directory)) {
      byte[] original = Files.readAllBytes(file);
      for (int index = 0; index < original.length; index++) {
        byte[] changed = original.clone();
        changed[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        Files.write(file, changed);
        assertThat(readLog(head).errors()).as("byte %d of %s", index, file).isNotEmpty();
      }
      Files.write(file, original);
    }
  }

  @Test
  void removedFilesAreReported() throws IOException {
    writeSession(1);
    writeSession(1);
    String head = writeSession(1);
    List<Path> files = AuditFiles.listFiles(directory);

    Files.delete(files.getFirst());
    assertThat(readLog(head).errors()).isEmpty();
    assertThat(readLog(head).warnings()).singleElement().asString().contains("starts at block 1");
    Files.delete(files.getLast());
    assertThat(readLog(head).errors()).singleElement().asString().contains("known head");
    Files.delete(files.get(2));
    assertThat(readLog(null).errors()).singleElement().asString().contains("does not continue");
  }

  @Test
  void logOfAnotherGatewayIsNotAuthentic() throws IOException {
    writeSession(1);

    assertThat(AuditReader.readLog(directory, keyring, "g1", null, read::add).errors())
        .isNotEmpty();
    assertThat(read).isEmpty();
  }

  @Test
  void tornBlockIsReportedAsACrashAndTheChainContinues() throws IOException {
    writeSession(AuditLog.ROTATION_BYTES);
    Path file = AuditFiles.listFiles(directory).getLast();
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    written.clear();
    writeSession(AuditLog.ROTATION_BYTES);

    Report report = readLog(null);
    assertThat(report.errors()).isEmpty();
    assertThat(report.warnings()).anyMatch(warning -> warning.contains("crashed"));
    assertThat(read).containsAll(written);
  }

  @Test
  void fullDiskLosesNothing() throws IOException {
    try (AuditLog log = openLog(1)) {
      Path full = Files.createSymbolicLink(AuditFiles.getPath(directory, 1), Path.of("/dev/full"));
      appendEntries(log, 100);
      assertThat(Polling.waitUntil(TIMEOUT, () -> !log.isAvailable())).isTrue();
      appendEntries(log, 100);
      Files.delete(full);
      assertThat(Polling.waitUntil(TIMEOUT, log::isAvailable)).isTrue();
    }

    assertThat(readLog(null).errors()).isEmpty();
    assertThat(read).isEqualTo(written);
  }
}
