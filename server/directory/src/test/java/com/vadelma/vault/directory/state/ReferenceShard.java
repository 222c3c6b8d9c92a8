package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.damage.JobDamage;
import com.vadelma.vault.directory.damage.MissingSlotReference;
import com.vadelma.vault.directory.damage.RankReference;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.schedule.PlannedJob;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Does what a leader and the providers do with a directory's results, on shares of 64 bits, and
 * checks them. Released extents are deleted at once.
 */
final class ReferenceShard implements DirectoryListener, ShardDriver.Observer {
  private final ShardDriver driver;
  private final SplittableRandom random = new SplittableRandom(0);
  private final Map<ExtentName, long[]> slotsByName = new HashMap<>();
  private final Map<ExtentName, BitSet> readRanksByName = new HashMap<>();

  /** The value and length of the block at each offset of each log extent. */
  private final Map<ExtentName, Map<Integer, LoggedBlock>> logsByName = new HashMap<>();

  private final List<LoggedBlock> batchBlocks = new ArrayList<>();
  private final Map<Integer, Long> expectedValues = new HashMap<>();
  private final Map<Integer, Long> pinnedValues = new HashMap<>();
  private final Map<Long, IntArrayList> blocksByVersion = new HashMap<>();
  private final Map<RecordTag, LoggedWrite.Store> storesByTag = new HashMap<>();

  /** The reads of a slot that had been read, which only an overflow permits. */
  long repeatedReadCount;

  long missCount;

  /** The probability that a read finds a slot bad. */
  double badSlotProbability;

  long removedReferenceCount;

  /** The bad slots that no retry has read yet. */
  final Set<SlotId> withheldSlots = new TreeSet<>();

  /** What the value of each pinned block lacks. */
  private final Map<Integer, List<MissingSlotReference>> pinnedReferences = new HashMap<>();

  private record LoggedBlock(
      int block, int writeIndex, int batchOffset, int byteCount, long value) {}

  ReferenceShard(ShardDriver driver) {
    this.driver = driver;
    driver.observers.add(this);
    driver.directory.setListener(this);
    driver.jobRunner = this::runJob;
  }

  @Override
  public void onBlockLogged(int block, int writeIndex, int batchOffset, int byteCount) {
    long value = random.nextLong();
    assertThat(expectedValues.put(block, value)).as("value of a free block").isNull();
    pinnedValues.put(block, value);
    batchBlocks.add(new LoggedBlock(block, writeIndex, batchOffset, byteCount, value));
  }

  @Override
  public void onBlockRemoved(int block) {
    assertThat(expectedValues.remove(block)).as("value of a removed block").isNotNull();
    pinnedValues.remove(block);
    pinnedReferences.remove(block);
  }

  @Override
  public void onBlockUnpinned(int block) {
    assertThat(pinnedValues.remove(block)).as("value of an unpinned block").isNotNull();
    pinnedReferences.remove(block);
  }

  @Override
  public void onArrayReleased(StoredArray array) {
    assertThat(slotsByName.remove(array.name())).as("slots of a released array").isNotNull();
    readRanksByName.remove(array.name());
  }

  @Override
  public void onLogExtentReleased(LogExtent extent) {
    assertThat(logsByName.remove(extent.name())).as("cells of a released extent").isNotNull();
  }

  @Override
  public void onApplied(byte[] entry, @Nullable Command command, CommandResult result, long nanos) {
    switch (result) {
      case CommandResult.LogOpened(LogExtent extent) ->
          logsByName.put(extent.name(), new HashMap<>());
      case CommandResult.Appended(List<Result> results)
          when command instanceof Command.AppendLog append ->
          recordBatch(append, results);
      case CommandResult.Deleted(Result deleted) when command instanceof Command.Delete delete -> {
        if (deleted.changesRecord()) {
          storesByTag.remove(delete.tag());
        }
      }
      case CommandResult.RoundTaken(TakenRound round) -> readRound(round);
      case CommandResult.JobPlanned(PlannedJob job) when command instanceof Command.Plan -> {
        for (PlannedJob.Input input : job.inputs()) {
          assertThat(BitSet.valueOf(input.readRanks()))
              .as("ranks that a job skips")
              .isEqualTo(readRanksByName.get(input.array().name()));
        }
      }
      default -> {}
    }
  }

