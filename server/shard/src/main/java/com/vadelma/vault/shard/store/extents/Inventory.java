package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.extents.ExtentPart.Copy;
import com.vadelma.vault.shard.store.nodes.NodeRateLimit;
import com.vadelma.vault.shard.store.nodes.ShareRead;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Knows which copies of the shard's extents the nodes hold.
 *
 * <p>A page is built on pads that were written long before. If a provider has lost them since, a
 * store that used them would be acknowledged and unreadable. So a restarted node's acknowledgements
 * count only after its listing has been checked, and the unused pads of an extent are dropped as
 * soon as fewer than a quorum of its copies are complete.
 */
public final class Inventory {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Unreadable pads are kept this long, so the pool survives while nodes return one by one. */
  private static final long UNREADABLE_PAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Each replica of the directory visits every slot of an extent to drop its pads. */
  private static final int MAX_UNREADABLE_PAD_DROPS_PER_TICK = 32;

  /** With the period, keeps a node that reports false restarts from stopping the log. */
  private static final int LOG_PAD_DROP_BURST = 8;

  private static final Duration LOG_PAD_DROP_PERIOD = Duration.ofMinutes(1);

  final CopyIndex index;
  final RedundancyTracker redundancy;
  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Proposer proposer;
  private final RollbackDetector rollbackDetector;
  private final StripeIndex stripeIndex;
  private final ListingChecker listingChecker;
  private final ListingCoverage coverage;
  private final NodeLister lister;
  private final NodeRateLimit logPadDropLimit;
  private final List<BiConsumer<StorageNode, Listing>> listeners = new ArrayList<>();

  /** Since when each part with pads has been unreadable, earliest first. */
  private final SequencedMap<ExtentPart, Long> unreadableSinceNanos = new LinkedHashMap<>();

  private ObjIntConsumer<Extent> degradationListener = (_, _) -> {};
  private long writableSinceNanos;

  /**
   * What a node holds of this shard, apart from the copies that the directory places on it.
   *
   * @param shareCounts those of the backup's extents
   * @param surplusExtents the data and log extents
   */
  public record Listing(Map<ItemId, Integer> shareCounts, List<ItemId> surplusExtents) {}

  /**
   * Creates an inventory. {@code isUnknownBackup} selects backup extents newer than the directory.
   */
  public Inventory(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Proposer proposer,
      Predicate<ItemId> isUnknownBackup) {
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
    this.proposer = proposer;
    rollbackDetector = new RollbackDetector(context, nodes, keys, isUnknownBackup);
    stripeIndex = new StripeIndex(keys);
    index = new CopyIndex(context);
    redundancy = new RedundancyTracker(context, nodes, index);
    listingChecker =
        new ListingChecker(
            context, nodes, keys, index, stripeIndex, rollbackDetector, new ListingListener());
    coverage = new ListingCoverage(nodes, index, listingChecker, rollbackDetector);
    lister = new NodeLister(context, nodes, index, listingChecker::checkNode);
    logPadDropLimit = new NodeRateLimit(context, LOG_PAD_DROP_BURST, LOG_PAD_DROP_PERIOD);
    writableSinceNanos = context.nanoTime();
    index.setChangeListener(redundancy::assessPart);
    redundancy.addListener(this::trackUnreadablePads);
  }

  private final class ListingListener implements ListingChecker.Listener {
    @Override
    public void onSharesMissing(Extent extent, StorageNode node) {
      markIncomplete(extent, node);
    }

    @Override
    public void onCopyChanged(ExtentPart part) {
      redundancy.assessPart(part);
    }

    @Override
    public void onNodeListed(StorageNode node, Listing listing) {
      listeners.forEach(listener -> listener.accept(node, listing));
    }
  }

  /** Returns where the pieces of striped extents belong. */
  public StripeIndex getStripeIndex() {
    return stripeIndex;
  }

  public void addListener(BiConsumer<StorageNode, Listing> listener) {
    listeners.add(listener);
  }

