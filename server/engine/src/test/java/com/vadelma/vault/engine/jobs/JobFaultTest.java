package com.vadelma.vault.engine.jobs;

import static com.vadelma.vault.engine.jobs.JobFixture.CLOSING_PROVIDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.DamageView;
import com.vadelma.vault.engine.jobs.JobFixture.SentRequest;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.memory.MemoryNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with one closing job that is planned and has not started. */
class JobFaultTest {
  private final JobFixture fixture = new JobFixture(PadFormat.FULL, 0);
  private final BlockWorkload workload = new BlockWorkload(fixture);
  private final List<MemoryNode> nodes = fixture.listNodes(CLOSING_PROVIDER);
  private PlannedJob job;

  @BeforeEach
  void planOneClosingJob() {
    workload.storeRecords(0, 900);
    // Otherwise a pad job would become due in the round of each closing job.
    workload.takeSteps(BlockWorkload.ROUND_STEPS / 2);
    do {
      fixture.maxCompletedStep = Long.MAX_VALUE;
      fixture.finishAllJobs();
      fixture.maxCompletedStep = fixture.directory.getStepCount();
      workload.storeRecords(900, 1000);
      fixture.advanceTime(Duration.ofMillis(10));
    } while (fixture.directory.getJobs().size() != 1 || !carriesAndEvicts(getOldestJob()));
    job = getOldestJob();
    fixture.startedJobs.clear();
    fixture.logEntries.clear();
    fixture.recordRequests();
  }

  private static boolean carriesAndEvicts(PlannedJob job) {
    PlannedJob.Output output = job.outputs().getFirst();
    return output.sources().length > 0 && output.evictions().getCount() > 0;
  }

  private PlannedJob getOldestJob() {
    return fixture.directory.getJobs().getFirst();
  }

  private void startJob() {
    fixture.maxCompletedStep = Long.MAX_VALUE;
    fixture.context.requestPoll();
    fixture.runUntil(() -> !fixture.startedJobs.isEmpty());
  }

  private List<String> listRequestedSlots() {
    var slots = new ArrayList<String>();
    for (SentRequest sent : fixture.requests) {
      if (sent.request() instanceof Request.GetSlots get) {
        slots.add(Arrays.toString(get.labelWords()) + Arrays.toString(get.masks()));
      }
    }
    return slots;
  }

  private Set<Label> listWrittenExtents() {
    return fixture.requests.stream()
        .map(SentRequest::request)
        .filter(JobFaultTest::isArrayPut)
        .map(request -> ((Request.Put) request).extent())
        .collect(Collectors.toSet());
  }

  private Set<Label> listStoredExtents() {
    return nodes.stream().flatMap(node -> node.listExtents().stream()).collect(Collectors.toSet());
  }

  /** Excludes write probes, so that a provider which rejects these puts looks healthy. */
  private static boolean isArrayPut(Request request) {
    return request instanceof Request.Put put
        && !put.extent().equals(Label.getWriteProbeExtent((int) put.owner()));
  }

  private void rejectArrayPuts(boolean isRejecting) {
    nodes
        .subList(0, 2)
        .forEach(node -> node.setRejectedRequests(request -> isRejecting && isArrayPut(request)));
  }

  @Test
  void tornAttemptIsDeletedAndRepeatedWithTheSameReadsUnderANewName() {
    rejectArrayPuts(true);
    startJob();
    fixture.runUntil(() -> !getOldestJob().listNames().equals(job.listNames()));
    List<String> firstReads = listRequestedSlots();
    Set<Label> tornExtents = listWrittenExtents();
    assertThat(listStoredExtents()).containsAll(tornExtents);
    fixture.requests.clear();
    rejectArrayPuts(false);
    fixture.finishAllJobs();

    assertThat(firstReads).isNotEmpty().containsExactlyElementsOf(listRequestedSlots());
    assertThat(listWrittenExtents()).hasSize(1).doesNotContainAnyElementsOf(tornExtents);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(listStoredExtents()).doesNotContainAnyElementsOf(tornExtents);
    workload.verifyAllBlocks();
  }

  @Test
  void newLeaderRenamesAnInheritedJobBeforeItWrites() {
    startJob();
    fixture.runUntil(() -> !listWrittenExtents().isEmpty());
    Set<Label> earlierExtents = listWrittenExtents();
    fixture.startLeader();
    fixture.requests.clear();
    fixture.finishAllJobs();

    assertThat(listWrittenExtents()).hasSize(1).doesNotContainAnyElementsOf(earlierExtents);
    assertThat(fixture.listCommands(Command.Finish.class).getFirst().names())
        .extracting(ExtentName::epoch)
        .containsExactly(fixture.context.epoch);
    workload.verifyAllBlocks();
  }

