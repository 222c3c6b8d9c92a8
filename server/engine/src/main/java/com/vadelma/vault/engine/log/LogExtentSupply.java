package com.vadelma.vault.engine.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PadStream;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.JobScheduler;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens log extents and writes their pads ahead of the batches that need them. */
final class LogExtentSupply {
  private static final int MIN_SPARE_EXTENTS = 2;
  private static final int MAX_SPARE_EXTENTS = 6;

  /** The spare extents cover this time at the recent rate. */
  private static final long LEAD_NANOS = MILLISECONDS.toNanos(400);

  /**
   * A new leader's stores wait for its first extent. So that one has an eighth of the usual pads,
   * and is written before any other.
   */
  private static final int FIRST_EXTENT_CELLS = LogExtent.MAX_BATCH_CELLS;

  private static final long MAX_PAD_WRITE_NANOS = MILLISECONDS.toNanos(1000);

  private final LeaderContext context;
  private final Proposer proposer;
  private final ShardStorage storage;
  private final JobScheduler jobs;

  /** Those that have had no batch, in the order of their opening. */
  private final List<OpenLogExtent> spares = new ArrayList<>();

  private int openingCount;

  /** The first of the extents that are being opened, which a refresh will close. */
  private int supersededCount;

  private int nextClosingProvider;
  private int targetCount = MIN_SPARE_EXTENTS;
  private long lastTakeNanos;
  private int lastTakenCellCount = LogExtent.CELL_COUNT;
  private boolean isAwaitingFirstExtent = true;
  private boolean hasBackupCaughtUp;

  LogExtentSupply(
      LeaderContext context, Proposer proposer, ShardStorage storage, JobScheduler jobs) {
    this.context = context;
    this.proposer = proposer;
    this.storage = storage;
    this.jobs = jobs;
    nextClosingProvider = context.random.nextInt(Membership.PROVIDER_COUNT);
    lastTakeNanos = context.nanoTime() - LEAD_NANOS;
  }

  int countReadyCells() {
    return spares.stream()
        .filter(OpenLogExtent::hasAllPads)
        .mapToInt(open -> open.extent.cellCount())
        .sum();
  }

  boolean isAwaitingFirstExtent() {
    return isAwaitingFirstExtent;
  }

  /** Opens the missing extents, and returns whether one of them has the full size. */
  boolean openExtents() {
    if (isAwaitingFirstExtent) {
      if (spares.size() + openingCount == supersededCount && storage.isWritable()) {
        tryOpenExtent(FIRST_EXTENT_CELLS);
      }
      return false;
    }
    // A new leader's stores also wait for the backup's first batch, which more pads would delay.
    hasBackupCaughtUp |= storage.getBackup().canAnswerNewStore();
    boolean hasOpened = false;
    while (hasBackupCaughtUp
        && spares.size() + openingCount - supersededCount < limitSpareCount()
        && storage.isWritable()
        && tryOpenExtent(LogExtent.CELL_COUNT)) {
      hasOpened = true;
    }
    return hasOpened;
  }

  /** Kept extents can double a provider's space, so bursts then get no additional pads. */
  private int limitSpareCount() {
    return targetCount > MIN_SPARE_EXTENTS
            && context.directory.getDamage().countKeptExtents() > MAX_SPARE_EXTENTS
        ? MIN_SPARE_EXTENTS
        : targetCount;
  }

  private boolean tryOpenExtent(int cellCount) {
    var layouts = new ArrayList<Layout>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      Layout layout =
          provider == nextClosingProvider
              ? storage.selectCopyLayout(provider)
              : storage.selectStripeLayout(provider);
      if (layout == null) {
        return false;
      }
      layouts.add(layout);
    }
    openingCount++;
    proposer.enqueueCommand(
        new Command.OpenLog(
            context.getKeyring().getCurrentGeneration(), nextClosingProvider, layouts, cellCount),
        result -> writePads(((CommandResult.LogOpened) result).extent()));
    nextClosingProvider = (nextClosingProvider + 1) % Membership.PROVIDER_COUNT;
    return true;
  }

  private void writePads(LogExtent extent) {
    openingCount--;
    if (supersededCount > 0) {
      supersededCount--;
      return;
    }
    var open = new OpenLogExtent(extent);
    spares.add(open);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      if (provider != extent.closingProvider()) {
        byte[] seed = context.drawSeed(Command.SEED_BYTES);
        open.pads.add(new PadStream(seed));
        jobs.writeLogPads(
            extent.getPadArray(provider), seed, receipt -> onPadsWritten(open, receipt));
      }
    }
  }

  private void onPadsWritten(OpenLogExtent open, @Nullable WriteReceipt receipt) {
    if (receipt == null) {
      abandonExtent(open);
    } else {
      open.padReceipts.add(receipt);
    }
    isAwaitingFirstExtent &= receipt != null && !open.hasAllPads();
    context.requestPoll();
  }

  /** Returns an extent whose pads are durable, or null if there is none yet. */
  @Nullable OpenLogExtent takeExtent() {
    for (OpenLogExtent open : List.copyOf(spares)) {
      if (open.hasAllPads() && !hasDurablePads(open)) {
        abandonExtent(open);
      } else if (open.hasAllPads()) {
        spares.remove(open);
        long now = context.nanoTime();
        long fillNanos = (now - lastTakeNanos) * (LogExtent.CELL_COUNT / lastTakenCellCount);
        long extentsPerLead = Math.ceilDiv(LEAD_NANOS, Math.max(1, fillNanos));
        targetCount = Math.clamp(extentsPerLead + 1, MIN_SPARE_EXTENTS, MAX_SPARE_EXTENTS);
        paceLogPads(open.extent, fillNanos);
        lastTakenCellCount = open.extent.cellCount();
        lastTakeNanos = now;
        return open;
      }
    }
    jobs.setLogPadRate(JobRunner.UNLIMITED_RATE);
    return null;
  }

  /** Spreads the pads of an extent over most of the time that the last one took to fill. */
  private void paceLogPads(LogExtent extent, long intervalNanos) {
    long writeNanos = Math.clamp(intervalNanos * 3 / 4, 1, MAX_PAD_WRITE_NANOS);
    jobs.setLogPadRate(
        countReadyCells() == 0
            ? JobRunner.UNLIMITED_RATE
            : 1e9 * LogExtent.CELL_COUNT * extent.padBytes() / writeNanos);
  }

  /** A node that has restarted since its acknowledgement may have lost the pads. */
  boolean hasDurablePads(OpenLogExtent open) {
    for (WriteReceipt receipt : open.padReceipts) {
      if (!storage.isDurable(receipt)) {
        return false;
      }
    }
    return true;
  }

  /** Closes an extent after a fault, and charges its pads to the retry budget. */
  void abandonExtent(OpenLogExtent open) {
    if (!open.isClosed) {
      for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
        if (provider != open.extent.closingProvider()) {
          storage.recordWrite(open.extent.getPadArray(provider), null);
        }
      }
      closeExtent(open);
    }
  }

  void closeSpareExtents() {
    List.copyOf(spares).forEach(this::closeExtent);
    supersededCount = openingCount;
    if (context.nanoTime() - lastTakeNanos > LEAD_NANOS) {
      targetCount = MIN_SPARE_EXTENTS;
    }
  }

  /** Must follow the proposal of the extent's last batch. */
  void closeExtent(OpenLogExtent open) {
    if (!open.isClosed) {
      open.isClosed = true;
      spares.remove(open);
      proposer.enqueueCommand(new Command.CloseLog(open.extent.name()), _ -> {});
    }
  }
}
