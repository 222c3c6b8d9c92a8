package com.vadelma.vault.simulation.controls;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.shard.core.RoundSizes;
import com.vadelma.vault.shard.rounds.ReadPlan;
import com.vadelma.vault.shard.rounds.RoundPlanner;
import com.vadelma.vault.shard.rounds.RoundShape;
import com.vadelma.vault.shard.rounds.WritePlan;
import com.vadelma.vault.shard.store.pages.WriteCapacity;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Plans rounds without the disabled mechanisms. */
final class ControlPlanner extends RoundPlanner {
  private final Set<Mechanism> disabled;
  private final boolean hasFloor;
  private final boolean spreadsFragments;

  ControlPlanner(int minPadPoolSize, Set<Mechanism> disabled) {
    super(minPadPoolSize);
    this.disabled = disabled;
    hasFloor = !disabled.contains(Mechanism.ROUND_FLOOR);
    spreadsFragments = !disabled.contains(Mechanism.FRAGMENT_SPREADING);
  }

  @Override
  public RoundShape planShape(RoundShape.Load load) {
    RoundShape shape = super.planShape(load);
    return new RoundShape(
        hasFloor ? shape.floorPages() : 0,
        hasFloor && !disabled.contains(Mechanism.PAGE_GROUPS) ? shape.groupPages() : 1,
        shape.isQuiet());
  }

  @Override
  public ReadPlan planReads(RoundShape shape, ReadPlan.Inputs inputs) {
    // Without a floor there is no cover for the sweep to replace, so it gets an unlimited backlog.
    ReadPlan plan =
        super.planReads(
            shape,
            new ReadPlan.Inputs(
                inputs.isWritable(),
                inputs.freePoolPages(),
                inputs.sweptPages(),
                inputs.waitingFetches(),
                inputs.hasStores() && hasFloor && !disabled.contains(Mechanism.STORE_COVER),
                hasFloor ? inputs.backlogPages() : Long.MAX_VALUE,
                inputs.urgentPagesPerRound(),
                inputs.refusesStores(),
                inputs.mustFlushShares()));
    boolean staggers =
        !disabled.contains(Mechanism.STAGGERED_READS) && !disabled.contains(Mechanism.READ_ONCE);
    return new ReadPlan(
        plan.maxRequestedPages(),
        plan.fragmentQuota(),
        plan.minAnonymousPages(),
        plan.storeCoverPages(),
        plan.sweep(),
        staggers ? plan.staggering() : ReadPlan.Staggering.NONE);
  }

  @Override
  public WritePlan planWrites(RoundShape shape, WriteCapacity capacity, WritePlan.Demand demand) {
    WritePlan plan =
        super.planWrites(
            shape,
            capacity,
            hasFloor
                ? demand
                : new WritePlan.Demand(demand.storePages(), demand.excessPages(), 0, false));
    return new WritePlan(
        plan.maxSlots(),
        plan.maxPages(),
        plan.relocationPages(),
        plan.fragmentQuota(),
        spreadsFragments ? plan.pagesPerFragment() : 0,
        hasFloor ? plan.alignmentPages() : 1);
  }

  @Override
  protected int computeFragmentQuota(int roundPages) {
    return spreadsFragments ? super.computeFragmentQuota(roundPages) : RoundSizes.MAX_ROUND_PAGES;
  }

  @Override
  public int chooseClosingProvider(@Nullable PageEntry fragment, RandomGenerator random) {
    return super.chooseClosingProvider(spreadsFragments ? fragment : null, random);
  }
}
