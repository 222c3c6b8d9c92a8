package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.records.RecordTable;
import com.vadelma.vault.directory.schedule.PlannedJob;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares replicas that start from checkpoints with one that applies every log entry. */
class CheckpointTest {
  private static final int CHECKPOINT_COUNT = 60;

  /** Covers several cycles of jobs. */
  private static final int FOLLOWED_ENTRY_COUNT = 600;

  private final ShardDriver driver = new ShardDriver(7);

  /** Records what a replica has reported. */
  private static final class EventLog implements DirectoryListener {
    final List<Object> events = new ArrayList<>();

    @Override
    public void onBlockLogged(int block, int writeIndex, int batchOffset, int byteCount) {
      events.add(List.of(block, writeIndex, batchOffset, byteCount));
    }

    @Override
    public void onBlockRemoved(int block) {
      events.add(~block);
    }

    @Override
    public void onBlockUnpinned(int block) {
      events.add(block);
    }

    @Override
    public void onArrayReleased(StoredArray array) {
      events.add(array);
    }

    @Override
    public void onLogExtentReleased(LogExtent extent) {
      events.add(extent);
    }
  }

  /** Applies {@code entry}, and returns all that the replica reported or now answers. */
  private static List<Object> applyEntry(ShardDirectory directory, byte[] entry) {
    var log = new EventLog();
    directory.setListener(log);
    boolean isApplied =
        directory.applyLogEntry(
            ShardDriver.TERM,
            LogEntryCodec.decodeLogEntry(entry),
            result -> log.events.add(describeResult(result)));
    assertThat(isApplied).isTrue();
    log.events.add(describeCounts(directory));
    return log.events;
  }

  private static Object describeResult(CommandResult result) {
    return switch (result) {
      case CommandResult.RoundTaken(TakenRound round) -> describeRound(round);
      case CommandResult.JobPlanned(PlannedJob job) -> describeJob(job);
      default -> result;
    };
  }

  private static LongArrayList describeRound(TakenRound round) {
    var values = LongArrayList.of(round.getFirstStep());
    for (int stepIndex = 0; stepIndex < round.getStepCount(); stepIndex++) {
      values.add(round.getBlock(stepIndex));
      values.add(round.getRealTiers(stepIndex));
    }
    for (int index = 0; index < round.getReadingStepCount() * Addresses.TIER_COUNT; index++) {
      values.add(round.getAddress(index / Addresses.TIER_COUNT, index % Addresses.TIER_COUNT));
    }
    return values;
  }

  private static List<Object> describeJob(PlannedJob job) {
    var values = new ArrayList<Object>();
    values.add(List.of(job.id(), job.provider(), job.tier(), job.isRefresh(), job.checksum()));
    values.add(List.of(job.planStep(), job.dueClock(), job.deadline()));
    for (PlannedJob.Input input : job.inputs()) {
      values.add(List.of(input.handle(), input.array(), BitSet.valueOf(input.readRanks())));
    }
    for (PlannedJob.Output output : job.outputs()) {
      values.add(List.of(output.name(), output.slotCount(), output.valueBytes()));
      values.add(List.of(ByteBuffer.wrap(output.padSeed()), IntArrayList.wrap(output.sources())));
      values.add(LongArrayList.wrap(output.evictions().steps()));
      values.add(IntArrayList.wrap(output.evictions().blocks()));
      values.add(IntArrayList.wrap(output.evictions().padRanks()));
      values.add(Arrays.deepHashCode(output.evictions().padSeeds()));
    }
    return values;
  }

  private static List<Object> describeCounts(ShardDirectory directory) {
    return List.of(
        directory.getClockMillis(),
        directory.isCreated(),
        directory.getRecordCount(),
        directory.getLiveBytes(),
        directory.getBodyBytes(),
        directory.getSavedResultCount(),
        directory.getBlockCount(),
        directory.getDirtyBlockCount(),
        directory.getStepCount(),
        directory.getWindowStart(),
        directory.getPublicBlockCount(),
        directory.getEvictionPeriod(),
        directory.getStepHeadroom(),
        directory.getOldestDirtyAgeCells(),
        directory.hasDirtyBlockBeforeRefresh(),
        directory.isRefreshing(),
        directory.isRefreshJobDue(),
        IntStream.range(0, 4).mapToObj(directory::isJobDue).toList(),
        IntStream.range(0, 4).mapToObj(directory::getClock).toList(),
        directory.getNextExtentCounter(),
        directory.getStoredSlotCount(),
        directory.getOldestKeyGeneration(),
        directory.getOldestExtentAgeMillis(),
        directory.getDamage().listExtents().size(),
        directory.getDamage().getIncompleteBlockCount());
  }

