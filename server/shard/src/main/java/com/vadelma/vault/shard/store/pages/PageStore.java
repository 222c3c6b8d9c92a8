package com.vadelma.vault.shard.store.pages;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.api.ShardStatus.LeaderStatus;
import com.vadelma.vault.shard.api.ShardStatus.NodeStatus;
import com.vadelma.vault.shard.core.DirectoryBackup;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.core.ProviderHealth;
import com.vadelma.vault.shard.store.backup.BackupContext;
import com.vadelma.vault.shard.store.backup.BackupEndChecker;
import com.vadelma.vault.shard.store.backup.BackupPadPool;
import com.vadelma.vault.shard.store.backup.BackupTail;
import com.vadelma.vault.shard.store.backup.BackupWriter;
import com.vadelma.vault.shard.store.extents.ExtentAllocator;
import com.vadelma.vault.shard.store.extents.ExtentDeleter;
import com.vadelma.vault.shard.store.extents.Inventory;
import com.vadelma.vault.shard.store.extents.InventoryAudit;
import com.vadelma.vault.shard.store.extents.OrphanCollector;
import com.vadelma.vault.shard.store.extents.PadPool;
import com.vadelma.vault.shard.store.extents.Repairer;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.extents.StripeIndexLoader;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the parts of one leader that talk to providers, and runs their background work. */
public final class PageStore {
  /** Creates the parts that hide which shares form a page, and why a page is read. */
  public interface Factory extends BackupPadPool.Factory {
    default PadPool createPadPool(LeaderContext context, Inventory inventory) {
      return new PadPool(context, inventory);
    }

    default UnreadPages createUnreadPages(LeaderContext context, Proposer proposer) {
      return new UnreadPages(context, proposer);
    }

    /** Returns the order of the labels in each request, which must not depend on their slots. */
    default Comparator<Label> getLabelOrder() {
      return Comparator.naturalOrder();
    }
  }

  private final LeaderContext context;
  private final Executor worker;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Inventory inventory;
  private final BackupWriter backup;
  private final BackupEndChecker backupEndChecker;
  private final PadPool padPool;

  private final BatchSender sender;
  private final LogExtents logExtents;
  private final WriteAheadLog log;
  private final Repairer repairer;
  private final UnreadPages unreadPages;
  private final PageReader reader;
  private final FlushWriter flushWriter;
  private final Sweeper sweeper;
  private final LogInspector logInspector;

  /**
   * Creates the store of one leader.
   *
   * @param snapshots freezes the directory for the backup
   * @param deferredPages gives the pages of which a later round will read a share
   */
  public PageStore(
      LeaderContext context,
      StoreEnvironment environment,
      Factory factory,
      Proposer proposer,
      BackupTail backupTail,
      Supplier<Snapshot> snapshots,
      DeferredReads deferredPages) {
    this.context = context;
    worker = environment.workerExecutor();
    nodes =
        new StorageNodes(
            context, environment.shardCount(), environment.membership(), environment.transport());
    keys = new ShardKeys(context.shard, environment.keyring());
    inventory = new Inventory(context, nodes, keys, proposer, backupTail::isBeyondPosition);
    var backupContext =
        new BackupContext(
            context,
            nodes,
            keys,
            backupTail,
            snapshots,
            environment.backgroundExecutor(),
            worker,
            environment.secureRandom(),
            factory);
    backup = new BackupWriter(backupContext, inventory, proposer);
    backupEndChecker = new BackupEndChecker(backupContext, inventory);
    padPool = factory.createPadPool(context, inventory);
    var allocator =
        new ExtentAllocator(context, nodes, keys, inventory, proposer, environment.secureRandom());

    unreadPages = factory.createUnreadPages(context, proposer);
    reader = new PageReader(context, nodes, keys, inventory, factory.getLabelOrder());
    sender =
        new BatchSender(
            context, environment, nodes, keys, inventory, proposer, factory.getLabelOrder());
    var deleter = new ExtentDeleter(context, nodes, keys, backup);
    flushWriter = new FlushWriter(context, nodes, allocator, deleter, padPool, sender, proposer);
    logExtents = new LogExtents(context, nodes, allocator, deleter, sender, proposer);
    log = new WriteAheadLog(context, logExtents, sender, proposer, backup);
    sweeper =
        new Sweeper(
            context,
            nodes,
            keys,
            proposer,
            padPool,
            unreadPages,
            deferredPages,
            deleter::onExtentReleased);
    logInspector = new LogInspector(context, inventory, sweeper);
    repairer =
        new Repairer(context, nodes, keys, inventory, proposer, worker, sweeper::markForRewrite);
    inventory.addListener(
        new OrphanCollector(
                context,
                nodes,
                keys,
                inventory,
                repairer,
                backup,
                backupTail::findConfirmedReleases)
            ::deleteOrphans);
    nodes.setExtentLookup(node -> inventory.countExtentsOn(node) > 0);
    nodes.setRestartListener(node -> inventory.onNodeRestarted(node, allocator.getExtentsInUse()));
  }