  private void recordBatch(Command.AppendLog append, List<Result> results) {
    Map<Integer, LoggedBlock> log = Objects.requireNonNull(logsByName.get(append.extent()));
    Iterator<LoggedBlock> loggedBlocks = batchBlocks.iterator();
    for (int index = 0, offset = 0; index < results.size(); index++) {
      LoggedWrite write = append.writes().get(index);
      Result result = results.get(index);
      long version =
          switch (write) {
            case LoggedWrite.UploadPart part when result.equals(Result.APPLIED) -> part.version();
            case LoggedWrite.Store store when result.changesRecord() -> {
              storesByTag.put(store.tag(), store);
              yield store.version();
            }
            default -> Precondition.ABSENT;
          };
      int end = offset + write.byteCount();
      for (; version != Precondition.ABSENT && offset < end; offset += ShardDriver.BLOCK_BYTES) {
        LoggedBlock logged = loggedBlocks.next();
        assertThat(List.of(logged.writeIndex(), logged.batchOffset(), logged.byteCount()))
            .isEqualTo(List.of(index, offset, Math.min(ShardDriver.BLOCK_BYTES, end - offset)));
        log.put(append.firstCell() * ShardDriver.BLOCK_BYTES + offset, logged);
        blocksByVersion.computeIfAbsent(version, _ -> new IntArrayList()).add(logged.block());
      }
      offset = end;
    }
    assertThat(loggedBlocks.hasNext()).as("a block of no write").isFalse();
    batchBlocks.clear();
  }

  private void readRound(TakenRound round) {
    ShardDirectory directory = driver.directory;
    for (int stepIndex = 0; stepIndex < round.getReadingStepCount(); stepIndex++) {
      for (int tier = 0; tier < Addresses.TIER_COUNT; tier++) {
        int address = round.getAddress(stepIndex, tier);
        if (address != Addresses.NONE || tier >= Addresses.TOP_LEVEL) {
          StoredArray array = directory.getArray(Addresses.getHandle(address));
          assertThat(array.provider()).isEqualTo(directory.getProviderOfTier(tier));
          BitSet readRanks = Objects.requireNonNull(readRanksByName.get(array.name()));
          repeatedReadCount += readRanks.get(Addresses.getRank(address)) ? 1 : 0;
          readRanks.set(Addresses.getRank(address));
        }
      }
      if (round.getRealTiers(stepIndex) != 0) {
        int block = round.getBlock(stepIndex);
        long value = combineShares(directory, round, stepIndex);
        assertThat(value).as("value of a missed block").isEqualTo(expectedValues.get(block));
        var references =
            new ArrayList<>(
                directory.getDamage().listStepReferences(round.getFirstStep() + stepIndex));
        for (int tier = 0; tier < Addresses.TIER_COUNT; tier++) {
          if ((round.getRealTiers(stepIndex) & 1 << tier) != 0) {
            SlotId slot = directory.getSlotId(round.getAddress(stepIndex, tier));
            if (drawDamage(slot)) {
              references.add(new MissingSlotReference(slot, 0));
            }
          }
        }
        references.removeIf(reference -> !withheldSlots.contains(reference.slot()));
        pinnedReferences.put(block, references);
        assertThat(pinnedValues.put(block, value ^ computeCorrection(directory, references)))
            .as("pinned value of a missed block")
            .isNull();
        missCount++;
      }
    }
  }

  /** Returns whether a read of {@code slot} fails. At the limits, a leader repeats the read. */
  private boolean drawDamage(SlotId slot) {
    if (random.nextDouble() < badSlotProbability
        && driver
            .applyCommand(new Command.SetDamage(slot, SlotState.MISSING))
            .equals(CommandResult.APPLIED)) {
      withheldSlots.add(slot);
    }
    return !withheldSlots.isEmpty() && withheldSlots.contains(slot);
  }

  /** Lets all bad slots be read again. */
  void returnSlots() {
    for (SlotId slot : withheldSlots) {
      assertThat(driver.applyCommand(new Command.SetDamage(slot, SlotState.RETURNED)))
          .isEqualTo(CommandResult.APPLIED);
    }
    withheldSlots.clear();
    pinnedReferences.forEach(
        (block, references) ->
            pinnedValues.merge(
                block, computeCorrection(driver.directory, references), (a, b) -> a ^ b));
    pinnedReferences.clear();
  }

  private long computeCorrection(ShardDirectory directory, List<MissingSlotReference> references) {
    long correction = 0;
    for (MissingSlotReference reference : references) {
      StoredArray array = directory.findArray(reference.slot().counter());
      assertThat(array).as("array of a referenced slot").isNotNull();
      long[] slots = slotsByName.get(Objects.requireNonNull(array).name());
      correction ^= Objects.requireNonNull(slots)[reference.slot().rank()];
    }
    return correction;
  }

