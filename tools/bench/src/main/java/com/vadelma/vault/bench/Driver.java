package com.vadelma.vault.bench;

import com.vadelma.vault.bench.CheckedOperations.Arrival;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Decides when operations are sent. Runs on the client's I/O threads from construction to stop. */
final class Driver {
  /** Operations that are due within this interval share one wake-up. */
  private static final long MIN_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** A generator that is late still reads responses after this many sends. */
  private static final int MAX_SENDS_PER_TICK = 256;

  private static final long IDLE_DELAY_MILLIS = 10;

  /** Counts the operations in flight and the generator loops that have not seen the stop. */
  private final AtomicInteger activeCount = new AtomicInteger();

  private volatile Measurement measurement = new Measurement();
  private volatile boolean stopped;
  private volatile long stopNanos;

  /** Poisson arrivals at {@code rate} per second, or else {@code clientCount} in a closed loop. */
  record Load(int rate, int clientCount) {
    static Load openLoop(int rate) {
      return new Load(rate, 0);
    }

    static Load closedLoop(int clientCount) {
      return new Load(0, clientCount);
    }

    String describeLoad() {
      return rate > 0 ? rate + "/s" : clientCount + " clients";
    }
  }

  Driver(
      List<ScheduledExecutorService> threads,
      SplittableRandom seeds,
      Load load,
      Function<RandomGenerator, Traffic> trafficFactory) {
    for (int index = 0; index < threads.size(); index++) {
      RandomGenerator random = seeds.split();
      var worker = new Worker(threads.get(index), random, trafficFactory.apply(random));
      if (load.rate() > 0) {
        activeCount.incrementAndGet();
        double arrivalsPerSecond =
            load.rate() * worker.traffic.getArrivalsPerOperation() / threads.size();
        worker.thread.execute(
            () -> worker.sendDueOperations(System.nanoTime(), 1e9 / arrivalsPerSecond));
      }
      for (int client = index; client < load.clientCount(); client += threads.size()) {
        activeCount.incrementAndGet();
        worker.thread.execute(worker::continueClosedLoop);
      }
    }
  }

  Measurement getMeasurement() {
    return measurement;
  }

  /** Attributes later operations to a new measurement, without a pause in the traffic. */
  Measurement beginMeasurement() {
    var next = new Measurement();
    measurement = next;
    return next;
  }

  /** Sends what is due by now, and waits for all answers; the client's timeouts bound the wait. */
  void stopAndDrain() throws InterruptedException {
    stopNanos = System.nanoTime();
    stopped = true;
    while (activeCount.get() > 0) {
      Thread.sleep(1);
    }
  }

  private final class Worker {
    final ScheduledExecutorService thread;
    final RandomGenerator random;
    final Traffic traffic;

    Worker(ScheduledExecutorService thread, RandomGenerator random, Traffic traffic) {
      this.thread = thread;
      this.random = random;
      this.traffic = traffic;
    }

    void sendDueOperations(long firstDueNanos, double meanIntervalNanos) {
      long nowNanos = System.nanoTime();
      long dueNanos = firstDueNanos;
      for (int count = 0; count < MAX_SENDS_PER_TICK && dueNanos - nowNanos <= 0; count++) {
        var arrival = new Arrival(measurement, dueNanos, random);
        arrival.measurement().recordSendLag(System.nanoTime() - dueNanos);
        CompletableFuture<?> operation = traffic.sendOperation(arrival);
        if (operation != null) {
          activeCount.incrementAndGet();
          operation.whenComplete((_, _) -> activeCount.decrementAndGet());
        }
        dueNanos += (long) (random.nextExponential() * meanIntervalNanos);
      }
      long nextDueNanos = dueNanos;
      if (stopped && nextDueNanos - stopNanos > 0) {
        activeCount.decrementAndGet();
        return;
      }
      long delayNanos =
          Math.max(nextDueNanos - nowNanos, MIN_TICK_NANOS) - (System.nanoTime() - nowNanos);
      thread.schedule(
          () -> sendDueOperations(nextDueNanos, meanIntervalNanos),
          Math.max(delayNanos, 1),
          TimeUnit.NANOSECONDS);
    }

    void continueClosedLoop() {
      if (stopped) {
        activeCount.decrementAndGet();
        return;
      }
      CompletableFuture<?> operation =
          traffic.sendOperation(new Arrival(measurement, System.nanoTime(), random));
      if (operation == null) {
        thread.schedule(this::continueClosedLoop, IDLE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      } else {
        operation.whenComplete((_, _) -> thread.execute(this::continueClosedLoop));
      }
    }
  }
}
