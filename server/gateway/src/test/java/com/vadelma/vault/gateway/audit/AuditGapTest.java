package com.vadelma.vault.gateway.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.shard.api.RecordLocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditGapTest {
  private final Keyring keyring = Keyring.generate(new SecureRandom());
  @TempDir private Path directory;

  /** Appends a file with one block, whose events are at {@code hour}. */
  private Path writeFile(int hour, Action... actions) throws IOException {
    var events = ByteBuffer.allocate(actions.length * AuditEvent.MAX_BYTES);
    for (Action action : actions) {
      new AuditEvent(Duration.ofHours(hour).toMillis(), action, Actor.NONE, "", null, 0, 0)
          .writeTo(events);
    }
    new AuditWriter(directory, new AuditChain(keyring, "g0"), 1).appendDurably(events.flip());
    return AuditFiles.listFiles(directory).getLast();
  }

  private AuditReader.Report searchSecondHour() throws IOException {
    var query =
        new AuditQuery(
            null, null, null, null, null, "1970-01-01T01:30Z", "1970-01-01T02:30Z", false);
    return AuditReader.searchLog(directory, keyring, "g0", query, _ -> {}, () -> {});
  }

  @Test
  void removedOrArchivedFileOfTheRangeIsAnError() throws IOException {
    Path firstFile = writeFile(1, Action.START, Action.STOP);
    Path secondFile = writeFile(2, Action.START, Action.STOP);
    writeFile(3, Action.START);
    assertThat(searchSecondHour().errors()).isEmpty();

    Files.delete(secondFile);
    assertThat(searchSecondHour().errors()).singleElement().asString().contains("were removed");

    Files.delete(firstFile);
    assertThat(searchSecondHour().errors()).singleElement().asString().contains("older files");
  }

  @Test
  void crashInTheRangeIsReportedAfterALateRestart() throws IOException {
    writeFile(1, Action.START, Action.STOP);
    writeFile(2, Action.START);
    writeFile(3, Action.START);

    assertThat(searchSecondHour().warnings()).singleElement().asString().contains("crashed");
  }

  @Test
  void blockWhoseFirstByteCompletesATruncatedBlockIsFound() throws IOException {
    var chain = new AuditChain(keyring, "g0");
    AuditChain.Block block;
    do {
      block =
          chain.sealBlock(
              AuditChain.Head.EMPTY,
              ByteBuffer.wrap(UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8)));
    } while (block.mac()[AuditChain.MAC_BYTES - 1] != 0);
    var bytes = ByteBuffer.allocate(2 * block.getLength() - 1);
    bytes.put(block.content()).put(block.mac(), 0, AuditChain.MAC_BYTES - 1);
    bytes.put(block.content()).put(block.mac());
    Path file = Files.write(AuditFiles.getPath(directory, 0), bytes.array());

    AuditFiles.Scan scan = AuditFiles.readBlocks(file, chain, _ -> {});

    assertThat(scan.blockCount()).isEqualTo(2);
    assertThat(scan.damageOffset()).isPositive();
  }

  @Test
  void rollbackToAGracefulStopIsReported() throws IOException {
    AuditStart first = readStart(1, writeFile(1, Action.START, Action.STOP));
    Path secondFile = writeFile(2, Action.START, Action.DELETE);
    AuditStart second = readStart(2, secondFile);
    assertThat(describeMissingRuns(List.of(first, second), "01:30", "02:30")).isEmpty();

    Files.delete(secondFile);
    List<AuditStart> starts = List.of(first, second, readStart(3, writeFile(3, Action.START)));

    assertThat(describeMissingRuns(starts, "01:30", "02:30"))
        .as("gaps of a rolled-back log")
        .hasSize(1);
    assertThat(describeMissingRuns(starts, "02:30", "04:00")).hasSize(1);
    assertThat(describeMissingRuns(starts, "00:00", "01:59")).isEmpty();
    assertThat(describeMissingRuns(starts, "03:01", "04:00")).isEmpty();
  }

  private AuditStart readStart(int hour, Path file) throws IOException {
    AuditChain.Block block =
        Objects.requireNonNull(AuditFiles.readFirstBlock(file, new AuditChain(keyring, "g0")));
    return new AuditStart(
        "g0",
        AuditFiles.getFirstBlockNumber(file),
        AuditLog.formatHead(block.getHeadAfter()),
        Duration.ofHours(hour).toMillis());
  }

  private List<String> describeMissingRuns(List<AuditStart> starts, String from, String to)
      throws IOException {
    var query =
        new AuditQuery(
            null,
            null,
            null,
            null,
            null,
            "1970-01-01T" + from + "Z",
            "1970-01-01T" + to + "Z",
            false);
    return AuditStart.describeMissingRuns(
        directory,
        new AuditChain(keyring, "g0"),
        starts,
        new AuditFilter(query, new RecordLocator(keyring)),
        warning -> fail(warning));
  }
}
