package com.vadelma.vault.verification.faults;

import com.vadelma.vault.deployment.Polling;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.verification.instrumentation.Commands;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntUnaryOperator;

/**
 * The scripts of the scenarios in which one gateway is slow. It must lose its shard, the cluster's
 * report must name it and the cause, and the shard must return after the fault.
 */
final class SlowGatewaySteps {
  /** Calls that start within this time of a fault may fail. */
  private static final Duration HANDOVER_TIME = Duration.ofSeconds(5);

  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(10);
  private static final double LOSS_PROBABILITY = 0.36;
  private static final int RETRANSMISSION_MILLIS = 200;
  private static final int MAX_CARRIED_BYTES = 8 << 10;

  private final FaultyCluster cluster;
  private final RecordedRun run;
  private final HistoryRecorder recorder;
  private final GatewayChecks checks;
  private final String gateway;

  SlowGatewaySteps(
      FaultyCluster cluster, RecordedRun run, HistoryRecorder recorder, int gatewayIndex)
      throws IOException {
    this.cluster = cluster;
    this.run = run;
    this.recorder = recorder;
    checks =
        new GatewayChecks(cluster.getClusterFile(), run.getClient(), cluster.getGatewayNames());
    checks.waitUntilBalanced();
    gateway = cluster.getGatewayNames().get(gatewayIndex);
  }

  void delaySyncs() throws IOException, InterruptedException {
    runFaultProgram(
        "a synced write takes",
        "exec strace -f -qq -o /dev/null -e trace=fsync,fdatasync"
            + " -e inject=fsync,fdatasync:delay_enter=700ms -p \"$0\"");
  }

  /** Stops the gateway for 60% of the time, as a CPU quota does. */
  void throttleProcess() throws IOException, InterruptedException {
    runFaultProgram(
        "wait for a core",
        "while kill -STOP \"$0\"; do sleep 0.12; kill -CONT \"$0\"; sleep 0.08; done");
  }

  /** Delays requests as TCP does if a fifth of the packets is lost each way. */
  void losePackets() throws IOException, InterruptedException {
    delayTraffic(
        "a round trip to provider 0",
        _ ->
            ThreadLocalRandom.current().nextDouble() < LOSS_PROBABILITY
                ? RETRANSMISSION_MILLIS
                : 0);
  }

  void dropLargePuts() throws IOException, InterruptedException {
    delayTraffic(
        "large puts to provider 0",
        byteCount -> byteCount > MAX_CARRIED_BYTES ? RETRANSMISSION_MILLIS : 0);
  }

  private void delayTraffic(String cause, IntUnaryOperator delayMillis)
      throws IOException, InterruptedException {
    recorder.recordEvent("delay the traffic from " + gateway + " to provider 0");
    cluster
        .getNetwork()
        .delayTraffic(gateway, cluster.getNativeProviders().getFirst(), delayMillis);
    checkHandover(cause);
    cluster.unblockAllTraffic();
    checks.waitUntilBalanced();
  }

  /** {@code script} gets the gateway's process id as its argument 0. */
  private void runFaultProgram(String cause, String script)
      throws IOException, InterruptedException {
    String pid = String.valueOf(cluster.findPids().get(gateway));
    recorder.recordEvent("slow down " + gateway + ": " + script);
    Process program = new ProcessBuilder("sh", "-c", script, pid).inheritIO().start();
    try {
      checkHandover(cause);
    } finally {
      program.destroy();
      program.waitFor();
      Commands.runCommand("sh", "-c", "kill -CONT \"$0\"", pid);
    }
    checks.waitUntilBalanced();
  }

  private void checkHandover(String cause) throws IOException, InterruptedException {
    Thread.sleep(HANDOVER_TIME);
    long startNanos = recorder.getElapsedNanos();
    Thread.sleep(OBSERVATION_TIME);
    run.checkFailureRate(startNanos, _ -> true);
    if (checks.fetchReport().shards().stream().anyMatch(shard -> gateway.equals(shard.leader()))) {
      throw new CheckFailedException("SLOW_LEADER_HANDS_OVER: " + gateway + " still leads");
    }
    if (!Polling.waitUntil(OBSERVATION_TIME, () -> isNamed(cause))) {
      throw new CheckFailedException(
          "SLOW_GATEWAY_IS_NAMED: no warning has %s and '%s': %s"
              .formatted(gateway, cause, checks.fetchReport().warnings()));
    }
  }

  private boolean isNamed(String cause) {
    return checks.fetchReport().warnings().stream()
        .anyMatch(warning -> warning.startsWith("gateway " + gateway) && warning.contains(cause));
  }
}
