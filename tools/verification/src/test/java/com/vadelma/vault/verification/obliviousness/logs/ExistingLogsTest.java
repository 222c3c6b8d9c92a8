package com.vadelma.vault.verification.obliviousness.logs;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test alters the logs of one provider, whose six nodes hold one array in 4+2 stripes. */
class ExistingLogsTest {
  private static final int NODE_COUNT = 6;
  private static final int STRIPE_COUNT = 500;
  private static final int ITEM_BYTES = 16_384;
  private static final int SHARD_OWNER = 1;
  private static final int DOCUMENT_OWNER = 2;

  @TempDir Path directory;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<StringBuilder> logs = new ArrayList<>();
  private final List<List<Label>> columns = new ArrayList<>();
  private int batch;

  @BeforeEach
  void putArrayAndRunRounds() {
    for (int node = 0; node < NODE_COUNT; node++) {
      logs.add(new StringBuilder());
      columns.add(drawLabels(STRIPE_COUNT));
      appendPut(node, SHARD_OWNER, ITEM_BYTES, columns.getLast());
    }
    for (int stripe = 0; stripe < 100; stripe++) {
      appendGet(0, 0b01, getItem(0, stripe));
    }
  }

  private List<Label> drawLabels(int count) {
    return Stream.generate(() -> new Label(random.nextLong(), random.nextLong()))
        .limit(count)
        .toList();
  }

  private List<Label> getItem(int node, int stripe) {
    return List.of(columns.get(node).get(stripe));
  }

  private void appendPut(int node, int owner, int itemBytes, List<Label> labels) {
    String fields =
        """
        "op":"put","bytes":%d,"extent":"%032x","owner":"%016x","stream":"data\"\
        """;
    appendRequest(node, fields.formatted(itemBytes, owner, owner), labels);
  }

  private void appendGet(int node, int mask, List<Label> labels) {
    String fields =
        """
        "op":"get","bytes":1024,"mask":%d,"slot_bytes":1024,"traffic_class":"interactive\"\
        """;
    appendRequest(node, fields.formatted(mask), labels);
  }

  private void appendRequest(int node, String fields, List<Label> labels) {
    batch++;
    for (Label label : labels) {
      String line =
          """
          {"time_us":%d,"peer":"g0","address":"127.0.0.1:1","batch":%d,"request_id":"%016x","label":"%s",%s}
          """;
      String hex = HexFormat.of().formatHex(label.toBytes());
      logs.get(node).append(line.formatted(batch, batch, batch, hex, fields));
    }
  }

  private List<Check> listFailedChecks(boolean hadFaults) throws IOException {
    for (int node = 0; node < NODE_COUNT; node++) {
      Path file = directory.resolve("n" + node + ".jsonl.gz");
      try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
        output.write(logs.get(node).toString().getBytes(US_ASCII));
      }
    }
    return ExistingLogs.readDirectories(List.of(directory)).checkRequests(hadFaults).stream()
        .filter(finding -> finding.verdict() != Finding.Verdict.NO_LEAK)
        .map(Finding::check)
        .toList();
  }

  @Test
  void truncatedLastLineAndRepeatedDocumentPass() throws IOException {
    List<Label> document = drawLabels(2);
    appendPut(0, DOCUMENT_OWNER, 3072, document);
    appendPut(0, DOCUMENT_OWNER, 3072, document);
    appendGet(1, 0b01, getItem(1, 0));
    logs.get(1).append("{\"time_us\":17");

    assertThat(listFailedChecks(false)).isEmpty();
  }

  @Test
  void slotInTwoRoundsFailsUnlessThereWereFaults() throws IOException {
    appendGet(0, 0b11, getItem(0, 0));
    for (int node = 1; node < 4; node++) {
      appendGet(node, 0b01, getItem(node, 0));
    }

    assertThat(listFailedChecks(false)).containsExactly(Check.SINGLE_READ);
    assertThat(listFailedChecks(true)).isEmpty();
  }

  @Test
  void slotThatAHedgeReadsAgainPasses() throws IOException {
    for (int node = 0; node < NODE_COUNT; node++) {
      appendGet(node, 0b11, getItem(node, 0));
    }

    assertThat(listFailedChecks(false)).isEmpty();
  }

  @Test
  void labelInTwoPutsFails() throws IOException {
    appendPut(0, SHARD_OWNER, ITEM_BYTES, columns.getFirst());

    assertThat(listFailedChecks(true)).containsExactly(Check.SINGLE_WRITE);
  }

  @Test
  void labelInDifferentPutsAtTwoNodesFails() throws IOException {
    appendPut(1, SHARD_OWNER, ITEM_BYTES, getItem(0, 0));

    assertThat(listFailedChecks(true)).containsExactly(Check.SINGLE_WRITE);
  }

  @Test
  void itemOfAnotherSizeFails() throws IOException {
    appendPut(0, SHARD_OWNER, 3072, drawLabels(1));

    assertThat(listFailedChecks(true)).containsExactly(Check.PUBLIC_SIZES);
  }

  @Test
  void documentsWithTwoItemSizesFail() throws IOException {
    appendPut(0, DOCUMENT_OWNER, 3072, drawLabels(1));
    appendPut(0, DOCUMENT_OWNER, 3000, drawLabels(1));

    assertThat(listFailedChecks(true)).containsExactly(Check.PUBLIC_SIZES);
  }

  @Test
  void labelsWithAConstantByteFail() throws IOException {
    List<Label> labels =
        drawLabels(500).stream().map(label -> new Label(label.high(), label.low() << 8)).toList();
    appendPut(0, SHARD_OWNER, ITEM_BYTES, labels);

    assertThat(listFailedChecks(true)).containsExactly(Check.RANDOM_LABELS);
  }

  @Test
  void unsortedGetFails() throws IOException {
    appendGet(1, 0b01, columns.get(1).stream().sorted().toList().reversed());

    assertThat(listFailedChecks(true)).containsExactly(Check.SORTED_GETS);
  }

  @Test
  void directoryWithoutLogsOrWithOtherFilesIsRefused() throws IOException {
    assertThatThrownBy(() -> ExistingLogs.readDirectories(List.of(directory)))
        .hasMessageContaining("has no request log");
    Path file = Files.writeString(directory.resolve("n0.jsonl"), "not JSON\n");
    assertThatThrownBy(() -> ExistingLogs.readDirectories(List.of(directory)))
        .hasMessageContaining("is not a request log: line 1");
    Files.move(file, directory.resolve("notes.txt"));
    assertThatThrownBy(() -> ExistingLogs.readDirectories(List.of(directory)))
        .hasMessageContaining("notes.txt is unexpected");
  }
}
