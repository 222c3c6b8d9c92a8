package com.vadelma.vault.verification.obliviousness.logs;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The controls of the checks that no defect of the engine provokes. */
class LogAndFileChecksTest {
  private static final int ITEM_COUNT = 64;
  private static final int SLOT_BYTES = 1024;

  @TempDir Path directory;

  private static String formatPut(int batch, int item, int owner) {
    return """
    {"time_us":%d,"peer":"gateway-0","address":"127.0.0.1:1","batch":%d,"request_id":"%016x","op":"put","label":"%032x","bytes":16384,"extent":"%032x","owner":"%016x","stream":"pads"}
    """
        .formatted(
            batch, batch, 1000 * owner + batch, 1000 * owner + item, 1000 * owner + 999, owner);
  }

  private static String formatGet(int batch, int item, int owner, int mask) {
    return """
    {"time_us":%d,"peer":"gateway-0","address":"127.0.0.1:1","batch":%d,"request_id":"%016x","op":"get","label":"%032x","bytes":8192,"mask":%d,"slot_bytes":1024,"traffic_class":"interactive"}
    """
        .formatted(batch, batch, 1000 * owner + batch, 1000 * owner + item, mask);
  }

  /** Returns the log of a node that receives one array, and a round for each item. */
  private List<LoggedRequest> readLog(int provider, int node, int owner, String lastLines)
      throws IOException {
    var text = new StringBuilder();
    IntStream.range(0, ITEM_COUNT).forEach(item -> text.append(formatPut(1, item, owner)));
    IntStream.range(0, ITEM_COUNT)
        .forEach(item -> text.append(formatGet(2 + item, item, owner, 0xFF)));
    return RequestLogReader.readRequests(
        Files.writeString(directory.resolve("log"), text + lastLines), provider, node);
  }

  private static Verdict getVerdict(
      Check check, List<LoggedRequest> first, List<LoggedRequest> second) {
    List<LoggedRequest> requests = Stream.concat(first.stream(), second.stream()).toList();
    ShardSettings settings = ShardSettings.DEFAULT.withPads(ShardSettings.PadFormat.FULL);
    return RequestLogChecks.checkRequests(requests, settings, new AgePhases(0, 1, _ -> 0), false)
        .stream()
        .filter(finding -> finding.check() == check)
        .findFirst()
        .orElseThrow()
        .verdict();
  }

  @Test
  void slotInTwoDifferentGetsIsALeak() throws IOException {
    assertThat(
            getVerdict(Check.SINGLE_READ, readLog(0, 0, 1, formatGet(99, 0, 1, 0xFF00)), List.of()))
        .isEqualTo(Verdict.NO_LEAK);
    assertThat(
            getVerdict(Check.SINGLE_READ, readLog(0, 0, 1, formatGet(99, 0, 1, 0x7F80)), List.of()))
        .isEqualTo(Verdict.LEAK);
  }

  @Test
  void repeatedAndHedgedGetsAreNoLeak() throws IOException {
    assertThat(
            getVerdict(
                Check.SINGLE_READ,
                readLog(0, 0, 1, formatGet(99, 0, 1, 0xFF)),
                readLog(0, 1, 1, "")))
        .isEqualTo(Verdict.NO_LEAK);
  }

  @Test
  void identifierAtTwoProvidersIsALeak() throws IOException {
    assertThat(getVerdict(Check.DISJOINT_IDENTIFIERS, readLog(0, 0, 1, ""), readLog(1, 1, 2, "")))
        .isEqualTo(Verdict.NO_LEAK);
    assertThat(getVerdict(Check.DISJOINT_IDENTIFIERS, readLog(0, 0, 1, ""), readLog(1, 1, 1, "")))
        .isEqualTo(Verdict.LEAK);
  }

  @Test
  void markerInAFileIsALeak() throws IOException {
    Path file = Files.writeString(directory.resolve("segment"), "x".repeat(100) + "SecretRecordId");

    assertThat(FileChecks.searchMarkers(List.of(file), List.of("OtherRecordId")).verdict())
        .isEqualTo(Verdict.NO_LEAK);
    assertThat(FileChecks.searchMarkers(List.of(file), List.of("SecretRecordId")).verdict())
        .isEqualTo(Verdict.LEAK);
  }

  private static Verdict checkSlots(Consumer<byte[]> editSlots) {
    byte[] slots = new byte[3000 * SLOT_BYTES];
    new SplittableRandom(1).nextBytes(slots);
    editSlots.accept(slots);
    var checks = new FileChecks();
    checks.addItem(slots);
    return checks.checkSlots().verdict();
  }

  @Test
  void repeatedOrStructuredSlotsAreALeak() {
    assertThat(checkSlots(_ -> {})).isEqualTo(Verdict.NO_LEAK);
    assertThat(checkSlots(slots -> System.arraycopy(slots, 0, slots, 7 * SLOT_BYTES, SLOT_BYTES)))
        .isEqualTo(Verdict.LEAK);
    assertThat(
            checkSlots(
                slots -> IntStream.range(0, 300).forEach(slot -> slots[slot * SLOT_BYTES] = 0)))
        .isEqualTo(Verdict.LEAK);
  }
}