  public ProviderHealth getProviders() {
    return nodes;
  }

  public DirectoryBackup getBackup() {
    return backup;
  }

  /** Returns whether the backup may name extents of a key generation that no current extent has. */
  public boolean mayBackupNeedOlderKeys() {
    return !backup.coversKeyGeneration();
  }

  public UnreadPages getUnreadPages() {
    return unreadPages;
  }

  public PageReader getReader() {
    return reader;
  }

  public FlushWriter getFlushWriter() {
    return flushWriter;
  }

  public WriteAheadLog getLog() {
    return log;
  }

  public Sweeper getSweeper() {
    return sweeper;
  }

  /**
   * Lists the unchecked nodes, and returns whether the leader may begin to serve.
   *
   * @param startTerm the term in which this member opened its Raft log
   */
  public boolean checkProviders(long startTerm) {
    inventory.listUnverifiedNodes();
    return inventory.hasCheckedProviders()
        && keys.canOpenAll(context.pages.getExtents())
        && backupEndChecker.checkBackup(startTerm);
  }

  /** Returns whether a node holds an extent that is newer than the directory. */
  public boolean hasFoundUnknownExtent() {
    return inventory.hasFoundUnknownExtent();
  }

  /** Returns whether such an extent shows that the directory is old, not this leader deposed. */
  public boolean isRecoveryRequired() {
    return inventory.isRecoveryRequired();
  }

  /**
   * Starts to fill the pad pool and the stripe index from the directory. Call it once {@link
   * #checkProviders} succeeds.
   */
  public void loadPads() {
    padPool.updateTargetSize(sweeper.getAllowedPages());
    padPool.loadPads();
    new StripeIndexLoader(context, inventory.getStripeIndex(), keys.getKeyring(), worker)
        .indexExtents();
  }

  public void startBackup() {
    backup.start();
  }

  public void startPeriodicListings() {
    inventory.startPeriodicChecks();
  }

  /**
   * Returns whether pages can be logged, flushed and backed up. A blocked backup may last and stops
   * no fetch, so {@link #getStatus} reports it as a write fault.
   */
  public boolean isReady() {
    return padPool.getAvailablePages() > 0
        && (nodes.isSpaceLow() || !context.pages.getLogExtents().isEmpty())
        && (!backup.isInterrupted() || backup.isBlocked());
  }

  public void onLogEntryApplied(LogEntry logEntry) {
    inventory.onLogEntryApplied(logEntry);
    backup.onLogEntryApplied(logEntry);
  }

  /** Throws if state that events maintain differs from a scan. Only for checkers. */
  public void checkMaintainedState() {
    new InventoryAudit(context.pages, nodes, inventory, repairer).checkMaintainedState();
  }

  public void refreshMembership() {
    nodes.refreshMembership();
  }

  public void probeSilentNodes() {
    nodes.probeSilentNodes();
  }