  @Test
  void stoppedLeaderSendsNoFurtherPut() {
    startJob();
    fixture.jobs.stop();
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(listWrittenExtents()).isEmpty();
  }

  @Test
  void outputThatLostItsNodesWhileAnEarlierJobRanIsWrittenAgain() {
    nodes.forEach(node -> node.setRejectedRequests(Request.GetSlots.class::isInstance));
    startJob();
    workload.takeRoundsUntil(() -> findPadJob() != null);
    int padProvider = findPadJob().provider();
    long padJobId = findPadJob().id();
    fixture.advanceTime(Duration.ofMillis(200));
    // A restart makes the acknowledgements of these nodes void.
    fixture.listNodes(padProvider).subList(0, 2).forEach(node -> node.restart(true));
    fixture.advanceTime(Duration.ofSeconds(5));
    nodes.forEach(node -> node.setRejectedRequests(_ -> false));
    fixture.finishAllJobs();

    assertThat(fixture.listCommands(Command.RetryJob.class))
        .extracting(Command.RetryJob::jobId)
        .containsExactly(padJobId);
    assertThat(fixture.listCommands(Command.Finish.class))
        .extracting(Command.Finish::jobId)
        .startsWith(job.id())
        .isSorted();
    workload.verifyAllBlocks();
  }

  @Test
  void writtenJobWaitsForNodesThatAreSilentForSomeSeconds() {
    nodes.forEach(node -> node.setRejectedRequests(Request.GetSlots.class::isInstance));
    startJob();
    workload.takeRoundsUntil(() -> findPadJob() != null);
    List<MemoryNode> silentNodes = fixture.listNodes(findPadJob().provider()).subList(0, 2);
    fixture.advanceTime(Duration.ofMillis(200));

    silentNodes.forEach(node -> node.setLink(MemoryNode.Link.SILENT));
    fixture.advanceTime(Duration.ofSeconds(3));
    nodes.forEach(node -> node.setRejectedRequests(_ -> false));
    fixture.advanceTime(Duration.ofSeconds(3));
    silentNodes.forEach(node -> node.setLink(MemoryNode.Link.UP));
    fixture.finishAllJobs();

    assertThat(fixture.listCommands(Command.RetryJob.class)).isEmpty();
    workload.verifyAllBlocks();
  }

  private PlannedJob findPadJob() {
    return fixture.directory.getJobs().stream()
        .filter(other -> other.provider() != CLOSING_PROVIDER)
        .findFirst()
        .orElse(null);
  }

  @Test
  void jobWaitsForBadSlotsAndRereadsThemWithABackoffWhileTheDamageTableIsFull() {
    fillDamageTable();
    nodes.forEach(node -> node.setForgedItems(_ -> true));
    startJob();
    fixture.advanceTime(Duration.ofMinutes(2));
    assertThat(listWrittenExtents()).isEmpty();
    fixture.requests.clear();
    fixture.advanceTime(Duration.ofMinutes(1));
    // The retries of the damaged log pads go to another provider.
    fixture.requests.removeIf(sent -> sent.provider() != CLOSING_PROVIDER);
    assertThat(listRequestedSlots()).hasSizeBetween(1, 200);

    nodes.forEach(node -> node.setForgedItems(_ -> false));
    fixture.finishAllJobs();
    workload.verifyAllBlocks();
  }

  /** Uses unwritten pads of log extents, which never return. */
  private void fillDamageTable() {
    DamageView damage = fixture.directory.getDamage();
    while (damage.countKeptExtents() < damage.getMaxKeptExtentCount()) {
      var layouts = IntStream.range(0, 4).mapToObj(fixture.storage::selectCopyLayout).toList();
      ExtentName name =
          ((CommandResult.LogOpened)
                  fixture.commitCommand(new Command.OpenLog(1, 0, layouts, LogExtent.CELL_COUNT)))
              .extent()
              .name();
      fixture.commitCommand(new Command.AppendLog(name, 0, 8, List.of()));
      fixture.commitCommand(new Command.CloseLog(name));
      var slot = new SlotId(name.counter(), 1, 0);
      fixture.commitCommand(new Command.SetDamage(slot, SlotState.MISSING));
    }
    fixture.requests.clear();
  }

  @Test
  void shardWithoutRequestsStopsRetryingAndResumesWithThem() {
    fixture.hasRecentRequests = false;
    rejectArrayPuts(true);
    startJob();
    fixture.advanceTime(Duration.ofMinutes(15));
    int attemptCount = fixture.startedJobs.size();
    fixture.advanceTime(Duration.ofMinutes(15));
    assertThat(attemptCount).isBetween(2, 12);
    assertThat(fixture.startedJobs).hasSize(attemptCount);

    rejectArrayPuts(false);
    fixture.hasRecentRequests = true;
    fixture.finishAllJobs();
    workload.verifyAllBlocks();
  }
}
