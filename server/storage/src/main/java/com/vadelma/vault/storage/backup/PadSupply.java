package com.vadelma.vault.storage.backup;

import static com.vadelma.vault.storage.backup.BackupFormat.CELL_BYTES;
import static com.vadelma.vault.storage.backup.BackupFormat.PAD_ITEM_CELLS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.storage.backup.ItemHeader.PadRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps unused pads durable at all four providers, so that a batch needs only one provider, which
 * gets its closing share. A committed write is then answered although another provider has just
 * fallen silent. No cell joins two batches, even if the first one fails.
 */
final class PadSupply {
  /** The reserve covers the use of about this many ticks. */
  private static final int RESERVE_TICKS = 40;

  private static final int MIN_RESERVE_CELLS = 64;
  private static final int MAX_RESERVE_CELLS = 2048;

  /** Bounds one task and one burst on the leader's link, unless a log entry needs more. */
  static final int MAX_EXTENT_CELLS = 256;

  private final BackupContext context;
  private final Runnable onPadsReady;
  private final Backoff backoff;
  private final List<PadExtent> padExtents = new ArrayList<>();

  /** The cells that batches have taken lately, with an exponential decay. */
  private double recentCells;

  private static final class PadExtent {
    final BackupExtent extent;

    /** By provider. */
    final byte[][] pads;

    final int cellCount;
    int nextCell;
    boolean isDurable;

    /** Whether it serves only until other pads have replaced it. */
    boolean isOutdated;

    PadExtent(BackupExtent extent, int cellCount) {
      this.extent = extent;
      this.cellCount = cellCount;
      pads = new byte[Membership.PROVIDER_COUNT][cellCount * CELL_BYTES];
    }

    int countUnusedCells() {
      return cellCount - nextCell;
    }

    boolean isUsable() {
      return isDurable && extent.hasCompleteQuorums();
    }
  }

  /** Pads that a batch has taken. */
  record TakenPads(PadRange range, byte[][] pads) {
    /** Turns {@code sealed} into the share of {@code closingProvider}. */
    void applyPads(int closingProvider, byte[] sealed) {
      for (int provider = 0; provider < pads.length; provider++) {
        if (provider != closingProvider) {
          BackupFormat.xorBytes(pads[provider], range.firstCell() * CELL_BYTES, sealed);
        }
      }
    }
  }

  PadSupply(BackupContext context, Runnable onPadsReady) {
    this.context = context;
    this.onPadsReady = onPadsReady;
    backoff = new Backoff(context);
  }

  private int countCells(Predicate<PadExtent> condition) {
    return padExtents.stream().filter(condition).mapToInt(PadExtent::countUnusedCells).sum();
  }

  /** Returns whether the pads would cover {@code backlogCells} and a few more batches. */
  boolean hasEnoughPads(int backlogCells) {
    return countCells(PadExtent::isUsable) >= backlogCells + computeReserveCells() / 4;
  }

  private int computeReserveCells() {
    return Math.clamp((long) recentCells, MIN_RESERVE_CELLS, MAX_RESERVE_CELLS);
  }

  /** Returns the most cells that one batch can take. */
  int getLargestRun() {
    return padExtents.stream()
        .filter(PadExtent::isUsable)
        .mapToInt(PadExtent::countUnusedCells)
        .max()
        .orElse(0);
  }

  /** Takes at most {@link #getLargestRun} cells for a batch that ends at {@code lastPosition}. */
  TakenPads takePads(int cellCount, long lastPosition) {
    PadExtent source =
        padExtents.stream()
            .filter(pads -> pads.countUnusedCells() >= cellCount && pads.isUsable())
            .findFirst()
            .orElseThrow();
    // The rest of an earlier extent is too short, and would count as a reserve for ever.
    closeExtents(pads -> pads.nextCell > 0 && !pads.equals(source));
    var range = new PadRange(source.extent.name, source.nextCell);
    source.nextCell += cellCount;
    source.extent.lastPosition = Math.max(source.extent.lastPosition, lastPosition);
    recentCells += cellCount;
    return new TakenPads(range, source.pads);
  }

  /** Replaces the pads of which a batch has taken some, so that they can be deleted with it. */
  void retireUsedPads() {
    padExtents.forEach(pads -> pads.isOutdated |= pads.nextCell > 0);
  }

  /**
   * Drops the pads that are used up or badly stored, and writes new ones. Call it once per tick.
   *
   * @param backlogCells what the log entries that are not backed up need
   * @param entryCells what the first of them needs in one extent
   */
  void renewPads(int backlogCells, int entryCells) {
    recentCells -= recentCells / RESERVE_TICKS;
    for (PadExtent pads : padExtents) {
      pads.isOutdated |= pads.isDurable && (!pads.isUsable() || pads.extent.needsRewrite());
    }
    boolean isNeeded = backlogCells > 0 || context.isInUse();
    int targetCells = Math.min(MAX_RESERVE_CELLS, computeReserveCells() + backlogCells);
    boolean dropsOutdated =
        !isNeeded || countCells(pads -> pads.isDurable && !pads.isOutdated) >= targetCells;
    closeExtents(pads -> pads.countUnusedCells() == 0 || (pads.isOutdated && dropsOutdated));
    boolean lacksPads =
        countCells(pads -> !pads.isOutdated) < targetCells
            || padExtents.stream()
                .noneMatch(pads -> !pads.isOutdated && pads.countUnusedCells() >= entryCells);
    if (isNeeded
        && lacksPads
        && backoff.allowsAttempt()
        && BackupExtent.canWriteToAllProviders(context)) {
      writePads(Math.max(entryCells, Math.min(MAX_EXTENT_CELLS, 2 * targetCells)));
    }
  }

  private void closeExtents(Predicate<PadExtent> condition) {
    for (PadExtent pads : List.copyOf(padExtents)) {
      if (condition.test(pads)) {
        pads.extent.isOpen = false;
        padExtents.remove(pads);
      }
    }
  }

  private void writePads(int minCellCount) {
    int itemCount = Math.ceilDiv(minCellCount, PAD_ITEM_CELLS);
    var pads =
        new PadExtent(context.openExtent(0, BackupName.Kind.PADS), itemCount * PAD_ITEM_CELLS);
    for (byte[] providerPads : pads.pads) {
      context.random.nextBytes(providerPads);
    }
    padExtents.add(pads);
    pads.extent.putAtAllProviders(
        0,
        itemCount,
        pads.pads,
        isDurable -> {
          pads.isDurable = isDurable;
          if (isDurable) {
            backoff.reset();
            onPadsReady.run();
          } else {
            backoff.recordFailure();
            closeExtents(pads::equals);
          }
        });
  }
}