  public void forgetSecrets() {
    sender.forgetSecrets();
  }

  /** Opens the extents for the next log batches and flushes. */
  public void prepareWrites() {

    long allowedPages = sweeper.getAllowedPages();
    if (sweeper.isSpaceLow()) {
      // Releases extents now: the pages written before the next tick could exceed a node's reserve.
      sweeper.releaseExtents();
    }
    padPool.updateTargetSize(allowedPages);
    flushWriter.openExtents(allowedPages);
    // Leaves the nodes' reserve to relocation, which does not use the log.
    if (!nodes.isSpaceLow()) {
      logExtents.openExtents();
    }
    logExtents.writeDuePads();
  }

  /** Lists the unchecked nodes, resumes suspended pads, and updates the space budget. */
  public void maintainSpace(boolean hasRecentRequest) {
    inventory.listUnverifiedNodes();
    padPool.resumePads();
    sweeper.updateBudget(hasRecentRequest);
  }

  public void releaseExtents() {
    sweeper.releaseExtents();
    logExtents.releaseExtents();
  }

  /** Starts repairs, and closes the extents that must be swept soon or are badly placed. */
  public void maintainExtents() {

    repairer.startRepairs();
    sweeper.findUrgentExtents();
    flushWriter.abandonExtents(sweeper::mustBeClosed);
    logExtents.abandonExtents(sweeper::mustBeReplaced);
  }

  /** Passes {@code onAtRisk} each log extent of the window that is forged or lacks redundancy. */
  public void inspectLog(Consumer<Extent> onAtRisk) {
    logInspector.startScan(onAtRisk);
  }

  /**
   * Returns the last extent whose entries must leave the shuffle pool at once, or -1. Only low
   * space forces that: no log extent is opened for a rewrite then, and an erasure must not wait.
   */
  public long findLastOutdatedExtent() {
    return sweeper.isSpaceLow() ? findLastExtentToVacate() : Sweeper.NO_EXTENT;
  }

  /** Like {@link #findLastOutdatedExtent}, for the entries that are logged again instead. */
  public long findLastExtentToRewrite() {
    return sweeper.isSpaceLow() ? Sweeper.NO_EXTENT : findLastExtentToVacate();
  }

  public boolean isOutdatedLogPage(long slot) {
    Extent extent = context.pages.findExtent(Slots.getExtentNumber(slot));
    return extent != null && extent.getFormat().isLog() && sweeper.isOutdated(extent);
  }

  /** Returns {@link Long#MAX_VALUE} for an outdated log extent, since any older entry keeps it. */
  private long findLastExtentToVacate() {
    return logInspector.hasOutdatedExtent() ? Long.MAX_VALUE : sweeper.findLastOutdatedExtent();
  }

  /** Returns the last data extent that must hold no entry of the shuffle pool, for any reason. */
  public long findLastOverdueExtent() {
    return sweeper.findLastOverdueExtent();
  }

  /** Returns the leader's status, given the two values that this store cannot know. */
  public LeaderStatus getStatus(@Nullable RefusalCause refusalCause, int shufflePoolSize) {
    List<NodeStatus> nodeStatuses =
        nodes.getNodes().stream()
            .map(
                node ->
                    new NodeStatus(
                        node.getMember().name(),
                        node.isReachable() && node.isVerified(),
                        node.isLowOnSpace(),
                        inventory.countExtentsOn(node) + backup.countExtentsOn(node)))
            .toList();
    return new LeaderStatus(
        refusalCause,
        nodes.getUnreachableProviders(),
        padPool.size(),
        shufflePoolSize,
        Math.max(0, sweeper.getBacklog()),
        inventory.countBacklog(),
        backup.countBacklog(),
        nodeStatuses,
        nodes.findWriteFaults().withBackupBlocked(backup.isBlocked()),
        sweeper.getMinSpareRatio(),
        backup.getPosition(),
        null);
  }
}
