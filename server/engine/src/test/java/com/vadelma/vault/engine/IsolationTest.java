package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Requester;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Two hospitals on one shard, in virtual time. Its jobs are slow, so they limit the steps per
 * second. All rates are measured in record bytes.
 */
class IsolationTest {
  /** Enables two more cases, which take 30 CPU-seconds each. */
  private static final String LONG_PROPERTY = "vadelma.longIsolationTests";

  private static final Requester NORTH = new Requester(10, Requester.Priority.INTERACTIVE);
  private static final Requester SOUTH = new Requester(11, Requester.Priority.INTERACTIVE);
  private static final int RECORD_COUNT = 6000;
  private static final byte[] BODY = new byte[1900];
  private static final byte[] ATTACHMENT = new byte[4 << 20];
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(3);
  private static final Duration MEASURED_TIME = Duration.ofSeconds(4);
  private static final long RETRY_NANOS = 200_000_000;

  /** The sustained rate, at which rounds do not wait for jobs, as a part of the saturated one. */
  private static final double SUSTAINED_FRACTION = 0.7;

  private enum Work {
    IMPORT,
    EXPORT,
    ATTACHMENTS
  }

  /** Of the interactive client. It has a shard of its own, since it leaves large rounds behind. */
  private static double saturatedRate;

  private final ShardFixture fixture =
      new ShardFixture(ShardSettings.DEFAULT.withPads(PadFormat.SEED), 3, 1);
  private final SplittableRandom random = new SplittableRandom(1);

  private int nextId;

  IsolationTest() {
    fixture.jobNanos = 60_100_000;
    Client loader =
        new Client(() -> createStore(nextId++ % RECORD_COUNT, BODY).withRequester(NORTH.toBulk()));
    loader.startClosedLoop(256);
    fixture.runUntil(() -> fixture.shard.getDirectory().getRecordCount() == RECORD_COUNT);
    loader.isStopped = true;
  }

  @BeforeAll
  static void measureInteractiveRate() {
    var test = new IsolationTest();
    saturatedRate = test.measureSaturatedRate(test.createInteractiveClient(), 1024);
  }

  private final class Client {
    final Supplier<Operation> operations;
    final List<Long> latencies = new ArrayList<>();
    long servedBytes;
    int refusalCount;
    boolean isStopped;

    Client(Supplier<Operation> operations) {
      this.operations = operations;
    }

    void startClosedLoop(int concurrency) {
      for (int count = 0; count < concurrency; count++) {
        sendOperation(true);
      }
    }

    void startOpenLoop(double bytesPerSecond) {
      if (!isStopped) {
        sendOperation(false);
        double gapNanos = random.nextExponential() * 1e9 * BODY.length / bytesPerSecond;
        fixture.scheduler.schedule((long) gapNanos, () -> startOpenLoop(bytesPerSecond));
      }
    }

    private void sendOperation(boolean repeats) {
      if (isStopped) {
        return;
      }
      Operation operation = operations.get();
      long startNanos = fixture.scheduler.nanoTime();
      fixture.submit(
          operation,
          outcome -> {
            boolean isServed =
                outcome instanceof Outcome.Stored || outcome instanceof Outcome.Found;
            if (isServed) {
              latencies.add(fixture.scheduler.nanoTime() - startNanos);
              servedBytes +=
                  operation instanceof Operation.Store store ? store.body().length : BODY.length;
            } else {
              refusalCount++;
            }
            if (repeats) {
              fixture.scheduler.schedule(isServed ? 0 : RETRY_NANOS, () -> sendOperation(true));
            }
          });
    }

    double getBytesPerSecond() {
      return (double) servedBytes / MEASURED_TIME.toSeconds();
    }

    double getP99Millis() {
      latencies.sort(null);
      return latencies.get((int) (0.99 * latencies.size())) / 1e6;
    }
  }

  private void runFor(Duration duration) {
    long endNanos = fixture.scheduler.nanoTime() + duration.toNanos();
    fixture.runUntil(() -> fixture.scheduler.nanoTime() >= endNanos);
  }

  /** Keeps the refusals of the warm-up. */
  private void measureClients(Client... clients) {
    runFor(WARM_UP_TIME);
    for (Client client : clients) {
      client.latencies.clear();
      client.servedBytes = 0;
    }
    runFor(MEASURED_TIME);
  }

  private double measureSaturatedRate(Client client, int concurrency) {
    client.startClosedLoop(concurrency);
    runFor(Duration.ofMillis(500));
    client.servedBytes = 0;
    runFor(Duration.ofSeconds(2));
    client.isStopped = true;
    double rate = client.servedBytes / 2.0;
    runFor(Duration.ofMillis(500));
    return rate;
  }

