package com.vadelma.vault.shard;

/** Creates and connects the parts of one leader. */
final class LeaderParts {
  final Proposer proposer;
  final WriteProposer writes;
  final StorageNodes nodes;
  final ShardKeys keys;
  final Inventory inventory;
  final BackupWriter backup;
  final OperationTracker tracker;
  final RelocationPool pool;
  final FetchTable fetches;
  final StoreQueue stores;
  final PageRetirement retirement;
  final PadPool padPool;
  final ExtentAllocator allocator;
  final DeferredShares deferredShares;
  final PageReader reader;
  final RoundCommitter committer;
  final PageWriter writer;
  final ExtentDeleter deleter;
  final Sweeper sweeper;
  final CopyChecker copyChecker;
  final Repairer repairer;

  LeaderParts(LeaderContext context, Proposer proposer) {
    this.proposer = proposer;
    writes = new WriteProposer(context, proposer);
    nodes = new StorageNodes(context);
    keys = new ShardKeys(context.environment.shard(), context.environment.keyring());
    inventory = new Inventory(context, nodes, keys, proposer);
    backup = new BackupWriter(context, nodes, keys, inventory, proposer);
    tracker = new OperationTracker(context);
    pool = new RelocationPool(context, proposer);
    fetches = new FetchTable(context, tracker, pool);
    stores =
        new StoreQueue(
            new PendingStore.Dependencies(context, tracker, proposer, writes, fetches, backup));
    retirement = new PageRetirement(context, proposer, pool, fetches);
    padPool = new PadPool(context, inventory);
    allocator = new ExtentAllocator(context, nodes, inventory, proposer);
    deferredShares = new DeferredShares(context.random, context::nanoTime);
    reader = new PageReader(context, nodes, keys, inventory);
    committer = new RoundCommitter(context, nodes, inventory, padPool, proposer);
    writer = new PageWriter(context, nodes, keys, inventory, padPool, committer);
    deleter = new ExtentDeleter(context, nodes, keys, backup);
    sweeper =
        new Sweeper(
            context,
            nodes,
            proposer,
            padPool,
            retirement,
            deferredShares,
            deleter::onExtentReleased);
    copyChecker = new CopyChecker(context, nodes, keys, inventory);
    repairer = new Repairer(context, nodes, keys, copyChecker, proposer, sweeper::markForged);
    inventory.addListener(copyChecker::onNodeListed);
    inventory.addListener((node, _) -> repairer.onNodeListed(node));
    inventory.addListener(new OrphanCollector(context, this)::deleteOrphans);
    nodes.setRestartListener(node -> inventory.onNodeRestarted(node, allocator.getExtentsInUse()));
  }

  /** Runs {@code action} once everything applied so far would survive the loss of all gateways. */
  void awaitBackup(Runnable action) {
    backup.awaitBackup(action);
  }
}
