package com.vadelma.vault.simulation.controls;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.shard.core.RequestSizes;
import com.vadelma.vault.shard.rounds.LogPlan;
import com.vadelma.vault.shard.rounds.ReadPlan;
import com.vadelma.vault.shard.rounds.RoundPlanner;
import com.vadelma.vault.shard.rounds.RoundShape;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Plans rounds without the disabled mechanisms. */
final class ControlPlanner extends RoundPlanner {
  private final Set<Mechanism> disabled;
  private final boolean hasFloor;
  private final boolean padsLogBatches;
  private final boolean spreadsFragments;

  ControlPlanner(Set<Mechanism> disabled) {

    this.disabled = disabled;
    hasFloor = !disabled.contains(Mechanism.ROUND_FLOOR);
    padsLogBatches = hasFloor && !disabled.contains(Mechanism.LOG_PADDING);
    spreadsFragments = !disabled.contains(Mechanism.FRAGMENT_SPREADING);
  }

  @Override
  public RoundShape planShape(RoundShape.Load load) {
    RoundShape shape = super.planShape(load);
    return new RoundShape(hasFloor ? shape.floorPages() : 0, shape.hasDecoys());
  }

  @Override
  public ReadPlan planReads(RoundShape shape, ReadPlan.Inputs inputs) {
    ReadPlan plan = super.planReads(shape, inputs);
    boolean staggers =
        !disabled.contains(Mechanism.STAGGERED_READS) && !disabled.contains(Mechanism.READ_ONCE);
    return new ReadPlan(
        plan.maxRequestedPages(),
        plan.fragmentQuota(),
        plan.minAnonymousPages(),
        staggers && plan.defersShares());
  }

  @Override
  public boolean hidesOperationType(double meanRecordsPerRound) {
    return hasFloor
        && !disabled.contains(Mechanism.STORE_COVER)
        && super.hidesOperationType(meanRecordsPerRound);
  }

  @Override
  public int planLogFloor(double meanRecordsPerRound, double meanRootPages) {
    return super.planLogFloor(meanRecordsPerRound, padsLogBatches ? meanRootPages : 0);
  }

  @Override
  public int planLogPages(LogPlan plan, int pageCount) {
    return padsLogBatches ? super.planLogPages(plan, pageCount) : pageCount;
  }

  @Override
  public LogPlan planLogBatch(LogPlan.Inputs inputs) {
    LogPlan plan = super.planLogBatch(inputs);
    return new LogPlan(hasFloor ? plan.minPages() : 1, plan.maxPages(), plan.fragmentQuota());
  }

  @Override
  protected int computeFragmentQuota(int roundPages) {
    return spreadsFragments
        ? super.computeFragmentQuota(roundPages)
        : RequestSizes.FULL_REQUEST_PAGES;
  }

  @Override
  public int chooseClosingProvider(@Nullable PageEntry fragment, RandomGenerator random) {
    return super.chooseClosingProvider(spreadsFragments ? fragment : null, random);
  }
}
