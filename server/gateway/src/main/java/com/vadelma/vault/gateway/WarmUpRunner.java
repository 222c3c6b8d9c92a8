package com.vadelma.vault.gateway;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.engine.LeaderWarmUp;
import com.vadelma.vault.gateway.monitoring.PrometheusShardMetrics;
import com.vadelma.vault.gateway.monitoring.ShardTaskMetrics;
import com.vadelma.vault.gateway.routing.HostedShard;
import com.vadelma.vault.shard.api.ShardStatus;
import com.vadelma.vault.storage.memory.MemoryProviders;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link LeaderWarmUp} once, when this process follows a large shard and has never led.
 */
final class WarmUpRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpRunner.class);

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Smaller shards, as in trials and tests, are not worth the CPU time of a warm-up. */
  private static final int MIN_RECORD_COUNT = 50_000;

  /** The warm-up holds about 200 MB, which fits into the quarter that a leader's cache may take. */
  private static final long MIN_HEAP_BYTES = 1L << 30;

  private final ReplicaServices services;
  private final Scheduler scheduler;
  private volatile boolean isRunning;
  private volatile boolean isCancelled;

  WarmUpRunner(ReplicaServices services, Scheduler scheduler) {
    this.services = services;
    this.scheduler = scheduler;
  }

  boolean isRunning() {
    return isRunning;
  }

  void start() {
    if (Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES) {
      scheduler.execute(() -> pollShards(false));
    }
  }

  @Override
  public void close() {
    isCancelled = true;
  }

  private void pollShards(boolean hasStarted) {
    // A leader's clients need the cores, and their requests compile the same code.
    if (hasShard(status -> status.leader() != null)) {
      isCancelled = true;
    } else if (!hasStarted && hasShard(status -> status.recordCount() >= MIN_RECORD_COUNT)) {
      isRunning = true;
      Thread.ofPlatform().daemon().name("warm-up").start(this::runWarmUp);
      pollShards(true);
    } else if (!hasStarted || isRunning) {
      scheduler.schedule(POLL_NANOS, () -> pollShards(hasStarted));
    }
  }

  private boolean hasShard(Predicate<ShardStatus> condition) {
    return services.frontEnd().getShards().getShards().stream()
        .map(HostedShard::getRecentStatus)
        .filter(Objects::nonNull)
        .anyMatch(condition);
  }

  private void runWarmUp() {
    LOG.info("Compiling a leader's code on shard {}, which is in memory", LeaderWarmUp.SHARD);
    long startNanos = System.nanoTime();
    var unexported = new PrometheusRegistry();
    var metrics = new PrometheusShardMetrics(unexported, MemoryProviders.createMembership(1));
    try (var resources = new Resources()) {
      var thread = new EventLoopScheduler(resources.addSocketLoop("warm-up-shard"));
      new LeaderWarmUp(
              new ShardTaskMetrics(unexported).timeTasks(thread),
              thread,
              metrics,
              metrics,
              services.postgresql()::combineWith)
          .runOperations(() -> isCancelled);
      LOG.info(
          "The warm-up has ended after {} ms",
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      isRunning = false;
    }
  }
}
