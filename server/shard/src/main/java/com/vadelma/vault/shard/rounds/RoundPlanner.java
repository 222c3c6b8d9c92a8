package com.vadelma.vault.shard.rounds;

import static com.vadelma.vault.shard.core.RoundSizes.BULK_FLOOR_PAGES;
import static com.vadelma.vault.shard.core.RoundSizes.FULL_ROUND_PAGES;
import static com.vadelma.vault.shard.core.RoundSizes.GROUP_PAGES;
import static com.vadelma.vault.shard.core.RoundSizes.MAX_FRAGMENTS_PER_ROUND;
import static com.vadelma.vault.shard.core.RoundSizes.MAX_ROUND_PAGES;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.shard.store.pages.WriteCapacity;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The privacy policy: how many pages of each kind a round reads and writes. Each method is a pure
 * function of its arguments, and none of them names a page. docs/security.md says what each rule
 * hides.
 */
public class RoundPlanner {
  /**
   * While rounds are far apart, a round is padded up to this size, so that a store of three
   * fragments needs only one.
   */
  private static final int MAX_PADDED_ROUND_PAGES = 3 * GROUP_PAGES;

  private static final int QUIET_BULK_FRAGMENTS = 32;
  private static final int BUSY_BULK_FRAGMENTS = 256;

  /** The sweep only replaces cover until its backlog exceeds the least pad pool divided by this. */
  private static final int SWEEP_SLACK_DIVISOR = 4;

  /** A shard is quiet while its rounds serve fewer records than this on average. */
  private static final double QUIET_RECORDS_PER_ROUND = 1.5;

  /** The pages by which a sweep above its backlog limit may exceed the relocation pool's bound. */
  private static final int SWEEP_RESERVE_PAGES = 1024;

  /**
   * Live decoys fill a round to this many reads. The sweep's reads do not count, because a provider
   * recognizes them by age.
   */
  private static final int MIN_ANONYMOUS_PAGES = 12;

  private final int sweepSlackPages;

  public RoundPlanner(int minPadPoolSize) {
    sweepSlackPages = minPadPoolSize / SWEEP_SLACK_DIVISOR;
  }

  static boolean isQuiet(double meanRecordsPerRound) {
    return meanRecordsPerRound < QUIET_RECORDS_PER_ROUND;
  }

  /** Returns whether a record is so large that rounds grow for it, which shows its size. */
  static boolean isBulkTransfer(RoundShape.Load load) {
    return load.maxRemainingFragments()
        > (isQuiet(load.meanRecordsPerRound()) ? QUIET_BULK_FRAGMENTS : BUSY_BULK_FRAGMENTS);
  }

  /**
   * Returns the floor of the next round and whether it reads whole groups. A round with several
   * misses reads single pages, because each further group would add a whole floor of reads.
   */
  public RoundShape planShape(RoundShape.Load load) {
    return new RoundShape(
        isBulkTransfer(load) ? BULK_FLOOR_PAGES : GROUP_PAGES,
        GROUP_PAGES,
        isQuiet(load.meanRecordsPerRound()) && load.waitingFetches() <= 1);
  }

  /**
   * Returns the backlog above which the sweep causes rounds of its own. While stores are refused it
   * is 0, or an idle shard would refuse them indefinitely.
   */
  final long computeIdleBacklogLimit(boolean refusesStores) {
    return refusesStores ? 0 : (long) SWEEP_SLACK_DIVISOR * sweepSlackPages;
  }

  /** Returns the backlog that a busy round tolerates, which is larger on a congested link. */
  final long computeSweepSlack(int slotsInFlight, long deferrablePages) {
    return sweepSlackPages + (slotsInFlight >= FULL_ROUND_PAGES ? deferrablePages : 0);
  }

  /**
   * Returns what a busy round sweeps before it reads for clients. Above {@code backlogLimit} the
   * sweep outpaces the writes, or disk use would be unbounded.
   */
  final List<SweepStep> planLeadingSweep(
      int freePoolPages, int lastWrittenPages, long slackPages, long backlogLimit) {
    var steps = new ArrayList<SweepStep>(2);
    if (freePoolPages > -SWEEP_RESERVE_PAGES) {
      steps.add(SweepStep.addPages(lastWrittenPages + (long) GROUP_PAGES, backlogLimit, false));
    }
    if (freePoolPages > 0) {
      steps.add(SweepStep.addPages(GROUP_PAGES, slackPages, true));
    }
    return steps;
  }

  public ReadPlan planReads(RoundShape shape, ReadPlan.Inputs inputs) {
    int freePages =
        Math.clamp(inputs.freePoolPages() - (long) inputs.sweptPages(), 0, MAX_ROUND_PAGES);
    int expectedPages = inputs.sweptPages() + Math.min(freePages, inputs.waitingFetches());
    return new ReadPlan(
        freePages,
        computeFragmentQuota(Math.max(shape.floorPages(), expectedPages)),
        MIN_ANONYMOUS_PAGES,
        // Makes a quiet round with a store read a random group, as a miss does. The sweep's group
        // cannot serve as that cover, because a provider recognizes it by its age.
        shape.isQuiet() && inputs.isWritable() && inputs.hasStores() ? 1 : 0,
        inputs.isWritable() ? planTrailingSweep(shape, inputs, freePages) : List.of(),
        planStaggering(shape, inputs));
  }

