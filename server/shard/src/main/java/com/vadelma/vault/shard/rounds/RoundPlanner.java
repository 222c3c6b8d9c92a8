package com.vadelma.vault.shard.rounds;

import static com.vadelma.vault.shard.core.RequestSizes.BULK_FLOOR_PAGES;
import static com.vadelma.vault.shard.core.RequestSizes.FULL_REQUEST_PAGES;
import static com.vadelma.vault.shard.core.RequestSizes.GROUP_PAGES;
import static com.vadelma.vault.shard.core.RequestSizes.MAX_FRAGMENTS_PER_ROUND;
import static com.vadelma.vault.shard.core.RequestSizes.MAX_LOG_FLOOR_PAGES;
import static com.vadelma.vault.shard.core.RequestSizes.MAX_REQUEST_PAGES;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.store.pages.WriteCapacity;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The privacy policy: how many pages of each kind a read round, a log batch and a flush have. Each
 * method is a pure function of its arguments, and none of them names a page.
 * docs/concepts/security.md says what each rule hides.
 */
public class RoundPlanner {
  /** A record of more fragments moves in bulk, which shows its size. */
  private static final int BULK_FRAGMENTS = 32;

  /** The same for the reads of a busy shard, whose rounds carry more fragments each. */
  private static final int BUSY_BULK_FRAGMENTS = 256;

  /** The part of the stores' credit that a bulk transfer leaves to other stores. */
  private static final int RESERVED_STORE_PAGES = 2 * MAX_REQUEST_PAGES;

  /** A shard is quiet while its rounds serve fewer records than this on average. */
  private static final double QUIET_RECORDS_PER_ROUND = 1.5;

  /** Live decoys fill a round to this many reads. */
  private static final int MIN_ANONYMOUS_PAGES = 12;

  static boolean isQuiet(double meanRecordsPerRound) {
    return meanRecordsPerRound < QUIET_RECORDS_PER_ROUND;
  }

  /** Returns whether a store and a miss each cause both a log batch and a read round. */
  public boolean hidesOperationType(double meanRecordsPerRound) {
    return isQuiet(meanRecordsPerRound);
  }

  /** Returns whether a record is so large that read rounds grow for it. */
  static boolean isBulkTransfer(RoundShape.Load load) {
    return load.maxRemainingFragments()
        > (isQuiet(load.meanRecordsPerRound()) ? BULK_FRAGMENTS : BUSY_BULK_FRAGMENTS);
  }

  /**
   * A quiet round has no decoy. Among random cover, two labels of one age would confirm the age of
   * its only miss.
   */
  public RoundShape planShape(RoundShape.Load load) {
    return new RoundShape(
        isBulkTransfer(load) ? BULK_FLOOR_PAGES : GROUP_PAGES,
        !isQuiet(load.meanRecordsPerRound()));
  }

  public ReadPlan planReads(RoundShape shape, ReadPlan.Inputs inputs) {
    int freePages = Math.clamp(inputs.freePoolPages(), 0, MAX_REQUEST_PAGES);
    int expectedPages = Math.min(freePages, inputs.waitingFetches());
    return new ReadPlan(
        freePages,
        computeFragmentQuota(Math.max(shape.floorPages(), expectedPages)),
        MIN_ANONYMOUS_PAGES,
        !inputs.mustFlushShares());
  }

  /** Returns the most fragments of one record among {@code roundPages}. */
  protected int computeFragmentQuota(int roundPages) {
    return Math.clamp(roundPages / GROUP_PAGES, 1, MAX_FRAGMENTS_PER_ROUND);
  }

  /**
   * Returns the least pages of a log batch. The pairs of fragments in a batch grow with its stored
   * pages, and all its pairs with the square of its size. So a floor that follows the square root
   * of the stored pages keeps the fraction of pairs that hold one record small at every load.
   *
   * <p>A quiet shard's floor is constant, or it would show which earlier rounds held a store.
   *
   * @param meanRootPages the mean square root of the pages that stores filled in recent batches
   */
  public int planLogFloor(double meanRecordsPerRound, double meanRootPages) {
    return isQuiet(meanRecordsPerRound)
        ? GROUP_PAGES
        : Math.clamp(GROUP_PAGES * Math.round(meanRootPages), GROUP_PAGES, MAX_LOG_FLOOR_PAGES);
  }

  /**
   * Returns the size of a log batch that has {@code pageCount} pages so far. It is in whole groups,
   * since a batch just above its floor would stand out as one with many fragments and no cover.
   */
  public int planLogPages(LogPlan plan, int pageCount) {
    return Math.min(plan.maxPages(), RequestSizes.roundUpToGroups(pageCount));
  }

  /**
   * Plans a batch whose floor hides a record of a few fragments, and over which larger ones are
   * spread.
   */
  public LogPlan planLogBatch(LogPlan.Inputs inputs) {
    int spreadQuota = computeFragmentQuota(inputs.storePages());
    int bulkQuota =
        Math.clamp(
            inputs.freePoolPages() - (long) RESERVED_STORE_PAGES, spreadQuota, FULL_REQUEST_PAGES);
    int creditPages = Math.clamp(inputs.freePoolPages(), inputs.floorPages(), MAX_REQUEST_PAGES);
    // Takes a rest of the extent that no later batch could use, or its pads would be wasted.
    boolean takesExtent = inputs.freeSlots() - creditPages < inputs.floorPages();
    return new LogPlan(
        inputs.floorPages(),
        takesExtent ? Math.min(inputs.freeSlots(), MAX_REQUEST_PAGES) : creditPages,
        fragmentCount -> {
          if (fragmentCount <= MAX_FRAGMENTS_PER_ROUND) {
            return fragmentCount;
          }
          return fragmentCount <= BULK_FRAGMENTS ? spreadQuota : bulkQuota;
        });
  }

  /** Returns the most pages of a flush. It leaves up to half of its slots to missing pads. */
  final int planFlushPages(WriteCapacity capacity) {
    int padSlots =
        RequestSizes.roundDownToGroups(
            Math.clamp(capacity.missingPads(), 0, capacity.maxSlots() / 2));
    return Math.clamp(capacity.availablePads(), 0, capacity.maxSlots() - padSlots);
  }

  /**
   * Returns the slots of a flush with {@code pageCount} pages, in whole groups. The rest hold only
   * pads.
   */
  final int planFlushSlots(WriteCapacity capacity, int pageCount, boolean needsPads) {
    int maxPadSlots = needsPads ? capacity.maxSlots() : pageCount;
    int padSlots =
        RequestSizes.roundDownToGroups(Math.clamp(capacity.missingPads(), 0, maxPadSlots));
    return Math.min(capacity.maxSlots(), RequestSizes.roundUpToGroups(pageCount) + padSlots);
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
