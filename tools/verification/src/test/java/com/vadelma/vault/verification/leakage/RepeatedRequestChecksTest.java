package com.vadelma.vault.verification.leakage;

import static com.vadelma.vault.verification.leakage.SyntheticTrace.toLabels;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.Instrumentation;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.api.PagePlacement;
import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.instrumentation.InstrumentationOptions;
import com.vadelma.vault.verification.instrumentation.TruthEvent;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the checks on rounds, hedges and repair against a scripted leader, correct and broken. */
class RepeatedRequestChecksTest {
  private static final Response.NodeState NODE_STATE = new Response.NodeState(1, false);
  private static final Response SHARES = new Response.Shares(NODE_STATE, List.of());
  private static final Response TIMEOUT = new Response.Unreachable("timeout");

  @TempDir Path directory;
  private final List<Batch> batches = new ArrayList<>();
  private final List<ProviderRequestLog> logs =
      List.of(new ProviderRequestLog(batches, IntSet.of(512)));
  private Instrumentation instrumentation;
  private long arrivalDelayMicros;

  /** Writes four pages, whose slots equal their labels, and reads 10 and 20. */
  @BeforeEach
  void writeAndReadPages() throws IOException {
    instrumentation = new InstrumentationOptions(directory, Set.of(), 0).createInstrumentation();
    instrumentation.observer().onLeaderStarted(0);
    writePages(10, 20, 40, 80);
    sendPut(0, 10, 20, 40, 80);
    sendPut(1, 10, 20, 40, 80);
    readPages(0, SHARES, 10, 20);
  }

  @Test
  void failedGetAllowsOneMoreReadOfItsOwnLabelsOnly() throws IOException {
    readPages(0, TIMEOUT, 40, 80);
    readPages(0, SHARES, 40, 80);
    assertThat(findFailuresWithTruth()).isEmpty();

    readPages(1, SHARES, 10);
    assertThat(findFailuresWithTruth()).containsExactly("1 of 4 labels {sent in a second round=1}");
    readPages(1, SHARES, 40);
    assertThat(findFailuresWithTruth()).containsExactly("2 of 4 labels {sent in a second round=2}");
  }

  @Test
  void newLeaderMayReadEachLabelOnce() throws IOException {
    instrumentation.observer().onLeaderStarted(0);
    readPages(0, SHARES, 10, 20);
    assertThat(findFailuresWithTruth()).isEmpty();

    readPages(1, SHARES, 10);
    assertThat(findFailuresWithTruth()).containsExactly("1 of 2 labels {sent in a second round=1}");
  }

  @Test
  void findsARepeatedGetThatTheLeaderDidNotReport() throws IOException {
    logRequest(0, "get", 10);
    assertThat(findFailuresWithTruth()).containsExactly("1 of 2 labels {repeated at one node=1}");
  }

  @Test
  void findsAPutThatIsSentAgainInALaterRound() throws IOException {
    sendPut(2, 10, 20, 40, 80);
    assertThat(findFailuresWithTruth()).containsExactly("4 of 4 labels {sent in a second round=4}");
  }

  @Test
  void lateReplicaIsAFaultButNoSecondRound() throws IOException {
    sendPut(0, 160);
    arrivalDelayMicros = Batch.COPY_WINDOW_MICROS;
    sendPut(1, 160);
    assertThat(findFailuresWithTruth()).isEmpty();
    assertThat(listFailures(RoundChecks.checkLogs(logs, true))).isEmpty();
    assertThat(listFailures(RoundChecks.checkLogs(logs, false)))
        .singleElement()
        .asString()
        .contains("at two nodes over 5 s apart");
  }

  @Test
  void findsALabelInTwoDifferentPutsDespiteFaults() {
    sendPut(2, 10, 160);
    assertThat(listFailures(RoundChecks.checkLogs(logs, true)))
        .containsExactly("1 of 5 labels {in different requests=1}");
  }

  @Test
  void findsAHedgeOrRepairThatSelectsLabels() throws IOException {
    sendGet(1, SHARES, 10, 20);
    logRequest(0, Batch.REPAIR, 10, 20);
    assertThat(findFaultTrafficFailures()).containsExactly(FaultChecks.WHOLE_REPAIRS);
    logRequest(0, Batch.REPAIR, 40, 80);
    assertThat(findFaultTrafficFailures()).isEmpty();

    readPages(0, SHARES, 40, 80);
    sendGet(1, SHARES, 40);
    assertThat(findFaultTrafficFailures()).containsExactly(FaultChecks.WHOLE_HEDGES);
  }

