package com.vadelma.vault.gateway.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.crypto.KeyedHash;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.audit.AuditReader.Report;
import com.vadelma.vault.shard.api.RecordLocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AuditLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final Random random = new Random(1);
  private final List<AuditEvent> written = new ArrayList<>();
  private final List<AuditEvent> read = new ArrayList<>();
  @TempDir private Path directory;

  private AuditLog openLog(long rotationBytes) throws IOException {
    return new AuditLog(directory, keyring, "g0", rotationBytes);
  }

  private void appendEvents(AuditLog log, int count) {
    for (int index = 0; index < count; index++) {
      String id = "Patient/" + "ä".repeat(random.nextInt(125));
      var actor =
          new Actor(
              "c".repeat(random.nextInt(64)), "0a1b2c3d", "::1", "u".repeat(random.nextInt(129)));
      written.add(
          new AuditEvent(
              random.nextLong(1L << 41), Action.FETCH, actor, id, null, random.nextLong(), 200));
      log.appendEvent(written.getLast());
    }
  }

  /** Writes at least two blocks, and returns the head. */
  private String writeSession(long rotationBytes) throws IOException {
    AuditLog log = openLog(rotationBytes);
    try (log) {
      appendEvents(log, 3);
    }
    return log.describeHead();
  }

  private Report readLog(String knownHead) throws IOException {
    read.clear();
    Report report = AuditReader.readLog(directory, keyring, "g0", knownHead, read::add);
    read.removeIf(event -> event.action() != Action.FETCH);
    return report;
  }

  @Test
  void eventsSurviveRotationAndRestart() throws IOException {
    String firstHead = writeSession(1);
    String lastHead = writeSession(1);

    assertThat(readLog(firstHead)).isEqualTo(new Report(10, lastHead, List.of(), List.of()));
    assertThat(read).isEqualTo(written);
    assertThat(AuditFiles.listFiles(directory)).hasSizeGreaterThanOrEqualTo(4);
  }

  @Test
  void filesHoldNoIdEvenWhenInflated() throws IOException {
    writeSession(AuditLog.ROTATION_BYTES);
    var otherChain = new AuditChain(Keyring.generate(new SecureRandom()), "g0");
    Path file = AuditFiles.getPath(directory, 0);

    assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
        .doesNotContain("Patient", "0a1b2c3d");
    AuditFiles.Scan scan =
        AuditFiles.readBlocks(
            file,
            new AuditChain(keyring, "g0"),
            block ->
                assertThatThrownBy(
                    () ->
                        AuditEvent.readFrom(
                            otherChain.openEvents(block), block.getFormatVersion())));
    assertThat(scan.blockCount()).isGreaterThanOrEqualTo(2);
  }

  @Test
  void searchFindsAnEventOfFormat1ByItsIdAndTheChainContinuesInFormat2() throws IOException {
    RecordTag tag = new RecordLocator(keyring).computeTag("Patient/1".getBytes(UTF_8));
    var content = ByteBuffer.allocate(AuditChain.HEADER_BYTES + 35);
    content.putInt(1).putInt(35).position(AuditChain.HEADER_BYTES);
    content.putLong(1000).put((byte) 3).putShort((short) 200).putLong(7);
    content.putLong(tag.high()).putInt(tag.low()).put((byte) 3).put("lab".getBytes(UTF_8));
    Path file = Files.write(AuditFiles.getPath(directory, 0), content.array());
    ByteBuffer mac =
        new KeyedHash(keyring, "audit-chain").computeHash("g0".getBytes(UTF_8), content.array());
    Files.write(file, mac.array(), StandardOpenOption.APPEND);
    var entries = new ArrayList<AuditEntry>();

    try (AuditLog log = openLog(AuditLog.ROTATION_BYTES)) {
      appendEvents(log, 3);
      log.appendEvent(AuditEvent.createEvent(Action.DELETE, Actor.NONE, "Patient/1", 0, 204));
      var query = new AuditQuery(Set.of("Patient/1"), null, null, null, null, null, null, false);
      assertThat(log.searchEntries(query, entries::add, () -> {}).errors()).isEmpty();
    }

    assertThat(entries).extracting(AuditEntry::action).containsExactly("fetch", "delete");
    assertThat(entries).extracting(AuditEntry::idHash).containsOnly(AuditEntry.formatIdHash(tag));
  }

  @Test
  void searchReadsOnlyTheFilesOfItsTimeRange() throws IOException {
    var writer = new AuditWriter(directory, new AuditChain(keyring, "g0"), 1);
    for (int hour = 0; hour < 10; hour++) {
      var events = ByteBuffer.allocate(2 * AuditEvent.MAX_BYTES);
      for (int minute : new int[] {0, 40}) {
        long timeMillis = Duration.ofHours(hour).plusMinutes(minute).toMillis();
        new AuditEvent(timeMillis, Action.FETCH, Actor.NONE, hour + ":" + minute, null, 1, 200)
            .writeTo(events);
      }
      writer.appendDurably(events.flip());
    }
    var query =
        new AuditQuery(
            null, null, null, null, null, "1970-01-01T03:40Z", "1970-01-01T06:40+02:00", false);
    var entries = new ArrayList<AuditEntry>();

    Report report = AuditReader.searchLog(directory, keyring, "g0", query, entries::add, () -> {});

    assertThat(entries).extracting(AuditEntry::id).containsExactly("3:40", "4:0");
    assertThat(report).isEqualTo(new Report(4, report.head(), List.of(), List.of()));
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

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100})
  void truncatedFileIsLeftAloneAndItsCopyRestoresTheChain(int remainingBytes) throws IOException {
    Path file = AuditFiles.getPath(directory, 0);
    byte[] copy;
    try (AuditLog log = openLog(AuditLog.ROTATION_BYTES)) {
      copy = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(copy, remainingBytes));
      appendEvents(log, 5);
    }

    assertThat(readLog(null).errors()).singleElement().asString().contains("does not continue");
    assertThat(read).isEqualTo(written);
    Files.write(file, copy);
    assertThat(readLog(null).errors()).isEmpty();
    assertThat(read).isEqualTo(written);
  }

  @Test
  void blocksAfterAnyDamageAreListedAndTheChainContinuesAfterThem() throws IOException {
    Path file = AuditFiles.getPath(directory, 0);
    var writer = new AuditWriter(directory, new AuditChain(keyring, "g0"), Long.MAX_VALUE);
    var event = new AuditEvent(1, Action.FETCH, Actor.NONE, "a", null, 1, 200);
    var events = ByteBuffer.allocate(AuditEvent.MAX_BYTES);
    event.writeTo(events);
    writer.appendDurably(events.flip());
    byte[] firstBlock = Files.readAllBytes(file);
    writer.appendDurably(events.rewind());
    byte[] original = Files.readAllBytes(file);

    for (int trial = 0; trial < 200; trial++) {
      // Zeros are what release 0.1.0 left after a truncation. The lengths span a search window.
      byte[] damage = new byte[trial < 100 ? (1 << 16) - 50 + trial : 1 + random.nextInt(300)];
      if (trial >= 150) {
        damage = Arrays.copyOf(firstBlock, 1 + random.nextInt(firstBlock.length - 1));
      } else if (trial >= 100) {
        random.nextBytes(damage);
      }
      Files.write(file, damage);
      Files.write(
          file,
          Arrays.copyOfRange(original, firstBlock.length, original.length),
          StandardOpenOption.APPEND);

      assertThat(readLog(null).errors()).anyMatch(error -> error.contains("is not authentic"));
      assertThat(read).as("trial %d", trial).containsExactly(event);
      var reopened = new AuditWriter(directory, new AuditChain(keyring, "g0"), Long.MAX_VALUE);
      assertThat(reopened.getHead().matches(writer.getHead())).isTrue();
    }
  }

  @Test
  void emptiedFileDoesNotRestartTheNumberingOfArchivedFiles() throws IOException {
    writeSession(AuditLog.ROTATION_BYTES);
    writeSession(AuditLog.ROTATION_BYTES);
    List<Path> files = AuditFiles.listFiles(directory);
    Files.delete(files.getFirst());
    Files.write(files.getLast(), new byte[0]);

    writeSession(AuditLog.ROTATION_BYTES);

    assertThat(files.getFirst()).doesNotExist();
    assertThat(readLog(null).errors()).singleElement().asString().contains("does not continue");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void blockWithALostSectorIsReportedAsACrash(int sectorIndex, boolean startsFile)
      throws IOException {
    long rotationBytes = startsFile ? 1 : AuditLog.ROTATION_BYTES;
    var writer = new AuditWriter(directory, new AuditChain(keyring, "g0"), rotationBytes);
    writer.appendDurably(encodeFetches("synced"));
    int syncedBytes = startsFile ? 0 : (int) Files.size(AuditFiles.getPath(directory, 0));
    writer.appendDurably(
        encodeFetches(random.longs(200).mapToObj(Long::toString).toArray(String[]::new)));
    Path file = AuditFiles.listFiles(directory).getLast();
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(
        content, Math.max(syncedBytes, 512 * sectorIndex), 512 * (sectorIndex + 1), (byte) 0);
    Files.write(file, content);
    assertThat(readLog(null).errors()).isEmpty();

    writeSession(rotationBytes);
    assertThat(readLog(null).errors()).isEmpty();
    assertThat(readLog(null).warnings()).anyMatch(warning -> warning.contains("crashed"));
    assertThat(readLog(AuditLog.formatHead(writer.getHead())).errors()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageThatNoPowerLossCausesIsAnErrorWithoutAHead(boolean zeroesFile) throws IOException {
    writeSession(AuditLog.ROTATION_BYTES);
    try (AuditLog log = openLog(AuditLog.ROTATION_BYTES)) {
      appendEvents(log, 100);
    }
    Path file = AuditFiles.listFiles(directory).getLast();
    if (zeroesFile) {
      Files.write(file, new byte[(int) Files.size(file)]);
    } else {
      byte[] content = Files.readAllBytes(file);
      Arrays.fill(content, content.length - AuditChain.MAC_BYTES, content.length, (byte) 1);
      Files.write(file, content);
    }
    writeSession(AuditLog.ROTATION_BYTES);
    assertThat(readLog(null).errors()).isNotEmpty();
  }

  @Test
  void blockSizeDoesNotShowWhetherTwoIdsAreEqual() {
    var chain = new AuditChain(keyring, "g0");
    String id = "Patient/7f3a9c21e5b8";
    var equalIds = chain.sealBlock(AuditChain.Head.EMPTY, encodeFetches(id, id));
    var distinctIds =
        chain.sealBlock(AuditChain.Head.EMPTY, encodeFetches(id, "Patient/04d6b1f8a2c9"));
    assertThat(equalIds.getLength()).isEqualTo(distinctIds.getLength());
  }

  @Test
  void blockOfAFullBacklogIsReadable() throws IOException {
    var chain = new AuditChain(keyring, "g0");
    byte[] events = new byte[AuditChain.MAX_EVENT_BYTES];
    random.nextBytes(events);
    new AuditWriter(directory, chain, 1).appendDurably(ByteBuffer.wrap(events));
    assertThat(AuditFiles.readFirstBlock(AuditFiles.getPath(directory, 0), chain)).isNotNull();
  }

  private static ByteBuffer encodeFetches(String... ids) {
    var events = ByteBuffer.allocate(ids.length * AuditEvent.MAX_BYTES);
    for (String id : ids) {
      new AuditEvent(1, Action.FETCH, Actor.NONE, id, null, 1, 200).writeTo(events);
    }
    return events.flip();
  }

  @Test
  void fullDiskLosesNothing() throws IOException {
    try (AuditLog log = openLog(1)) {
      Path full = Files.createSymbolicLink(AuditFiles.getPath(directory, 1), Path.of("/dev/full"));
      appendEvents(log, 100);
      assertThat(Polling.waitUntil(TIMEOUT, () -> !log.isAvailable())).isTrue();
      appendEvents(log, 100);
      Files.delete(full);
      assertThat(Polling.waitUntil(TIMEOUT, log::isAvailable)).isTrue();
    }

    assertThat(readLog(null).errors()).isEmpty();
    assertThat(read).isEqualTo(written);
  }
}
