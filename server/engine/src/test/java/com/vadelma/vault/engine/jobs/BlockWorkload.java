package com.vadelma.vault.engine.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PadExpander;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.core.Permutations;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.SlotList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Stores records of one block, takes rounds, and rebuilds blocks from the providers' slots. */
final class BlockWorkload {
  static final int ROUND_STEPS = 128;

  private final JobFixture fixture;
  private final ShardDirectory directory;
  private final PadExpander expander = new PadExpander();
  private long nextVersion = 1;

  BlockWorkload(JobFixture fixture) {
    this.fixture = fixture;
    directory = fixture.directory;
  }

  private static RecordTag getTag(int recordIndex) {
    return new RecordTag(recordIndex * 0x9e37_79b9_7f4a_7c15L, recordIndex);
  }

  /** Logs and writes back the records from {@code start} to before {@code end}. */
  void storeRecords(int start, int end) {
    for (int first = start; first < end; first += ROUND_STEPS) {
      logRecords(first, Math.min(end, first + ROUND_STEPS));
      takeRound();
    }
  }

  /** Makes the records dirty. Only the directory learns of the log extent. */
  void logRecords(int start, int end) {
    var writes = new ArrayList<LoggedWrite>();
    for (int index = start; index < end; index++) {
      int byteCount = index % 2 == 0 ? StoredArray.SHARE_BYTES : 20 + fixture.random.nextInt(980);
      writes.add(
          new LoggedWrite.Store(
              getTag(index),
              nextVersion++,
              0,
              0,
              1,
              0,
              byteCount,
              Precondition.NONE,
              null,
              IndexEntry.NONE));
    }
    List<Layout> layouts =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(_ -> new Layout(1, List.of(1, 2, 3), 0))
            .toList();
    var opened =
        (CommandResult.LogOpened)
            fixture.commitCommand(new Command.OpenLog(1, 0, layouts, LogExtent.CELL_COUNT));
    ExtentName name = opened.extent().name();
    fixture.commitCommand(new Command.AppendLog(name, 0, ROUND_STEPS, writes));
    fixture.commitCommand(new Command.CloseLog(name));
  }

  void deleteRecord(int recordIndex) {
    fixture.commitCommand(new Command.Delete(getTag(recordIndex), Precondition.NONE, null));
  }

  TakenRound takeRound(int... blocks) {
    return takeSteps(ROUND_STEPS, blocks);
  }

  TakenRound takeSteps(int stepCount, int... blocks) {
    fixture.runUntil(() -> directory.getStepHeadroom() >= stepCount);
    byte[] seed = fixture.context.drawSeed(Command.SEED_BYTES);
    var round = new Command.Round(seed, blocks.length, stepCount, blocks);
    return ((CommandResult.RoundTaken) fixture.commitCommand(round)).round();
  }

  void takeRoundsUntil(BooleanSupplier condition) {
    for (int count = 0; !condition.getAsBoolean(); count++) {
      assertThat(count).as("rounds").isLessThan(1000);
      takeRound();
    }
  }

  /** Checks that the four shares of every block, read from the providers, XOR to its contents. */
  void verifyAllBlocks() {
    takeRoundsUntil(() -> fixture.contentsByBlock.keySet().stream().noneMatch(directory::isPinned));
    int[] blocks = fixture.contentsByBlock.keySet().stream().mapToInt(block -> block).toArray();
    assertThat(blocks).hasSize(directory.getBlockCount()).isNotEmpty();
    for (int start = 0; start < blocks.length; start += ROUND_STEPS) {
      verifyBlocks(Arrays.copyOfRange(blocks, start, Math.min(blocks.length, start + ROUND_STEPS)));
    }
  }

  private void verifyBlocks(int[] blocks) {
    TakenRound round = takeRound(blocks);
    fixture.maxCompletedStep = round.getFirstStep();
    byte[][][] shares = new byte[Addresses.PROVIDER_COUNT][blocks.length][StoredArray.SHARE_BYTES];
    for (int tier = 0; tier < Addresses.TIER_COUNT; tier++) {
      xorShares(round, tier, shares[directory.getProviderOfTier(tier)]);
    }
    for (int step = 0; step < blocks.length; step++) {
      assertThat(round.getBlock(step)).isEqualTo(blocks[step]);
      byte[] contents = fixture.contentsByBlock.get(blocks[step]);
      byte[] expected = Arrays.copyOf(contents, StoredArray.SHARE_BYTES);
      assertThat(countEqualBytes(shares, step, -1, expected))
          .as("the right bytes of block %d", blocks[step])
          .isEqualTo(expected.length);
      for (int omitted = 0; omitted < shares.length; omitted++) {
        // Chance gives 4 of 1,008.
        assertThat(countEqualBytes(shares, step, omitted, expected)).isLessThan(40);
      }
    }
    fixture.maxCompletedStep = Long.MAX_VALUE;
    fixture.context.requestPoll();
  }

  /** Compares {@code expected} with the XOR of the step's shares, without one provider's. */
  private static int countEqualBytes(
      byte[][][] shares, int step, int omittedProvider, byte[] expected) {
    int count = 0;
    for (int offset = 0; offset < expected.length; offset++) {
      byte value = 0;
      for (int provider = 0; provider < shares.length; provider++) {
        value ^= provider == omittedProvider ? (byte) 0 : shares[provider][step][offset];
      }
      count += value == expected[offset] ? 1 : 0;
    }
    return count;
  }

  private void xorShares(TakenRound round, int tier, byte[][] rebuilt) {
    int[] steps =
        IntStream.range(0, rebuilt.length)
            .filter(step -> (round.getRealTiers(step) & 1 << tier) != 0)
            .toArray();
    var permutations = new Permutations(fixture.context);
    var slots = new SlotList(steps.length);
    for (int step : steps) {
      int address = round.getAddress(step, tier);
      StoredArray array = directory.getArray(Addresses.getHandle(address));
      int rank = Addresses.getRank(address);
      slots.addSlot(array, permutations.createPermutation(array).getPosition(rank));
    }
    var results = new ArrayList<int[]>();
    fixture
        .storage
        .getArrays()
        .readSlots(
            directory.getProviderOfTier(tier),
            slots,
            Priority.INTERACTIVE,
            (index, value, offset) ->
                expander.xorShare(
                    value,
                    offset,
                    slots.getArray(index).valueBytes(),
                    rebuilt[steps[index]],
                    0,
                    StoredArray.SHARE_BYTES),
            results::add);
    fixture.runUntil(() -> !results.isEmpty());
    assertThat(results.getFirst()).as("bad slots").isEmpty();
  }
}