  @Test
  void findsAReconstructionThatSelectsLabels() throws IOException {
    writeTwoStripes();
    readPages(0, TIMEOUT, 100, 200);
    sendGet(1, SHARES, 400);
    sendGet(2, SHARES, 1600);
    assertThat(findFaultTrafficFailures()).contains(FaultChecks.WHOLE_HEDGES);

    sendGet(1, SHARES, 800);
    sendGet(2, SHARES, 3200);
    assertThat(findFaultTrafficFailures()).doesNotContain(FaultChecks.WHOLE_HEDGES);
  }

  @Test
  void eachReadMayRebuildItsStripeOnce() throws IOException {
    writeTwoStripes();
    readPages(0, SHARES, 100);
    sendGet(1, SHARES, 400);
    sendGet(2, SHARES, 1600);
    readPages(1, SHARES, 400);
    assertThat(findFailuresWithTruth()).isEmpty();

    sendGet(1, SHARES, 400);
    sendGet(2, SHARES, 1600);
    assertThat(findFailuresWithTruth()).containsExactly("1 of 5 labels {repeated at one node=1}");
  }

  /** Writes a batch of 2+2 pieces in each of two rows. */
  private void writeTwoStripes() {
    writePages(100, 200, 400, 800);
    sendPut(0, 100, 200);
    sendPut(1, 400, 800);
    sendPut(2, 1600, 3200);
    sendPut(3, 6400, 12_800);
  }

  private void writePages(long... slots) {
    startRound();
    for (long slot : slots) {
      instrumentation
          .observer()
          .onPageWritten(
              0,
              new PagePlacement(slot, 0, toLabels(slot, slot + 1, slot + 2, slot + 3), false),
              List.of());
    }
  }

  /** Rounds are ordered by their start times, which must therefore differ. */
  private void startRound() {
    long previousMicros = TruthEvent.getTimeMicros();
    while (TruthEvent.getTimeMicros() == previousMicros) {
      Thread.onSpinWait();
    }
    instrumentation.observer().onRoundStarted(0, 0);
  }

  private void readPages(int node, Response response, long... slots) {
    startRound();
    for (long slot : slots) {
      instrumentation.observer().onPageRead(0, slot, List.of(), false);
    }
    sendGet(node, response, slots);
  }

  private void sendGet(int node, Response response, long... labels) {
    sendRequest(node, new Request.Get(toLabels(labels)), response);
    logRequest(node, "get", labels);
  }

  private void sendPut(int node, long... labels) {
    sendRequest(
        node,
        new Request.Put(0, new Label(0, 0), toLabels(labels), new byte[512 * labels.length]),
        new Response.Done(NODE_STATE));
    logRequest(node, "put", labels);
  }

  private void sendRequest(int node, Request request, Response response) {
    instrumentation
        .transportDecorator()
        .apply((_, _, _, callback) -> callback.accept(response))
        .send(SyntheticTrace.createNode(node), request, 0, _ -> {});
  }

  private void logRequest(int node, String operation, long... labels) {
    long timeMicros = TruthEvent.getTimeMicros() + arrivalDelayMicros;
    batches.add(
        new Batch(
            node, timeMicros, "", operation, "", "", 0, "", 512, labels, labels, new long[0]));
  }

  private List<String> findFailuresWithTruth() throws IOException {
    return listFailures(RoundChecks.checkWithTruth(logs, GroundTruth.readDirectory(directory, 0)));
  }

  private List<String> findFaultTrafficFailures() throws IOException {
    GroundTruth truth = GroundTruth.readDirectory(directory, 0);
    return FaultChecks.checkFaultTraffic(new ProviderView(batches, truth), truth).stream()
        .filter(check -> !check.passed())
        .map(CheckResult::name)
        .toList();
  }

  private static List<String> listFailures(List<CheckResult> checks) {
    return checks.stream().filter(check -> !check.passed()).map(CheckResult::detail).toList();
  }
}