  void setDegradationListener(ObjIntConsumer<Extent> listener) {
    degradationListener = listener;
  }

  /** Call it for each of this leader's log entries, before the callbacks of its commands. */
  public void onLogEntryApplied(LogEntry logEntry) {
    index.onLogEntryApplied(logEntry);
  }

  /** Lists the reachable nodes whose check failed or has not begun. */
  public void listUnverifiedNodes() {
    index.startLoading();
    lister.listUnverifiedNodes();
  }

  /** Call it once {@link #hasCheckedProviders} is true. */
  public void startPeriodicChecks() {
    listingChecker.screen.onServingStarted();
    rollbackDetector.onServingStarted();
    redundancy.estimateInheritedOutages();
    context.runPeriodically(TICK_NANOS, this::runTick);
  }

  private void runTick() {
    redundancy.updateNodeConditions();
    lister.listUnverifiedNodes();
    lister.listDueNodes(TICK_NANOS);
    lister.expireDeferredAcknowledgements();
    dropUnreadablePads();
  }

  /** Returns whether a verified node may have lost earlier leaders' pads unnoticed. */
  boolean hasPendingComparison() {
    return listingChecker.screen.hasPendingComparison();
  }

  public boolean hasFoundUnknownExtent() {
    return rollbackDetector.hasFoundUnknownExtent();
  }

  public boolean isRecoveryRequired() {
    return rollbackDetector.isRecoveryRequired();
  }

  /** Returns whether enough nodes were listed to notice an empty or old directory. */
  public boolean hasCheckedProviders() {
    return coverage.isSufficient() && !hasFoundUnknownExtent();
  }

  public ListingCoverage getCoverage() {
    return coverage;
  }

  /**
   * Stops the leader, because {@code holder} has a backed-up log entry that the directory lacks.
   */
  public void onNewerBackupFound(StorageNode holder) {
    rollbackDetector.onExtentProven(holder);
  }

  /** Returns the number of extents that lack a copy at some provider. */
  public int countBacklog() {
    return hasPendingComparison() ? context.pages.getExtents().size() : redundancy.countBacklog();
  }

  /** Returns how many extents have a copy on {@code node}; all may until the index is loaded. */
  public int countExtentsOn(StorageNode node) {
    return index.isLoaded()
        ? index.getPartsOn(node.getId()).size()
        : context.pages.getExtents().size();
  }

  public boolean isIncomplete(long extentNumber, int nodeId) {
    Copy copy = findCopy(extentNumber, nodeId);
    return copy != null && copy.isIncomplete;
  }

  /**
   * Returns whether the node should have had the {@code piece} of {@code extent}. A batch commits
   * once a quorum has it, and gets use another connection than puts, so a get can reach the last
   * node before the put does. Only a listing shows which puts a node missed while it was down, or
   * under an earlier leader.
   */
  public boolean isUnexpectedLoss(Extent extent, ShareRead.MissingPiece piece) {
    StorageNode node = piece.node();
    ExtentPart part = index.findPart(extent.getNumber(), node.getProvider());
    Copy copy = findCopy(extent.getNumber(), node.getId());
    return part != null
        && copy != null
        && node.isVerified()
        && !part.needsRecopy(copy)
        && (extent.getEpoch() == context.epoch || part.isListed(copy))
        && !piece
            .extentsBeingWritten()
            .contains(keys.computeExtentLabel(node.getProvider(), extent));
  }

  private @Nullable Copy findCopy(long extentNumber, int nodeId) {
    ExtentPart part = index.getPartsOn(nodeId).get(extentNumber);
    return part == null ? null : part.findCopy(nodeId);
  }

  /** Returns whether no new page may have its share at {@code provider} in this extent. */
  public boolean isDegraded(long extentNumber, int provider) {
    ExtentPart part = index.findPart(extentNumber, provider);
    return part != null && part.isDegraded;
  }