  private List<SweepStep> planTrailingSweep(
      RoundShape shape, ReadPlan.Inputs inputs, int freePages) {
    var steps = new ArrayList<SweepStep>(3);
    boolean canAddGroups = shape.isQuiet() && freePages > 0;
    // Fills the floor with the sweep's pages. A quiet round adds a group if the sweep is behind.
    int addedPages = canAddGroups && inputs.backlogPages() > sweepSlackPages ? GROUP_PAGES : 0;
    steps.add(new SweepStep(shape.floorPages(), addedPages, Integer.MAX_VALUE, 0, true));
    // Adds urgent pages if one group in each round would miss the erasure deadline.
    if (inputs.urgentPagesPerRound() > GROUP_PAGES) {
      steps.add(
          new SweepStep(
              0,
              inputs.urgentPagesPerRound() - GROUP_PAGES,
              Math.min(MAX_ROUND_PAGES, inputs.freePoolPages()),
              Long.MAX_VALUE,
              true));
    }
    // Sweeps a full round if the backlog is large. Every round writes its floor, so reading only
    // the floor would not reduce the backlog.
    if (canAddGroups) {
      steps.add(
          new SweepStep(
              FULL_ROUND_PAGES,
              0,
              freePages,
              computeIdleBacklogLimit(inputs.refusesStores()),
              false));
    }
    return steps;
  }

  /**
   * Returns whether the round defers shares. A quiet round does not, because a single share would
   * stand out beside a group.
   */
  private static ReadPlan.Staggering planStaggering(RoundShape shape, ReadPlan.Inputs inputs) {
    if (inputs.mustFlushShares()) {
      return ReadPlan.Staggering.FLUSH;
    }
    return shape.isQuiet() ? ReadPlan.Staggering.NONE : ReadPlan.Staggering.DEFER;
  }

  /** Returns the most fragments of one record in a round of {@code roundPages}. */
  protected int computeFragmentQuota(int roundPages) {
    return Math.clamp(roundPages / GROUP_PAGES, 1, MAX_FRAGMENTS_PER_ROUND);
  }

  public WritePlan planWrites(RoundShape shape, WriteCapacity capacity, WritePlan.Demand demand) {
    int floor = shape.floorPages();
    int maxSlots =
        Math.min(capacity.freeSlots(), Math.min(MAX_ROUND_PAGES, capacity.windowSlots()));
    // Reserves up to a quarter of the round for pads, so that the pad pool grows even in full
    // rounds.
    int reservedPadSlots =
        countPadSlots(
            capacity, Math.min(maxSlots / 4, Math.max(0, maxSlots - floor - GROUP_PAGES)));
    int maxPages = Math.min(maxSlots - reservedPadSlots, capacity.availablePads());
    // Reserves up to three quarters for relocation. Otherwise stores could take every page, and
    // reads would stop once the relocation pool is full.
    int relocationPages = Math.min(demand.excessPages(), maxPages * 3 / 4);
    int expectedPages = demand.storePages() + relocationPages;
    int extraPages = shape.isQuiet() ? 0 : countExtraPages(demand, expectedPages, maxPages);
    return new WritePlan(
        maxSlots,
        maxPages,
        relocationPages,
        computeFragmentQuota(Math.max(floor, expectedPages + extraPages)),
        extraPages > 0 ? GROUP_PAGES : 0,
        shape.isQuiet() ? GROUP_PAGES : 1);
  }

  /**
   * Returns how many pages a round may add so that a record of a few fragments needs fewer rounds.
   * Relocations that are written early cost nothing; see journal/round-latency.md for padding.
   */
  private static int countExtraPages(WritePlan.Demand demand, int expectedPages, int maxPages) {
    int paddedPages = demand.areRoundsFarApart() ? Math.min(maxPages, MAX_PADDED_ROUND_PAGES) : 0;
    return Math.max(demand.earlyPages(), paddedPages - expectedPages);
  }

  /**
   * Returns how many slots of pads follow {@code pageCount} pages: at most as many as the pages or
   * one group, unless the pad pool is below its minimum.
   */
  final int planPadSlots(WritePlan plan, WriteCapacity capacity, int pageCount) {
    int maxPadSlots = capacity.needsPads() ? MAX_ROUND_PAGES : Math.max(GROUP_PAGES, pageCount);
    return countPadSlots(capacity, Math.min(plan.maxSlots() - pageCount, maxPadSlots));
  }

  /** Returns the slots of a round that writes only pads. */
  final int planPadRound(WriteCapacity capacity) {
    return countPadSlots(capacity, Math.min(MAX_ROUND_PAGES, capacity.freeSlots()));
  }

  /** Returns how many of the missing pads fit in {@code maxSlots}, in whole groups. */
  private static int countPadSlots(WriteCapacity capacity, int maxSlots) {
    int slotCount = Math.clamp(capacity.missingPads(), 0, maxSlots);
    return slotCount - slotCount % GROUP_PAGES;
  }

  /**
   * Returns the provider of a page's closing share. Consecutive fragments close at different
   * providers, so that none sees a run of equal age.
   *
   * @param fragment the page's first fragment of a larger record, if it has one
   */
  public int chooseClosingProvider(@Nullable PageEntry fragment, RandomGenerator random) {
    return fragment == null
        ? random.nextInt(Membership.PROVIDER_COUNT)
        : Math.floorMod(fragment.version() + fragment.fragmentIndex(), Membership.PROVIDER_COUNT);
  }
}