  private Operation drawStore() {
    return createStore(random.nextInt(RECORD_COUNT), BODY);
  }

  private Operation drawFetch() {
    return createFetch(random.nextInt(RECORD_COUNT));
  }

  private Client createInteractiveClient() {
    return new Client(
        () -> (random.nextInt(4) == 0 ? drawStore() : drawFetch()).withRequester(SOUTH));
  }

  private Client createBulkClient(Work work) {
    return new Client(
        () ->
            switch (work) {
              case IMPORT -> drawStore().withRequester(NORTH.toBulk());
              case EXPORT -> drawFetch().withRequester(NORTH.toBulk());
              case ATTACHMENTS -> createStore(RECORD_COUNT, ATTACHMENT).withRequester(NORTH);
            });
  }

  @Test
  void importGetsTheSpareCapacityAndAtMostDoublesTheP99() {
    checkIsolation(Work.IMPORT);
  }

  @Test
  @EnabledIfSystemProperty(named = LONG_PROPERTY, matches = "true")
  void attachmentsGetTheSpareCapacityAndAtMostDoubleTheP99() {
    checkIsolation(Work.ATTACHMENTS);
  }

  @Test
  @EnabledIfSystemProperty(named = LONG_PROPERTY, matches = "true")
  @ExpectedFailure(issue = "N-export-delays-misses", message = "the p99 beside")
  void exportGetsTheSpareCapacityAndAtMostDoublesTheP99() {
    checkIsolation(Work.EXPORT);
  }

  private void checkIsolation(Work work) {
    int concurrency = work == Work.ATTACHMENTS ? 1 : 1024;
    var other = new IsolationTest();
    double bulkRate = other.measureSaturatedRate(other.createBulkClient(work), concurrency);
    double rate = 0.5 * SUSTAINED_FRACTION * saturatedRate;
    Client interactive = createInteractiveClient();
    interactive.startOpenLoop(rate);
    measureClients(interactive);
    double baselineMillis = interactive.getP99Millis();

    Client bulk = createBulkClient(work);
    bulk.startClosedLoop(concurrency);
    measureClients(interactive, bulk);

    double spareFraction = bulk.getBytesPerSecond() / (bulkRate * (1 - rate / saturatedRate));
    System.out.printf(
        "%s: saturated %.0f, bulk alone %.0f, beside %.0f; p99 %.1f ms alone and %.1f ms beside it;"
            + " %.2f of the spare capacity%n",
        work,
        saturatedRate,
        bulkRate,
        bulk.getBytesPerSecond(),
        baselineMillis,
        interactive.getP99Millis(),
        spareFraction);
    assertThat(interactive.refusalCount).isZero();
    assertThat(spareFraction).isGreaterThanOrEqualTo(0.7);
    assertThat(interactive.getP99Millis())
        .as("the p99 beside %s", work)
        .isLessThanOrEqualTo(2 * baselineMillis);
  }

  /** Uses only stores, since cache hits take no virtual time and would inflate the goodput. */
  @Test
  void goodputHoldsAtThreeTimesTheSaturatedLoad() {
    double storeRate = measureSaturatedRate(new Client(this::drawStore), 1024);
    var overload = new Client(this::drawStore);
    overload.startOpenLoop(3 * storeRate);
    measureClients(overload);
    System.out.printf("goodput: %.2f%n", overload.getBytesPerSecond() / storeRate);
    assertThat(overload.refusalCount).isPositive();
    assertThat(overload.getBytesPerSecond()).isGreaterThan(0.9 * storeRate);
  }

  @Test
  void saturatingCredentialsGetEqualBytesWhateverTheirConcurrencyAndSizes() {
    byte[] document = new byte[20_000];
    var north = new Client(() -> createStore(random.nextInt(100), document).withRequester(NORTH));
    var south = new Client(() -> drawStore().withRequester(SOUTH));
    north.startClosedLoop(2000);
    south.startClosedLoop(500);
    runFor(Duration.ofSeconds(2));
    assertThat((double) south.servedBytes / north.servedBytes).isBetween(0.8, 1.25);
    assertThat(south.refusalCount).isZero();
  }

  @Test
  void attachmentsThatFillTheShardsMemoryRefuseNoOtherCredentialsDocument() {
    byte[] attachment = new byte[Operation.MAX_BODY_BYTES];
    var north = new Client(() -> createStore(RECORD_COUNT, attachment).withRequester(NORTH));
    var south = new Client(() -> createStore(0, new byte[100_000]).withRequester(SOUTH));
    north.startClosedLoop(12);
    south.startOpenLoop(5 * BODY.length);
    runFor(Duration.ofSeconds(2));
    assertThat(north.refusalCount).isPositive();
    assertThat(south.refusalCount).isZero();
    assertThat(south.latencies).isNotEmpty();
  }
}