  private long combineShares(ShardDirectory directory, TakenRound round, int stepIndex) {
    long value =
        computeCorrection(
            directory, directory.getDamage().listStepReferences(round.getFirstStep() + stepIndex));
    for (int tier = 0; tier < Addresses.TIER_COUNT; tier++) {
      int address = round.getAddress(stepIndex, tier);
      long share = address == Addresses.NONE ? 0 : readSlot(directory, address);
      value ^= (round.getRealTiers(stepIndex) & 1 << tier) == 0 ? 0 : share;
    }
    return value;
  }

  private long readSlot(ShardDirectory directory, int address) {
    long[] slots = slotsByName.get(directory.getArray(Addresses.getHandle(address)).name());
    assertThat(slots).as("slots of a needed array").isNotNull();
    return Objects.requireNonNull(slots)[Addresses.getRank(address)];
  }

  private static long computePad(byte[] seed, int rank) {
    return new SplittableRandom(ByteBuffer.wrap(seed).getLong() + rank).nextLong();
  }

  private Command.Finish runJob(PlannedJob job) {
    ShardDirectory directory = driver.directory;
    var added = new ArrayList<RankReference>();
    var outputSlots = new ArrayList<long[]>();
    var zeroedRanks = new ArrayList<long[]>();
    for (PlannedJob.Output output : job.outputs()) {
      assertThat(output.slotCount() % StoredArray.SLOT_COUNT_UNIT).isZero();
      long[] slots = new long[output.slotCount()];
      Arrays.setAll(slots, rank -> computePad(output.padSeed(), rank));
      zeroedRanks.add(carrySources(job, outputSlots.size(), slots).toLongArray());
      evictBlocks(job, outputSlots.size(), slots, added);
      assertThat(slotsByName.put(output.name(), slots)).as("slots of a new name").isNull();
      readRanksByName.put(output.name(), new BitSet());
      outputSlots.add(slots);
    }
    List<RankReference> removed =
        directory.getDamage().listCarriedReferences(job.id()).stream()
            .filter(carried -> !withheldSlots.contains(carried.reference().slot()))
            .toList();
    for (RankReference carried : removed) {
      outputSlots.get(carried.outputIndex())[carried.rank()] ^=
          computeCorrection(directory, List.of(carried.reference()));
    }
    removedReferenceCount += removed.size();
    List<Layout> layouts = job.outputs().stream().map(_ -> ShardDriver.LAYOUT).toList();
    int paddedCount = directory.getDamage().computePaddedCount(job.id());
    assertThat(added.size() + removed.size())
        .as("references of a finish")
        .isLessThanOrEqualTo(paddedCount);
    var damage = new JobDamage(zeroedRanks, paddedCount, added, removed);
    return new Command.Finish(job.id(), job.listNames(), layouts, job.checksum(), damage);
  }

  private BitSet carrySources(PlannedJob job, int outputIndex, long[] slots) {
    var zeroedRanks = new BitSet();
    var inputByHandle = new HashMap<Integer, PlannedJob.Input>();
    job.inputs().forEach(input -> inputByHandle.put(input.handle(), input));
    int[] sources = job.outputs().get(outputIndex).sources();
    for (int rank = 0; rank < sources.length; rank++) {
      var input = Objects.requireNonNull(inputByHandle.get(Addresses.getHandle(sources[rank])));
      SlotId slot = driver.directory.getSlotId(sources[rank]);
      if (drawDamage(slot)) {
        slots[rank] = 0;
        zeroedRanks.set(rank);
      } else {
        slots[rank] = input.wasRead(slot.rank()) ? 0 : readSlot(driver.directory, sources[rank]);
      }
    }
    return zeroedRanks;
  }

  private void evictBlocks(
      PlannedJob job, int outputIndex, long[] slots, List<RankReference> added) {
    PlannedJob.Output output = job.outputs().get(outputIndex);
    PlannedJob.Evictions evictions = output.evictions();
    for (int index = 0; index < evictions.getCount(); index++) {
      int block = evictions.blocks()[index];
      if (driver.directory.getStepOfBlock(block) == evictions.steps()[index]) {
        int rank = output.getEvictionRank(index);
        slots[rank] = Objects.requireNonNull(pinnedValues.get(block));
        for (int pad = 0; pad < PlannedJob.PAD_COUNT; pad++) {
          slots[rank] ^=
              computePad(evictions.getPadSeed(index, pad), evictions.getPadRank(index, pad));
        }
        for (MissingSlotReference reference : pinnedReferences.getOrDefault(block, List.of())) {
          added.add(new RankReference(outputIndex, rank, reference));
        }
      }
    }
  }

  void checkAll(ShardDirectory directory) {
    checkRecords(directory);
    checkShares(directory);
    checkSingleReads();
    checkRefill(directory);
    checkInventory(directory);
  }

