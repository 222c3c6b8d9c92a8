package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.WorkerFixture.Host;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.ShardMetrics.Counter;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs in other processes, in virtual time. */
class WorkerTest {
  private static final int RECORD_COUNT = 2500;
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(1);
  private static final Duration MAX_LATENCY = Duration.ofSeconds(2);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Outcome> failures = new ArrayList<>();
  private ShardFixture fixture;
  private WorkerFixture hosts;
  private int requestCount;
  private int answerCount;
  private long maxLatencyNanos;

  private void loadShard(PadFormat format, String... workerNames) {
    fixture = new ShardFixture(format);
    hosts = new WorkerFixture(fixture, workerNames);
    fixture.storeRecords(0, RECORD_COUNT, 1);
  }

  /** Sends fetches and stores on an open loop, until {@code condition} holds. */
  private void runLoadUntil(BooleanSupplier condition) {
    for (int count = 0; !condition.getAsBoolean(); count++) {
      assertThat(count).as("requests before the condition holds").isLessThan(60_000);
      // Stores take the records in turn, so that no two of one record overlap.
      boolean isStore = requestCount++ % 4 == 0;
      int id = isStore ? requestCount / 4 % RECORD_COUNT : random.nextInt(RECORD_COUNT);
      byte[] body = generateBody(requestCount, random.nextInt(4000));
      long startNanos = fixture.scheduler.nanoTime();
      fixture.submit(
          isStore ? createStore(id, body) : createFetch(id),
          outcome -> {
            answerCount++;
            maxLatencyNanos = Math.max(maxLatencyNanos, fixture.scheduler.nanoTime() - startNanos);
            if (outcome instanceof Outcome.Stored) {
              fixture.expectedBodies.put(id, body);
            } else if (!(outcome instanceof Outcome.Found)) {
              failures.add(outcome);
            }
          });
      fixture.scheduler.advanceTime(REQUEST_INTERVAL);
    }
  }

  private void runLoad(Duration duration) {
    long endNanos = fixture.scheduler.nanoTime() + duration.toNanos();
    runLoadUntil(() -> fixture.scheduler.nanoTime() >= endNanos);
  }

  private void runLoadUntilBusy(Host host) {
    runLoadUntil(() -> host.service.getRunningJobCount() > 0);
  }