  private static List<Object> describeState(ShardDirectory directory) {
    var values = new ArrayList<>(describeCounts(directory));
    values.add(directory.getJobs().stream().map(CheckpointTest::describeJob).toList());
    values.add(directory.listWindowRounds().stream().map(CheckpointTest::describeRound).toList());
    values.add(List.of(directory.listLogExtents(), directory.getDamage().listExtents()));
    directory.forEachArray(values::add);
    var blocks = new LongArrayList();
    for (int partition = 0; partition < RecordTable.PARTITION_COUNT; partition++) {
      List<RecordTag> tags = new ArrayList<>(directory.listTags(partition));
      tags.sort(Comparator.comparingInt(RecordTag::low));
      for (RecordTag tag : tags) {
        RecordEntry entry = Objects.requireNonNull(directory.findRecord(tag));
        blocks.addAll(LongArrayList.of(entry.version(), entry.saltHigh(), entry.saltLow()));
        Arrays.stream(entry.blocks()).forEach(block -> describeBlock(directory, block, blocks));
      }
    }
    values.add(blocks);
    return values;
  }

  private static void describeBlock(ShardDirectory directory, int block, LongArrayList values) {
    long step = directory.getStepOfBlock(block);
    values.addAll(LongArrayList.of(block, directory.getBlockBytes(block), step));
    boolean isDirty = directory.isPinned(block) && step < 0;
    for (int shareIndex = 0; !isDirty && shareIndex < Addresses.PROVIDER_COUNT; shareIndex++) {
      values.add(directory.getTables().blocks.getAddress(block, shareIndex));
    }
  }

  private List<byte[]> recordEntries(int actionCount) {
    var entries = new ArrayList<byte[]>();
    driver.observers.add((entry, _, _, _) -> entries.add(entry));
    var reference = new ReferenceShard(driver);
    reference.badSlotProbability = 0.0005;
    driver.createShard(1, 0);
    var workload = new RandomWorkload(driver, 4000);
    for (int index = 1; index <= actionCount; index++) {
      workload.runAction();
      if (index % 700 == 0) {
        reference.returnSlots();
      }
      if (index == actionCount / 2) {
        driver.startRefresh();
      }
    }
    return entries;
  }

  @Test
  void replicaFromAnyCheckpointEqualsTheOthers() {
    List<byte[]> entries = recordEntries(6000);
    var starts = new TreeSet<>(List.of(0, 1, 2, 20, 40));
    driver.random.ints(CHECKPOINT_COUNT, 0, entries.size()).forEach(starts::add);
    var snapshots = new TreeMap<Integer, Snapshot>();
    var statesByIndex = new HashMap<Integer, List<Object>>();
    var events = new ArrayList<List<Object>>();
    var original = new ShardDirectory();
    for (int index = 0; index < entries.size(); index++) {
      if (starts.contains(index)) {
        snapshots.put(index, original.createSnapshot());
        statesByIndex.put(index, describeState(original));
      }
      events.add(applyEntry(original, entries.get(index)));
    }

    // The snapshots are written only now, so any change that reaches one shows.
    snapshots.forEach(
        (start, snapshot) -> {
          ShardDirectory replica = ShardDriver.loadSnapshot(snapshot);
          assertThat(describeState(replica).equals(statesByIndex.get(start)))
              .as("equal state at entry %d", start)
              .isTrue();
          int end = Math.min(entries.size(), start + FOLLOWED_ENTRY_COUNT);
          for (int index = start; index < end; index++) {
            assertThat(applyEntry(replica, entries.get(index))).isEqualTo(events.get(index));
          }
        });
  }

  @Test
  void replicaThatRestartsRepeatedlyEqualsTheOthers() {
    var replica = new ShardDirectory();
    int index = 0;
    for (byte[] entry : recordEntries(4000)) {
      applyEntry(replica, entry);
      if (index++ % 17 == 0) {
        replica = ShardDriver.loadSnapshot(replica.createSnapshot());
      }
    }
    assertThat(describeState(replica).equals(describeState(driver.directory))).isTrue();
  }

  @Test
  void replicaWithOtherDeadRanksDiffersAndHalts() {
    List<byte[]> entries = recordEntries(5000);
    var replica = new ShardDirectory();
    entries.subList(0, 2000).forEach(entry -> applyEntry(replica, entry));
    List<Object> expectedState = describeState(replica);
    SlotArray array =
        Objects.requireNonNull(replica.getTables().arrays.findCurrentArray(Addresses.TOP_LEVEL, 0));
    array.addDeadRank(array.computeLiveRanks().nextSetBit(0));

    assertThat(describeState(ShardDriver.loadSnapshot(replica.createSnapshot())))
        .isNotEqualTo(expectedState);
    assertThatThrownBy(
            () ->
                entries.subList(2000, entries.size()).forEach(entry -> applyEntry(replica, entry)))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("differs from the leader's");
  }

  @Test
  void checkpointOfAnotherFormatOrWithMissingBytesIsRefused() {
    driver.createShard(0, 0);
    byte[] bytes = ShardDriver.writeSnapshot(driver.directory.createSnapshot());
    assertThatThrownBy(() -> readCheckpoint(Arrays.copyOf(bytes, bytes.length - 1)))
        .isInstanceOf(IOException.class);
    bytes[bytes.length - 1] = 1;
    assertThatThrownBy(() -> readCheckpoint(bytes)).hasMessageContaining("unknown sections");
    bytes[0] = 3;
    assertThatThrownBy(() -> readCheckpoint(bytes)).hasMessageContaining("format version 3");
  }

  private static void readCheckpoint(byte[] bytes) throws IOException {
    ShardDirectory.readFrom(new DataInputStream(new ByteArrayInputStream(bytes)));
  }
}
