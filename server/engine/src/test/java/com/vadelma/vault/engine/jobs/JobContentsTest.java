package com.vadelma.vault.engine.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.PadStream;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.core.Permutations;
import com.vadelma.vault.engine.jobs.JobFixture.StartedJob;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.arrays.SlotList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What jobs read and write. */
class JobContentsTest {
  @ParameterizedTest
  @EnumSource
  void blocksSurviveEvictionsCarriesAndSplits(PadFormat padFormat) {
    var fixture = new JobFixture(padFormat, 0);
    var workload = new BlockWorkload(fixture);
    workload.storeRecords(0, 7000);
    workload.verifyAllBlocks();
    workload.storeRecords(1000, 2000);
    workload.takeRoundsUntil(() -> fixture.directory.getStepCount() > 40_000);
    workload.verifyAllBlocks();

    List<JobSpecification> splits =
        fixture.startedJobs.stream()
            .map(StartedJob::specification)
            .filter(job -> job.outputs().size() == 2)
            .filter(job -> job.outputs().stream().allMatch(output -> output.sources().length > 0))
            .toList();
    assertThat(splits).extracting(JobSpecification::provider).contains(0, 1, 2, 3);
    assertThat(splits).anyMatch(job -> job.inputs().size() == 3);
  }

  @Test
  void blockThatWasRemovedSinceThePlanBecomesADummy() {
    var fixture = new JobFixture(PadFormat.FULL, 0);
    var workload = new BlockWorkload(fixture);
    fixture.maxCompletedStep = 0;
    workload.storeRecords(0, 512);
    fixture.advanceTime(Duration.ofMillis(10));
    for (int record = 0; record < 100; record++) {
      workload.deleteRecord(record);
    }
    // These take the numbers of some of the removed blocks.
    workload.logRecords(600, 650);
    int plannedCount = fixture.directory.getJobs().size();
    fixture.startedJobs.clear();
    fixture.maxCompletedStep = Long.MAX_VALUE;
    fixture.finishAllJobs();

    assertThat(fixture.startedJobs).hasSize(plannedCount);
    assertThat(
            fixture.startedJobs.stream()
                .flatMap(job -> job.specification().outputs().stream())
                .flatMap(output -> output.blocks().stream())
                .toList())
        .anyMatch(Objects::isNull)
        .anyMatch(Objects::nonNull)
        .allMatch(block -> block == null || isStashedContents(fixture, block));
    workload.verifyAllBlocks();
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isStashedContents(JobFixture fixture, byte[] contents) {
    return fixture.contentsByBlock.entrySet().stream()
        .filter(entry -> fixture.directory.getStepOfBlock(entry.getKey()) >= 0)
        .anyMatch(entry -> entry.getValue() == contents);
  }

  @Test
  void jobsReadEveryUnreadSlotOnceWhetherOrNotItIsLive() {
    var fixture = new JobFixture(PadFormat.FULL, 0);
    var workload = new BlockWorkload(fixture);
    workload.storeRecords(0, 512);
    workload.verifyAllBlocks();
    fixture.finishAllJobs();
    fixture.startedJobs.clear();
    fixture.recordRequests();
    workload.takeRoundsUntil(() -> fixture.startedJobs.size() > 100);
    fixture.finishAllJobs();

    long slotCount = 0;
    long readByRoundsCount = 0;
    for (StartedJob job : fixture.startedJobs) {
      for (var input : job.specification().inputs()) {
        slotCount += input.array().slotCount();
        readByRoundsCount += Arrays.stream(input.readRanks()).map(Long::bitCount).sum();
      }
    }
    long requestedBytes = 0;
    for (JobFixture.SentRequest sent : fixture.requests) {
      requestedBytes +=
          sent.request() instanceof Request.GetSlots get ? get.countSelectedBytes() : 0;
    }
    assertThat(readByRoundsCount).isPositive();
    assertThat(requestedBytes).isEqualTo(1024 * (slotCount - readByRoundsCount));
  }

  @ParameterizedTest
  @EnumSource
  void logPadOfEachCellIsAtItsPermutedPosition(PadFormat padFormat) {
    var fixture = new JobFixture(padFormat, 0);
    int valueBytes = padFormat.getPadBytes();
    var name = new ExtentName(fixture.context.epoch, 1_000_000, 1);
    var pads =
        new StoredArray(
            name, 1, fixture.storage.selectStripeLayout(1), LogExtent.CELL_COUNT, valueBytes);
    byte[] seed = fixture.context.drawSeed(32);
    var receipts = new ArrayList<WriteReceipt>();
    fixture.jobs.writeLogPads(pads, seed, receipts::add);
    fixture.runUntil(() -> !receipts.isEmpty());
    assertThat(fixture.storage.isDurable(receipts.getFirst())).isTrue();

    var permutation = new Permutations(fixture.context).createPermutation(pads);
    var stream = new PadStream(seed);
    var slots = new SlotList(LogExtent.CELL_COUNT);
    byte[] expected = new byte[LogExtent.CELL_COUNT * valueBytes];
    for (int cell = 0; cell < LogExtent.CELL_COUNT; cell++) {
      slots.addSlot(pads, permutation.getPosition(cell));
      stream.copyValue(cell, valueBytes, expected, cell * valueBytes);
    }
    byte[] actual = new byte[expected.length];
    var results = new ArrayList<int[]>();
    fixture
        .storage
        .getArrays()
        .readSlots(
            1,
            slots,
            Priority.BULK,
            (cell, value, offset) ->
                System.arraycopy(value, offset, actual, cell * valueBytes, valueBytes),
            results::add);
    fixture.runUntil(() -> !results.isEmpty());
    assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
  }
}