  /** Also reads every record through a cold leader, and so from the arrays that jobs wrote. */
  private void checkNoRequestFailed() {
    fixture.runUntil(() -> answerCount == requestCount);
    assertThat(failures).isEmpty();
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(MAX_LATENCY);
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  private long countFinishedJobs(String name) {
    return hosts.getHost(name).service.getFinishedJobCount();
  }

  @ParameterizedTest
  @EnumSource
  void workersShareAllJobsAndLogPads(PadFormat format) {
    loadShard(format, "w0", "w1");
    int[] putCount = {0};
    fixture.providers.setRequestListener(
        (_, request) ->
            putCount[0] +=
                request instanceof Request.Put put
                        && put.stream().isBulk()
                        && put.stream().isShortLived()
                    ? 1
                    : 0);
    hosts.getHost("w0").putCount = 0;
    hosts.getHost("w1").putCount = 0;

    runLoad(Duration.ofSeconds(3));

    assertThat(hosts.getHost("w0").putCount + hosts.getHost("w1").putCount)
        .isGreaterThanOrEqualTo(putCount[0]);
    assertThat(countFinishedJobs("w0")).isGreaterThan(10).isLessThan(2 * countFinishedJobs("w1"));
    assertThat(countFinishedJobs("w1")).isLessThan(2 * countFinishedJobs("w0"));
    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isZero();
    checkNoRequestFailed();
  }

  enum Fault {
    KILLED,
    PAUSED,
    SLOW,
    CUT_OFF_FROM_PROVIDERS
  }

  private static void injectFault(Fault fault, Host host) {
    switch (fault) {
      case KILLED -> host.killProcess();
      case PAUSED -> host.pauseProcess(Duration.ofSeconds(4));
      case SLOW -> host.nanosPerRequest = Duration.ofMillis(200).toNanos();
      case CUT_OFF_FROM_PROVIDERS -> host.reachesProviders = false;
    }
  }

  @ParameterizedTest
  @EnumSource
  void faultOfOneWorkerAndThenOfAllCostsNoRequest(Fault fault) {
    loadShard(PadFormat.SEED, "w0", "w1");

    for (String name : List.of("w0", "w1")) {
      long abandonedCount = fixture.getCount(Counter.ABANDONED_JOBS);
      runLoadUntilBusy(hosts.getHost(name));
      injectFault(fault, hosts.getHost(name));
      runLoad(Duration.ofSeconds(3));
      assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isGreaterThan(abandonedCount);
    }

    assertThat(fixture.getCount(Counter.FAILED_JOBS)).isZero();
    checkNoRequestFailed();
  }

  @Test
  void pausedNodeAbandonsNoJobOfAHealthyWorker() {
    loadShard(PadFormat.SEED, "w0", "w1");
    // The wait for a straggler grows with the other nodes' latency.
    fixture.providers.setLatency((_, _) -> Duration.ofMillis(50).toNanos());
    runLoad(Duration.ofSeconds(1));

    fixture
        .providers
        .getNode(1)
        .pauseUntil(fixture.scheduler.nanoTime() + Duration.ofSeconds(9).toNanos());
    runLoad(Duration.ofSeconds(10));

    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isZero();
    checkNoRequestFailed();
  }

  @Test
  void shortPauseAbandonsNothing() {
    loadShard(PadFormat.SEED, "w0");
    runLoadUntilBusy(hosts.getHost("w0"));

    hosts.getHost("w0").pauseProcess(Duration.ofMillis(200));
    runLoad(Duration.ofSeconds(1));

    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isZero();
    checkNoRequestFailed();
  }

  @ParameterizedTest(name = "its job thread is slow, and not its link: {0}")
  @ValueSource(booleans = {false, true})
  void slowWorkerGetsFewerJobs(boolean isThreadSlow) {
    loadShard(PadFormat.SEED, "w0", "w1");
    long delayNanos = Duration.ofMillis(60).toNanos();
    hosts.getHost("w0").replyDelayNanos = isThreadSlow ? 0 : delayNanos;
    hosts.getHost("w0").jobTaskDelayNanos = isThreadSlow ? delayNanos : 0;
    runLoad(Duration.ofSeconds(2));
    long slowCount = countFinishedJobs("w0");
    long fastCount = countFinishedJobs("w1");

    runLoad(Duration.ofSeconds(4));

    assertThat(4 * (countFinishedJobs("w0") - slowCount))
        .isLessThan(countFinishedJobs("w1") - fastCount);
    checkNoRequestFailed();
  }

  @Test
  void pollTimeoutGrowsWithTheUsualLatency() {
    loadShard(PadFormat.SEED, "w0");
    hosts.getHost("w0").replyDelayNanos = Duration.ofMillis(60).toNanos();
    runLoad(Duration.ofSeconds(2));
    runLoadUntilBusy(hosts.getHost("w0"));

    hosts.getHost("w0").pauseProcess(Duration.ofMillis(450));
    runLoad(Duration.ofSeconds(1));

    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isZero();
    checkNoRequestFailed();
  }

  @Test
  void silentWorkerGetsNoJobForASecond() {
    loadShard(PadFormat.SEED, "w0");
    Host worker = hosts.getHost("w0");
    runLoadUntilBusy(worker);
    worker.pauseProcess(Duration.ofMillis(500));
    runLoad(Duration.ofMillis(600));
    long finishedCount = countFinishedJobs("w0");

    runLoad(Duration.ofMillis(650));
    assertThat(countFinishedJobs("w0")).isEqualTo(finishedCount);

    runLoadUntil(() -> countFinishedJobs("w0") > finishedCount);
    checkNoRequestFailed();
  }

  @Test
  void workersAreAddedRestartedAndDrainedUnderLoad() {
    loadShard(PadFormat.SEED);
    Host first = hosts.addHost("w0", hosts.workers);
    runLoadUntil(() -> countFinishedJobs("w0") > 0);
    first.killProcess();
    Host restarted = hosts.addHost("w0", hosts.workers);
    runLoadUntil(() -> countFinishedJobs("w0") > 0);
    Host added = hosts.addHost("w1", hosts.workers);
    runLoadUntil(() -> countFinishedJobs("w1") > 0);
    long abandonedCount = fixture.getCount(Counter.ABANDONED_JOBS);

    runLoadUntilBusy(restarted);
    hosts.workers.remove("w0");
    runLoadUntilBusy(added);
    added.service.startDraining();
    runLoad(Duration.ofSeconds(2));
    int putCount = restarted.putCount + added.putCount;
    runLoad(Duration.ofSeconds(1));

    assertThat(restarted.putCount + added.putCount).isEqualTo(putCount);
    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isEqualTo(abandonedCount);
    checkNoRequestFailed();
  }

  @Test
  void idleGatewaysRunTheJobsOnlyWhileNoWorkerDoes() {
    loadShard(PadFormat.SEED, "w0");
    hosts.addHost("g1", hosts.gateways);
    hosts.addHost("g2", hosts.gateways);
    runLoad(Duration.ofSeconds(1));
    assertThat(countFinishedJobs("g1") + countFinishedJobs("g2")).isZero();

    hosts.getHost("w0").killProcess();
    runLoad(Duration.ofSeconds(3));

    assertThat(countFinishedJobs("g1")).isPositive();
    assertThat(countFinishedJobs("g2")).isPositive();
    checkNoRequestFailed();
  }

  @Test
  void gatewayHelpsWhileAllWorkersHaveABacklog() {
    loadShard(PadFormat.SEED, "w0");
    hosts.addHost("g1", hosts.gateways);
    hosts.getHost("w0").jobTaskDelayNanos = Duration.ofMillis(60).toNanos();

    runLoad(Duration.ofSeconds(4));

    assertThat(countFinishedJobs("g1")).isPositive();
    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isZero();
    checkNoRequestFailed();
  }

  @Test
  void latePutsOfADeposedLeadersWorkerAreCollected() {
    loadShard(PadFormat.SEED, "w0", "w1");
    Host late = hosts.getHost("w0");
    late.nanosPerRequest = Duration.ofMillis(2).toNanos();
    int putCount = late.putCount;
    runLoadUntil(() -> late.service.getRunningJobCount() > 0 && late.putCount > putCount + 6);
    late.pauseProcess(Duration.ofSeconds(15));
    hosts.isLeaderIsolated = true;
    hosts.replaceRunner(hosts.createOtherTransport());
    fixture.restartFromCheckpoint();
    // The requests that the old leader had not answered may have taken effect.
    fixture.storeRecords(0, RECORD_COUNT, 2);
    fixture.scheduler.advanceTime(Duration.ofSeconds(5));
    assertThat(late.service.getRunningJobCount()).isPositive();
    long orphanCount = countOrphans();

    fixture.runUntil(() -> late.service.getRunningJobCount() == 0 || countOrphans() > orphanCount);
    fixture.scheduler.advanceTime(Duration.ofMillis(100));
    assertThat(countOrphans()).as("extents with late puts").isPositive();
    fixture.scheduler.advanceTime(Duration.ofSeconds(20));

    assertThat(late.service.getRunningJobCount()).isZero();
    assertThat(countOrphans()).isZero();
    fixture.restartFromCheckpoint();
    fixture.checkAllRecords();
  }

  @Test
  void jobOfASilentLeaderEndsWithItsLease() {
    loadShard(PadFormat.SEED, "w0");
    Host worker = hosts.getHost("w0");
    runLoadUntilBusy(worker);
    worker.nanosPerRequest = Duration.ofHours(1).toNanos();
    runLoad(Duration.ofMillis(300));
    hosts.isLeaderIsolated = true;

    runLoad(Duration.ofSeconds(1));
    assertThat(worker.service.getRunningJobCount()).isPositive();
    runLoad(Duration.ofSeconds(2));

    assertThat(worker.service.getRunningJobCount()).isZero();
    checkNoRequestFailed();
  }

  @Test
  void workerKeepsNoRequestAndRefusesAMalformedOne() {
    loadShard(PadFormat.SEED, "w0");
    byte[] request = {0, 1, 2, 3};
    var replies = new ArrayList<byte[]>();

    hosts.getHost("w0").service.handleRequest(request, replies::add);
    fixture.runUntil(() -> !replies.isEmpty());

    assertThat(replies).containsOnlyNulls();
    assertThat(request).containsOnly(0);
  }

  private long countOrphans() {
    ShardDirectory directory = fixture.shard.getDirectory();
    long count = 0;
    for (StorageMember member : fixture.membership.nodes()) {
      var labels = new ArrayLabels(fixture.keyring, 0, member.provider());
      for (Label extent : fixture.providers.getNode(member.id()).listExtents()) {
        long[] id = {extent.high(), extent.low()};
        labels.decodeLabels(id);
        boolean isArray = ArrayLabels.getIndex(id[1]) == ArrayLabels.EXTENT_INDEX;
        count += isArray && !directory.isReferenced(id[0], ArrayLabels.getCounter(id[1])) ? 1 : 0;
      }
    }
    return count;
  }

  @Test
  void workerWithOtherKeysGetsNoJobUntilItHasTheLeaders() {
    loadShard(PadFormat.SEED, "w0");
    Host worker = hosts.getHost("w0");
    runLoadUntilBusy(worker);
    Keyring previous = fixture.keyring;

    // The generations have equal numbers, as after a recovery from an old keyring.
    fixture.keyring = previous.addGeneration(new SecureRandom());
    worker.keyring = previous.addGeneration(new SecureRandom());
    runLoad(Duration.ofSeconds(2));
    long finishedCount = countFinishedJobs("w0");
    runLoad(Duration.ofSeconds(1));
    assertThat(countFinishedJobs("w0")).isEqualTo(finishedCount);

    worker.keyring = null;
    runLoadUntil(() -> countFinishedJobs("w0") > finishedCount + 10);
    checkNoRequestFailed();
  }

  @Test
  void pausedWorkerSurvivesTheRetirementOfItsJobsKeys() {
    loadShard(PadFormat.SEED, "w0");
    Host worker = hosts.getHost("w0");
    runLoadUntilBusy(worker);
    worker.pauseProcess(Duration.ofSeconds(50));
    fixture.keyring = fixture.keyring.addGeneration(new SecureRandom());
    int generation = fixture.keyring.getCurrentGeneration();
    runLoad(Duration.ofSeconds(1));
    fixture.runUntil(() -> fixture.shard.getDirectory().getOldestKeyGeneration() == generation);
    assertThat(worker.service.getRunningJobCount()).isPositive();

    fixture.keyring = fixture.keyring.retireGenerationsBefore(generation);
    fixture.runUntil(() -> worker.service.getRunningJobCount() == 0);

    long finishedCount = countFinishedJobs("w0");
    runLoadUntil(() -> countFinishedJobs("w0") > finishedCount + 10);
    checkNoRequestFailed();
  }

  @Test
  void workerDropsAJobBetweenItsReadsAndWritesWhenItsKeyIsRetired() {
    loadShard(PadFormat.SEED, "w0");
    Host worker = hosts.getHost("w0");
    worker.nanosPerRequest = Duration.ofMillis(3).toNanos();
    int getCount = worker.getCount;
    runLoadUntil(() -> worker.getCount > getCount);

    worker.keyring = fixture.keyring.addGeneration(new SecureRandom()).retireGenerationsBefore(2);
    worker.service.onKeyringChanged();
    runLoad(Duration.ofSeconds(1));

    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isPositive();
    checkNoRequestFailed();
  }

  @Test
  void workerWithAnOlderMembershipGetsNoJobOnNewNodes() {
    loadShard(PadFormat.SEED, "w0");
    Host worker = hosts.getHost("w0");
    worker.membership = fixture.membership;
    var nodes = new ArrayList<StorageMember>();
    for (StorageMember old : MemoryProviders.createMembership(6).nodes()) {
      nodes.add(copyNode(old, old.id(), true));
      nodes.add(copyNode(old, old.id() + 100, false));
    }

    fixture.membership = new Membership(2, List.of(), nodes);
    runLoad(Duration.ofSeconds(2));
    long finishedCount = countFinishedJobs("w0");
    worker.membership = null;
    runLoadUntil(() -> countFinishedJobs("w0") > finishedCount + 10);

    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isZero();
    assertThat(fixture.shard.getDirectory().getDamage().listExtents()).isEmpty();
    checkNoRequestFailed();
  }

  private static StorageMember copyNode(StorageMember node, int id, boolean isDraining) {
    String name = id == node.id() ? node.name() : "node-" + id;
    return new StorageMember(
        id, name, node.provider(), node.operator(), node.kind(), name, "", 0, isDraining);
  }

  @Test
  void leaderDecidesAboutAWorkersBadSlots() {
    loadShard(PadFormat.SEED, "w0");
    var forger = new SlotForger(fixture);
    forger.affectedGets = get -> get.trafficClass() == TrafficClass.BULK;
    fixture
        .shard
        .getDirectory()
        .forEachArray(
            array -> {
              if (array.provider() == 0) {
                for (int rank = 0; rank < 8; rank++) {
                  forger.forgeSlot(SlotId.forArray(array, rank));
                }
              }
            });

    runLoadUntil(() -> !fixture.shard.getDirectory().getDamage().listExtents().isEmpty());
    long finishedCount = fixture.getCount(Counter.FINISHED_JOBS);
    runLoadUntil(() -> fixture.getCount(Counter.FINISHED_JOBS) > finishedCount + 20);

    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isZero();
  }

  @Test
  void providerThatDelaysJobsEverywhereCausesBoundedRepeats() {
    // With few workers, their suspensions alone would end the repeats.
    loadShard(
        PadFormat.SEED,
        IntStream.range(0, 40).mapToObj(index -> "w" + index).toArray(String[]::new));
    var abandonedCounts = new ArrayList<Integer>();
    JobRunner runner = fixture.jobRunner;
    fixture.jobRunner =
        (job, rate, handler, onComplete) -> {
          abandonedCounts.add(job.abandonedCount());
          return runner.startJob(job, rate, handler, onComplete);
        };
    runLoad(Duration.ofSeconds(1));
    fixture.providers.setLatency(
        (_, request) ->
            request instanceof Request.GetSlots get && get.trafficClass() == TrafficClass.BULK
                ? Duration.ofHours(1).toNanos()
                : MemoryProviders.getDefaultLatencyNanos(request));

    fixture.scheduler.advanceTime(Duration.ofSeconds(60));
    long abandonedCount = fixture.getCount(Counter.ABANDONED_JOBS);
    fixture.scheduler.advanceTime(Duration.ofSeconds(200));

    assertThat(Collections.max(abandonedCounts)).isEqualTo(2);
    assertThat(fixture.getCount(Counter.ABANDONED_JOBS)).isEqualTo(abandonedCount);
  }
}
