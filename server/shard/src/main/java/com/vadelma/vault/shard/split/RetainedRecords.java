package com.vadelma.vault.shard.split;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.shard.core.LeaderContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the passes of {@link RecordDropper} for finished handovers, one at a time, until they
 * retain no record. The directory does not say which do, so each leader checks them all.
 */
final class RetainedRecords {
  private static final long PASS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LeaderContext context;
  private final Function<Handover, RecordDropper> dropperFactory;

  /** The first is that of {@link #dropper}. */
  private final ArrayDeque<Handover> handovers;

  private @Nullable RecordDropper dropper;

  /** The handovers that wait for their next pass, outside {@link #handovers}. */
  private int waitingCount;

  RetainedRecords(
      LeaderContext context,
      List<Handover> finishedHandovers,
      Function<Handover, RecordDropper> dropperFactory) {
    this.context = context;
    this.dropperFactory = dropperFactory;
    handovers = new ArrayDeque<>(finishedHandovers);
  }

  void addHandover(Handover handover) {
    waitingCount++;
    context.schedule(
        PASS_INTERVAL_NANOS,
        () -> {
          waitingCount--;
          handovers.add(handover);
        });
  }

  boolean isComplete() {
    return handovers.isEmpty() && waitingCount == 0;
  }

  void runTick() {
    if (handovers.isEmpty()) {
      return;
    }
    if (dropper == null) {
      dropper = dropperFactory.apply(handovers.element());
    }
    dropper.runTick();
    if (dropper.isComplete()) {
      Handover handover = handovers.remove();
      if (dropper.hasRetainedRecord()) {
        addHandover(handover);
      }
      dropper = null;
    }
  }
}
