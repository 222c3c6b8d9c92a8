package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.records.BlockChain;
import com.vadelma.vault.directory.records.RecordEntry;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs random commands against {@link ReferenceShard}, and shows that its checks can fail. */
class ReferenceComparisonTest {
  private ShardDriver driver = new ShardDriver(1);
  private ReferenceShard reference = new ReferenceShard(driver);

  private void runActions(RandomWorkload workload, int actionCount) {
    for (int index = 1; index <= actionCount; index++) {
      workload.runAction();
      if (index % 400 == 0) {
        reference.checkAll(driver.directory);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void blocksSurviveGrowthAndShrinking(int closingProvider) {
    driver = new ShardDriver(closingProvider);
    reference = new ReferenceShard(driver);
    driver.createShard(closingProvider, 0);
    ShardDirectory directory = driver.directory;
    var workload = new RandomWorkload(driver, 18_000);
    runActions(workload, 15_000);
    assertThat(directory.getProviderOfTier(0)).isEqualTo(closingProvider);
    assertThat(directory.getPublicBlockCount()).isGreaterThan(30_000);
    assertThat(countPartitions(Addresses.TOP_LEVEL)).isEqualTo(16);
    assertThat(countPartitions(Addresses.TOP_LEVEL + 1)).isEqualTo(32);
    long peakSlotCount = countCurrentSlots();
    int peakBlockCount = directory.getPublicBlockCount();

    workload.recordCount = 300;
    IntStream.range(300, 18_000).forEach(index -> driver.deleteRecord(ShardDriver.getTag(index)));
    // The pad arrays' dummy slots shrink within two cycles, whose lengths were fixed before.
    long endClock = directory.getClock((closingProvider + 1) % 4) + 3L * peakBlockCount;
    while (directory.getClock((closingProvider + 1) % 4) < endClock) {
      runActions(workload, 400);
    }
    assertThat(directory.getPublicBlockCount()).isLessThan(3000);
    assertThat(countCurrentSlots()).isLessThan(peakSlotCount / 2);
    assertThat(directory.getOverflowCount()).isZero();
    assertThat(reference.missCount).isGreaterThan(30_000);
  }

  /** Leaves out the log and the retired arrays, which follow the traffic and any refresh. */
  private long countCurrentSlots() {
    ArrayTable arrays = driver.directory.getTables().arrays;
    return IntStream.range(0, Addresses.TIER_COUNT * Addresses.BUCKET_COUNT)
        .mapToObj(
            index ->
                arrays.findCurrentArray(index % Addresses.TIER_COUNT, index / Addresses.TIER_COUNT))
        .filter(Objects::nonNull)
        .distinct()
        .mapToLong(array -> array.getStoredArray().slotCount())
        .sum();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void referencesFollowBlocksUntilSlotsReturn(int seed) {
    driver = new ShardDriver(seed);
    reference = new ReferenceShard(driver);
    driver.createShard(seed, 0);
    var workload = new RandomWorkload(driver, 2000);
    reference.badSlotProbability = 0.002;
    for (int index = 0; index < 8; index++) {
      runActions(workload, 800);
      assertThat(driver.directory.getDamage().getIncompleteBlockCount()).isPositive();
      reference.returnSlots();
    }
    reference.badSlotProbability = 0;
    driver.runRefresh();
    reference.checkAll(driver.directory);
    assertThat(reference.removedReferenceCount).isGreaterThan(50);
    assertThat(driver.directory.getDamage().getIncompleteBlockCount()).isZero();
    assertThat(driver.directory.getDamage().listExtents()).isEmpty();
  }

  @Test
  void checkDetectsLostReference() {
    reference.badSlotProbability = 0.002;
    Tables tables = prepareShard();
    IntStream.range(0, 10_000).forEach(tables.damage::removeBlock);
    assertThatThrownBy(() -> reference.checkShares(driver.directory))
        .hasMessageContaining("XOR of the four shares");
  }

  private long countPartitions(int tier) {
    ArrayTable arrays = driver.directory.getTables().arrays;
    return IntStream.range(0, Addresses.BUCKET_COUNT)
        .mapToObj(bucket -> arrays.findCurrentArray(tier, bucket))
        .distinct()
        .count();
  }

  @Test
  void tinyShardStoresRecordsOf16Mib() {
    driver.createShard(2, 0);
    for (int index = 0; index < 3; index++) {
      driver.storeRecord(ShardDriver.getTag(index % 2), (16 << 20) + 300);
      reference.checkAll(driver.directory);
      driver.unpinAllBlocks();
    }
    int[] blocks = driver.getRecord(ShardDriver.getTag(1)).blocks();
    for (int start = 0; start < blocks.length; start += 512) {
      driver.takeRound(
          512, 512, Arrays.copyOfRange(blocks, start, Math.min(blocks.length, start + 512)));
    }
    reference.checkAll(driver.directory);
    assertThat(reference.missCount).isEqualTo(16_645);
    assertThat(driver.directory.getOverflowCount()).isZero();
  }

  @Test
  void overflowLosesNoBlock() {
    driver.observers.remove(reference);
    driver.observers.add(
        (entry, command, result, nanos) -> {
          // A slot that is read again is not marked, so the comparison of plans does not apply.
          if (!(command instanceof Command.Plan)) {
            reference.onApplied(entry, command, result, nanos);
          }
        });
    driver.createShard(0, 0);
    byte[] seed = new byte[Command.SEED_BYTES];
    for (int index = 0; index < 12_000; index++) {
      driver.appendWrite(driver.createStore(ShardDriver.getTag(index), 100));
      driver.takeRound(seed, 1, 1);
      // With one seed, all steps draw the same buckets, and all plans draw the same sequence.
      for (int provider = 0; provider < Addresses.PROVIDER_COUNT; provider++) {
        driver.applyCommand(new Command.Plan(seed, driver.drawBytes(64), provider, 0.05, 0));
      }
      driver.finishOldestJob();
    }
    driver.unpinAllBlocks();
    assertThat(driver.directory.getOverflowCount()).isGreaterThan(reference.repeatedReadCount);
    assertThat(reference.repeatedReadCount).isPositive();
    reference.checkShares(driver.directory);
    reference.checkRecords(driver.directory);
  }

  private Tables prepareShard() {
    driver.createShard(0, 0);
    runActions(new RandomWorkload(driver, 2000), 2000);
    return driver.directory.getTables();
  }

  private int findReadableBlock(Tables tables) {
    return IntStream.range(0, 5000).filter(tables.blocks::isReadable).findFirst().orElseThrow();
  }

  @Test
  void checkDetectsWrongAddress() {
    Tables tables = prepareShard();
    int block = findReadableBlock(tables);
    tables.blocks.setAddress(block, 2, tables.blocks.getAddress(block, 2) ^ 1);
    assertThatThrownBy(() -> reference.checkShares(driver.directory))
        .hasMessageContaining("XOR of the four shares");
  }

  @Test
  void checkDetectsSecondRead() {
    Tables tables = prepareShard();
    int address = driver.takeRound(1, 1).getAddress(0, Addresses.TOP_LEVEL);
    tables.arrays.getArrayOf(address).addDeadRank(Addresses.getRank(address));
    driver.takeRound(128, 128);
    assertThatThrownBy(reference::checkSingleReads).hasMessageContaining("read twice");
  }

  @Test
  void checkDetectsEarlyReleaseOfArray() {
    Tables tables = prepareShard();
    tables.arrays.releaseArrays(Long.MAX_VALUE, _ -> false, reference::onArrayReleased);
    assertThatThrownBy(() -> reference.checkRefill(driver.directory))
        .hasMessageContaining("no array has handle");
  }

  @Test
  void checkDetectsEarlyReleaseOfLogExtent() {
    Tables tables = prepareShard();
    tables.log.closeAllExtents();
    tables.log.releaseExtents(Long.MAX_VALUE, _ -> false, reference::onLogExtentReleased);
    assertThatThrownBy(() -> reference.checkRefill(driver.directory))
        .hasMessageContaining("the refill restores all");
  }

  @Test
  void checkDetectsWrongRecordAndUnreferencedArray() {
    Tables tables = prepareShard();
    driver.storeRecord(ShardDriver.getTag(0), 3000);
    RecordEntry entry = driver.getRecord(ShardDriver.getTag(0));
    var chain = new BlockChain(entry.blocks()[1], entry.blocks()[2], 1992);
    long version = entry.version();
    tables.records.putRecord(
        ShardDriver.getTag(0), entry, version, 1500, ~version, -version, chain, IndexEntry.NONE);
    assertThatThrownBy(() -> reference.checkRecords(driver.directory))
        .hasMessageContaining("the blocks of a record");

    tables.names.releaseName(driver.directory.listLogExtents().getLast().name());
    assertThatThrownBy(() -> reference.checkInventory(driver.directory))
        .hasMessageContaining("to match given predicate");
  }
}
