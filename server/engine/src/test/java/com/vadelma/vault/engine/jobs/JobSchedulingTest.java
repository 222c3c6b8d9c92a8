package com.vadelma.vault.engine.jobs;

import static com.vadelma.vault.engine.jobs.JobFixture.CLOSING_PROVIDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.engine.jobs.JobFixture.SentRequest;
import com.vadelma.vault.engine.jobs.JobFixture.StartedJob;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.memory.MemoryProviders;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When jobs are planned, start and finish, in virtual time. */
class JobSchedulingTest {
  private static long countCommands(LogEntry entry, Class<? extends Command> type) {
    return entry.commands().stream().filter(type::isInstance).count();
  }

  @Test
  void jobSendsNothingUntilAllEarlierRoundsAreComplete() {
    var fixture = new JobFixture(PadFormat.FULL, 0);
    fixture.startedJobs.clear();
    fixture.maxCompletedStep = -1;
    new BlockWorkload(fixture).takeRoundsUntil(() -> !fixture.directory.getJobs().isEmpty());
    long planStep = fixture.directory.getJobs().getFirst().planStep();
    fixture.maxCompletedStep = planStep - 1;
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(fixture.startedJobs).isEmpty();

    fixture.maxCompletedStep = planStep;
    fixture.advanceTime(Duration.ofMillis(1));
    assertThat(fixture.startedJobs).isNotEmpty();
  }

  @Test
  void jobsRunSideBySideAndFinishInOneLogEntryBehindASlowOne() {
    var fixture = new JobFixture(PadFormat.FULL, 0);
    fixture.maxCompletedStep = -1;
    new BlockWorkload(fixture).takeRoundsUntil(() -> fixture.directory.getStepCount() >= 768);
    fixture.advanceTime(Duration.ofMillis(10));
    List<PlannedJob> jobs = fixture.directory.getJobs();
    assertThat(jobs)
        .extracting(PlannedJob::provider)
        .startsWith(CLOSING_PROVIDER)
        .contains(0, 1, 3);
    fixture.providers.setLatency(
        (node, request) ->
            (node.provider() == CLOSING_PROVIDER ? 20 : 1)
                * MemoryProviders.getDefaultLatencyNanos(request));
    fixture.startedJobs.clear();
    fixture.logEntries.clear();
    fixture.maxCompletedStep = Long.MAX_VALUE;
    fixture.finishAllJobs();

    long startNanos = fixture.startedJobs.getFirst().nanos();
    assertThat(fixture.startedJobs).hasSameSizeAs(jobs).allMatch(job -> job.nanos() == startNanos);
    assertThat(fixture.logEntries)
        .anyMatch(entry -> countCommands(entry, Command.Finish.class) > 1);
    assertThat(fixture.listCommands(Command.Finish.class))
        .extracting(Command.Finish::jobId)
        .containsExactlyElementsOf(jobs.stream().map(PlannedJob::id).toList());
  }

  @Test
  void nextJobOfARefreshIsPlannedInTheLogEntryOfTheFinish() {
    var fixture = new JobFixture(PadFormat.SEED, 0);
    fixture.finishAllJobs();
    fixture.logEntries.clear();
    fixture.commitCommand(new Command.StartRefresh());
    fixture.runUntil(() -> !fixture.directory.isRefreshing());
    assertThat(fixture.logEntries)
        .filteredOn(entry -> countCommands(entry, Command.Finish.class) > 0)
        .hasSizeGreaterThan(20)
        .allMatch(entry -> entry.commands().getLast() instanceof Command.Plan);
  }

  @Test
  void jobsThatBecomeDueTogetherArePlannedInOneLogEntry() {
    // Its 16 closing partitions are due every 64 steps, which is twice in each round.
    var fixture = new JobFixture(PadFormat.SEED, 25_600);
    fixture.logEntries.clear();
    var workload = new BlockWorkload(fixture);
    for (int round = 0; round < 8; round++) {
      workload.takeRound();
      fixture.advanceTime(Duration.ofSeconds(1));
    }
    fixture.logEntries.clear();
    workload.takeRound();
    fixture.advanceTime(Duration.ofMillis(2));
    assertThat(fixture.directory.getJobs())
        .filteredOn(job -> job.provider() == CLOSING_PROVIDER)
        .hasSize(2);

    fixture.finishAllJobs();
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.logEntries.clear();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(fixture.listCommands(Command.class)).as("commands of an idle shard").isEmpty();
  }

  @Test
  void pacedJobSpreadsItsPutsOverTime() {
    var fixture = new JobFixture(PadFormat.FULL, 60_000);
    fixture.isUrgent = false;
    fixture.recordRequests();
    StartedJob padJob = startFirstPadJob(fixture);
    fixture.finishAllJobs();

    long[] putNanos =
        fixture.requests.stream()
            .filter(sent -> sent.provider() == padJob.specification().provider())
            .filter(sent -> sent.request() instanceof Request.Put)
            .mapToLong(SentRequest::nanos)
            .toArray();
    assertThat(padJob.bytesPerSecond()).isLessThan(100e6);
    assertThat(putNanos[putNanos.length - 1] - putNanos[0]).isGreaterThan(20_000_000);
    assertThat(fixture.rateLimitRemovalCount).isZero();
  }

  @Test
  void urgentHostEndsThePacingOfRunningJobs() {
    var fixture = new JobFixture(PadFormat.SEED, 60_000);
    fixture.isUrgent = false;
    startFirstPadJob(fixture);
    fixture.isUrgent = true;
    fixture.advanceTime(Duration.ofNanos(1));
    assertThat(fixture.rateLimitRemovalCount).isPositive();
  }

  @Test
  void pacingEndsOneRoundBeforeTheDeadline() {
    var fixture = new JobFixture(PadFormat.FULL, 0);
    var workload = new BlockWorkload(fixture);
    fixture.isUrgent = false;
    fixture
        .listNodes(CLOSING_PROVIDER)
        .forEach(node -> node.setRejectedRequests(Request.GetSlots.class::isInstance));
    workload.takeRoundsUntil(() -> !fixture.directory.getJobs().isEmpty());
    PlannedJob job = fixture.directory.getJobs().getFirst();
    workload.takeRoundsUntil(
        () -> {
          fixture.advanceTime(Duration.ofMillis(100));
          return fixture.rateLimitRemovalCount > 0;
        });
    // At 1,280 steps a second, a quarter of 153 steps is less than a job's fixed 30 ms.
    assertThat(fixture.directory.getStepCount())
        .isGreaterThan((job.dueClock() + job.deadline()) / 2)
        .isEqualTo(job.deadline() - BlockWorkload.ROUND_STEPS);
  }

  /** Takes 1,280 steps a second, and returns when the job has just started. */
  private static StartedJob startFirstPadJob(JobFixture fixture) {
    var workload = new BlockWorkload(fixture);
    fixture.startedJobs.clear();
    while (true) {
      workload.takeRound();
      if (fixture.scheduler.runUntil(
          () -> fixture.startedJobs.stream().anyMatch(JobSchedulingTest::isPadJob),
          Duration.ofMillis(100))) {
        return fixture.startedJobs.stream()
            .filter(JobSchedulingTest::isPadJob)
            .findFirst()
            .orElseThrow();
      }
    }
  }

  private static boolean isPadJob(StartedJob job) {
    return job.specification().provider() != CLOSING_PROVIDER;
  }
}
