package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.engine.split.SplitCodec;
import com.vadelma.vault.engine.split.SplitReply;
import com.vadelma.vault.engine.split.SplitRequest;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitSimulationTest {
  /** {@code -Dsplit.seedMultiplier=10} runs ten times as many seeds. */
  private static final int SEED_MULTIPLIER = Integer.getInteger("split.seedMultiplier", 1);

  @ParameterizedTest
  @CsvSource({"NO_FAULTS, 1", "SURVIVABLE_FAULTS, 6", "GATEWAY_DATA_LOSS, 6"})
  void splitFinishesAndKeepsEveryInvariant(Scenario.Kind kind, long seedCount) {
    List<String> failures =
        LongStream.range(0, seedCount * SEED_MULTIPLIER)
            .parallel()
            .boxed()
            .flatMap(
                seed ->
                    SplitSimulation.runSeed(seed, kind, UnaryOperator.identity()).stream()
                        .map(violation -> "seed " + seed + " " + violation.formatReport()))
            .toList();

    assertThat(failures).isEmpty();
  }

  @ParameterizedTest(name = "{0} answered with {1} and no effect violates {2}")
  @CsvSource({
    "PutRecord, DONE, LINEARIZABLE",
    "RemoveRecord, DONE, DELETED_STAYS_DELETED",
    "PutResults, DONE, IDEMPOTENT_RESULT",
    "Activate, ACTIVE, DROP_FOLLOWS_ACTIVATION"
  })
  void checkersDetectAChildThatIgnoresARequest(String type, SplitReply.Status status, String rule) {
    byte[] reply = SplitCodec.encodeReply(SplitReply.of(status));
    assertViolation(
        rule,
        transport ->
            (child, request) ->
                SplitCodec.decodeRequest(request).body().getClass().getSimpleName().equals(type)
                    ? CompletableFuture.completedFuture(reply)
                    : transport.sendRequest(child, request));
  }

  @Test
  void checkerDetectsAnActivationWithoutAFreeze() {
    assertViolation(
        "ONE_SHARD_SERVES_A_HASH",
        transport -> (child, bytes) -> transport.sendRequest(child, replaceListing(bytes)));
  }

  @Test
  void checkerDetectsRecordsThatRemainInTheParent() {
    var root =
        new SeedCluster(
            0,
            random -> SplitSimulation.drawScenario(Scenario.Kind.NO_FAULTS, random),
            EngineDecorator.NONE);
    var cluster = new SplitCluster(root, UnaryOperator.identity());
    new SimulatedClients(root, new HistoryRecorder(0, root.events::getNowNanos), "r")
        .storeAllRecords(TimeUnit.SECONDS.toNanos(20));
    cluster.startSplit();

    assertThatThrownBy(cluster::checkRecordPlacement).hasMessageContaining("shard 0 holds");
  }

  private static byte[] replaceListing(byte[] bytes) {
    SplitRequest request = SplitCodec.decodeRequest(bytes);
    return request.body() instanceof SplitRequest.ListVersions
        ? SplitCodec.encodeRequest(
            new SplitRequest(request.session(), request.generation(), new SplitRequest.Activate()))
        : bytes;
  }

  private static void assertViolation(
      String rule, UnaryOperator<SplitEnvironment.Transport> decorator) {
    boolean isDetected =
        LongStream.range(0, 20)
            .mapToObj(seed -> SplitSimulation.runSeed(seed, Scenario.Kind.NO_FAULTS, decorator))
            .flatMap(List::stream)
            .anyMatch(violation -> violation.rule().equals(rule));

    assertThat(isDetected).as("a seed violates " + rule).isTrue();
  }
}