  public void markIncomplete(Extent extent, StorageNode node) {
    ExtentPart part = index.findPart(extent.getNumber(), node.getProvider());
    Copy copy = part == null ? null : part.findCopy(node.getId());
    if (part == null || copy == null) {
      return;
    }
    copy.isIncomplete = true;
    redundancy.assessPart(part);
    if (!hasCompleteQuorum(part, _ -> true)) {
      markDegraded(extent, node.getProvider());
    }
  }

  /** Returns whether the extent would be readable at {@code provider} without one more node. */
  public boolean hasReadableQuorum(Extent extent, int provider) {
    ExtentPart part = index.findPart(extent.getNumber(), provider);
    return part != null && hasCompleteQuorum(part, node -> node.canServeExtent(extent.getNumber()));
  }

  /** Returns whether no extent lacks a copy. The backlog alone lags a node's failure by a tick. */
  boolean isEveryCopyInService() {
    return nodes.getNodes().stream().allMatch(node -> node.isServing() || countExtentsOn(node) == 0)
        && countBacklog() == 0;
  }

  /** Returns whether a quorum of nodes meets {@code condition} and is not known to lack shares. */
  private boolean hasCompleteQuorum(ExtentPart part, Predicate<StorageNode> condition) {
    int completeCount = 0;
    for (Copy copy : part.copies) {
      StorageNode node = nodes.findNode(copy.nodeId);
      completeCount += node != null && !copy.isIncomplete && condition.test(node) ? 1 : 0;
    }
    return completeCount >= nodes.getRedundancy(part.getLayout()).getWriteQuorum();
  }

  public void markDegraded(Extent extent, int provider) {
    ExtentPart part = index.findPart(extent.getNumber(), provider);
    if (part != null && hasPads(part)) {
      part.isDegraded = true;
      proposer.enqueueCommand(new Command.DropPads(extent.getNumber(), provider));
      degradationListener.accept(extent, provider);
    }
  }

  private static boolean hasPads(ExtentPart part) {
    return part.extent.getWrappedSeed() != null && !part.isDegraded;
  }

  /**
   * Marks the node's copies of open extents as incomplete, and lists it. Their share counts cannot
   * show a loss, because batches are still adding to them.
   *
   * <p>It also drops the log pads at the node's provider. A log batch awaits only one reply from
   * there, so the node's peers may have lost their disks unnoticed.
   */
  public void onNodeRestarted(StorageNode node, LongSet extentsInUse) {
    int provider = node.getProvider();
    boolean dropsLogPads = logPadDropLimit.tryCountEvent(node);
    for (long number : extentsInUse) {
      Extent extent = context.pages.findExtent(number);
      if (extent == null) {
        continue;
      }
      markIncomplete(extent, node);
      ExtentFormat format = extent.getFormat();
      if (dropsLogPads && format.isLog() && format.logProvider() != provider) {
        markDegraded(extent, provider);
      }
    }
    listingChecker.onNodeRestarted(node);
    lister.verifyNode(node);
  }

  private void trackUnreadablePads(ExtentPart part) {
    if (part.lacksCopy && hasPads(part) && redundancy.countSurplusCopies(part) < 0) {
      unreadableSinceNanos.putIfAbsent(part, context.nanoTime());
    } else {
      unreadableSinceNanos.remove(part);
    }
  }

  /**
   * Drops the pads that have stayed unreadable while pages could be written, since a page on them
   * would be unreadable too.
   */
  private void dropUnreadablePads() {
    long now = context.nanoTime();
    if (!nodes.isWritable()) {
      writableSinceNanos = now;
    }
    for (int count = 0;
        count < MAX_UNREADABLE_PAD_DROPS_PER_TICK
            && !unreadableSinceNanos.isEmpty()
            && Math.min(
                    now - writableSinceNanos, now - unreadableSinceNanos.firstEntry().getValue())
                >= UNREADABLE_PAD_TIMEOUT_NANOS;
        count++) {
      ExtentPart part = unreadableSinceNanos.pollFirstEntry().getKey();
      markDegraded(part.extent, part.provider);
    }
  }
}