  void checkSingleReads() {
    assertThat(repeatedReadCount).as("slots that were read twice").isZero();
  }

  void checkRecords(ShardDirectory directory) {
    long liveBytes = 0;
    for (LoggedWrite.Store store : storesByTag.values()) {
      RecordEntry entry = Objects.requireNonNull(directory.findRecord(store.tag()));
      int byteCount = store.uploadedBytes() + store.byteCount();
      assertThat(new long[] {entry.version(), entry.saltHigh(), entry.saltLow(), entry.bodyBytes()})
          .containsExactly(store.version(), store.saltHigh(), store.saltLow(), store.bodyBytes());
      assertThat(IntArrayList.wrap(entry.blocks()).equals(blocksByVersion.get(store.version())))
          .as("the blocks of a record are those that it logged")
          .isTrue();
      assertThat(Arrays.stream(entry.blocks()).map(directory::getBlockBytes).sum())
          .isEqualTo(byteCount)
          .isEqualTo(entry.ciphertextBytes());
      liveBytes += byteCount;
    }
    assertThat(directory.getRecordCount()).isEqualTo(storesByTag.size());
    assertThat(directory.getLiveBytes()).isEqualTo(liveBytes);
    assertThat(directory.getBlockCount()).isEqualTo(expectedValues.size());
  }

  /** Checks that each block that is not pinned has four shares, at four providers. */
  void checkShares(ShardDirectory directory) {
    expectedValues.forEach(
        (block, expectedValue) -> {
          assertThat(directory.isPinned(block)).isEqualTo(pinnedValues.containsKey(block));
          if (!directory.isPinned(block)) {
            long value =
                computeCorrection(
                    directory, directory.getTables().damage.listBlockReferences(block));
            int providers = 0;
            for (int shareIndex = 0; shareIndex < Addresses.PROVIDER_COUNT; shareIndex++) {
              int address = directory.getTables().blocks.getAddress(block, shareIndex);
              value ^= readSlot(directory, address);
              providers |= 1 << directory.getArray(Addresses.getHandle(address)).provider();
            }
            assertThat(value).as("XOR of the four shares").isEqualTo(expectedValue);
            assertThat(providers).isEqualTo(0b1111);
          }
        });
  }

  /** Checks that a new leader can restore each pinned block from extents that are not released. */
  void checkRefill(ShardDirectory original) {
    ShardDirectory directory = ShardDriver.loadSnapshot(original.createSnapshot());
    directory.getTables().log.closeAllExtents();
    var restoredValues = new HashMap<Integer, Long>();
    for (TakenRound round : directory.listWindowRounds()) {
      for (int stepIndex = 0; stepIndex < round.getReadingStepCount(); stepIndex++) {
        long value = combineShares(directory, round, stepIndex);
        int block = round.getBlock(stepIndex);
        if (round.getRealTiers(stepIndex) != 0
            && directory.getStepOfBlock(block) == round.getFirstStep() + stepIndex) {
          restoredValues.put(block, value);
        }
      }
    }
    for (RetainedLog log : directory.listRetainedLogs()) {
      Map<Integer, LoggedBlock> cells = Objects.requireNonNull(logsByName.get(log.extent().name()));
      directory.forEachLoggedBlock(
          log,
          (block, offset, byteCount) -> {
            LoggedBlock logged = Objects.requireNonNull(cells.get(offset));
            assertThat(byteCount).isEqualTo(logged.byteCount());
            assertThat(restoredValues.put(block, logged.value())).as("a second source").isNull();
          });
    }
    var expected = new HashMap<>(expectedValues);
    expected.keySet().retainAll(pinnedValues.keySet());
    assertThat(restoredValues.equals(expected))
        .as("the refill restores all %d pinned blocks", pinnedValues.size())
        .isTrue();
  }

  void checkInventory(ShardDirectory directory) {
    var names = new HashSet<ExtentName>();
    directory.forEachArray(array -> names.add(array.name()));
    assertThat(names).as("stored arrays").isEqualTo(slotsByName.keySet());
    assertThat(directory.listLogExtents().stream().map(LogExtent::name))
        .containsExactlyInAnyOrderElementsOf(logsByName.keySet());
    names.addAll(logsByName.keySet());
    directory.getJobs().forEach(job -> names.addAll(job.listNames()));
    assertThat(names).allMatch(name -> directory.isReferenced(name.epoch(), name.counter()));
    assertThat(directory.getOldestExtentCounter())
        .isEqualTo(names.stream().mapToLong(ExtentName::counter).min().orElseThrow());
    assertThat(directory.getOldestKeyGeneration())
        .isEqualTo(names.stream().mapToInt(ExtentName::keyGeneration).min().orElseThrow());
  }
}
