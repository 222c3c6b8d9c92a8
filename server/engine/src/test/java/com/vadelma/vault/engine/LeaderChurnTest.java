package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.createStore;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Background work under leaders that keep changing. */
class LeaderChurnTest {
  private final ShardFixture fixture = new ShardFixture(BackupFixture.createSettings(20, 60), 6, 1);

  private ShardDirectory getDirectory() {
    return fixture.shard.getDirectory();
  }

  private List<Label> listStoredExtents() {
    return fixture.membership.nodes().stream()
        .flatMap(node -> fixture.providers.getNode(node.id()).listExtents().stream())
        .distinct()
        .toList();
  }

  private void runColdLeaders(int leaderCount, Duration tenure, Runnable onStart) {
    for (int count = 0; count < leaderCount; count++) {
      fixture.restartFromCheckpoint();
      onStart.run();
      fixture.scheduler.advanceTime(tenure);
    }
  }

  @Test
  void erasureMeetsItsDeadlineAlthoughLeadersChangeEverySecond() {
    fixture.storeRecords(0, 300, 1);
    List<Label> earlierExtents = listStoredExtents();

    runColdLeaders(16, Duration.ofMillis(1250), () -> {});

    assertThat(listStoredExtents()).doesNotContainAnyElementsOf(earlierExtents);
    fixture.checkAllRecords();
  }

  @Test
  @ExpectedFailure(issue = "N-short-leaders-delay-erasure", message = "extents after the deadline")
  void erasureMeetsItsDeadlineAlthoughEachLeaderLastsUnderASecond() {
    fixture.storeRecords(0, 300, 1);
    List<Label> earlierExtents = listStoredExtents();

    runColdLeaders(25, Duration.ofMillis(800), () -> {});

    assertThat(listStoredExtents())
        .as("extents after the deadline")
        .doesNotContainAnyElementsOf(earlierExtents);
  }

  /** Makes every refill and job wait. Stores and rounds go on. */
  private void setBulkGetsDelayed(boolean isDelayed) {
    fixture.providers.setLatency(
        (_, request) ->
            isDelayed
                    && request instanceof Request.GetSlots get
                    && get.trafficClass() == TrafficClass.BULK
                ? Duration.ofHours(1).toNanos()
                : MemoryProviders.getDefaultLatencyNanos(request));
  }

  private void overwriteOneRecord() {
    for (int count = 0; count < 20; count++) {
      fixture.submit(createStore(1000, new byte[100_000]));
    }
  }

  @Test
  void windowAndDiskUseStayBoundedWhileNoLeaderFinishesItsRefill() {
    fixture.storeRecords(0, 300, 1);
    setBulkGetsDelayed(true);
    runColdLeaders(16, Duration.ofMillis(700), this::overwriteOneRecord);
    long stepCount = getDirectory().getStepCount();
    int extentCount = listStoredExtents().size();

    runColdLeaders(12, Duration.ofMillis(700), this::overwriteOneRecord);

    assertThat(getDirectory().getStepCount()).isEqualTo(stepCount);
    assertThat(listStoredExtents().size()).isLessThanOrEqualTo(extentCount + 16);
    setBulkGetsDelayed(false);
    runColdLeaders(1, Duration.ofSeconds(2), this::overwriteOneRecord);
    fixture.storeRecords(0, 10, 2);
    fixture.checkAllRecords();
  }

  /** Each store replaces a dirty version, so none of them needs a step. */
  @Test
  void overwritesOfOneRecordNeverWaitForTheLimitOfTheRetainedLog() {
    List<Operation.Store> stores = Collections.nCopies(4, createStore(0, new byte[100_000]));
    for (int count = 0; count < 100; count++) {
      assertThat(fixture.executeAll(stores)).hasOnlyElementsOfType(Outcome.Stored.class);
      assertThat(getDirectory().getRetainedLogCells())
          .isLessThan(8 * getDirectory().getMaxLogAgeCells() - 2 * LogExtent.MAX_BATCH_CELLS);
    }
  }
}
