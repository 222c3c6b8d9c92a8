package com.vadelma.vault.directory.state;

import static com.vadelma.vault.directory.blocks.Addresses.NONE;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.schedule.PublicSizes;
import com.vadelma.vault.directory.schedule.SeedStream;

/** Takes the steps of one round. */
final class RoundApplier {
  private final Tables tables;
  private final BlockTable blocks;
  private final ArrayTable arrays;
  private final SeedStream random;
  private final int[] addresses;
  private final byte[] realTiers;

  private RoundApplier(Tables tables, int readingStepCount) {
    this.tables = tables;
    blocks = tables.blocks;
    arrays = tables.arrays;
    random = tables.random;
    addresses = new int[readingStepCount * Addresses.TIER_COUNT];
    realTiers = new byte[readingStepCount];
  }

  static CommandResult applyRound(Tables tables, Command.Round round) {
    if (round.seed().length != Command.SEED_BYTES
        || round.blocks().length > round.readingStepCount()
        || round.readingStepCount() > round.stepCount()
        || round.stepCount() <= 0
        || round.stepCount() > Math.min(Command.Round.MAX_STEPS, tables.jobs.getStepHeadroom())) {
      return CommandResult.REJECTED;
    }
    tables.sizes.countRound(
        round.readingStepCount(), round.stepCount(), tables.blocks.getBlockCount());
    TakenRound taken = new RoundApplier(tables, round.readingStepCount()).takeSteps(round);
    tables.window.addRound(taken, tables.log.getMinRetainedOffset());
    return new CommandResult.RoundTaken(taken);
  }

  private TakenRound takeSteps(Command.Round round) {
    int[] namedBlocks = round.blocks();
    for (int block : namedBlocks) {
      blocks.prefetchBlock(block);
    }
    random.setSeed(round.seed());
    long firstStep = tables.window.getStepCount();
    long maxAgeCells = PublicSizes.computeMaxDirtyAgeCells(tables.sizes.getEvictionPeriod());
    int[] takenBlocks = new int[round.stepCount()];
    for (int stepIndex = 0; stepIndex < takenBlocks.length; stepIndex++) {
      long step = firstStep + stepIndex;
      boolean isMiss = stepIndex < namedBlocks.length && blocks.isReadable(namedBlocks[stepIndex]);
      int block = isMiss ? namedBlocks[stepIndex] : tables.log.takeDirtyBlock(step, maxAgeCells);
      if (stepIndex < realTiers.length) {
        for (int shareIndex = 0; shareIndex < Addresses.PROVIDER_COUNT; shareIndex++) {
          selectSlots(stepIndex, shareIndex, isMiss ? getShareAddress(block, shareIndex) : NONE);
        }
      }
      if (isMiss) {
        tables.damage.moveReferencesToStep(block, step);
      }
      if (block != NONE) {
        blocks.assignStep(block, step);
        tables.jobs.addToStash(random.drawBucket(), step, block);
      }
      takenBlocks[stepIndex] = block;
    }
    return new TakenRound(firstStep, takenBlocks, addresses, realTiers);
  }

  private int getShareAddress(int block, int shareIndex) {
    int address = blocks.getAddress(block, shareIndex);
    if (address == NONE || !arrays.getArrayOf(address).isFinished()) {
      throw new IllegalStateException(
          "share " + shareIndex + " of an unpinned block is in no finished array");
    }
    return address;
  }

  /** Selects a slot in each array of the partition of {@code realAddress}, or of a random one. */
  private void selectSlots(int stepIndex, int shareIndex, int realAddress) {
    int bucket =
        realAddress == NONE ? random.drawBucket() : arrays.getArrayOf(realAddress).getFirstBucket();
    int lastTier = Addresses.TOP_LEVEL + shareIndex;
    for (int tier = shareIndex == 0 ? 0 : lastTier; tier <= lastTier; tier++) {
      SlotArray array = arrays.findCurrentArray(tier, bucket);
      int address;
      if (array == null) {
        address = NONE;
      } else if (array.getHandle() == Addresses.getHandle(realAddress)) {
        array.markRead(Addresses.getRank(realAddress));
        realTiers[stepIndex] |= (byte) (1 << tier);
        address = realAddress;
      } else {
        address = array.getAddress(selectUnusedRank(array));
      }
      addresses[stepIndex * Addresses.TIER_COUNT + tier] = address;
    }
  }

  private int selectUnusedRank(SlotArray array) {
    int rank = array.takeUnusedRank();
    if (rank != NONE) {
      return rank;
    }
    // The last slot is read again. It is not marked: if it is live, a job must still carry it.
    tables.sizes.countOverflow();
    return array.getStoredArray().slotCount() - 1;
  }
}
