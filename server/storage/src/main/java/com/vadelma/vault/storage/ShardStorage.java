package com.vadelma.vault.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.arrays.ExtentKeys;
import com.vadelma.vault.storage.arrays.RoundReader;
import com.vadelma.vault.storage.arrays.StripedArrayStore;
import com.vadelma.vault.storage.backup.BackupHost;
import com.vadelma.vault.storage.backup.BackupWriter;
import com.vadelma.vault.storage.inventory.Inventory;
import com.vadelma.vault.storage.inventory.InventoryHost;
import com.vadelma.vault.storage.nodes.NodeProber;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.ProviderContacts;
import com.vadelma.vault.storage.nodes.ProviderHealth;
import com.vadelma.vault.storage.nodes.StorageNode;
import com.vadelma.vault.storage.repair.ProviderSpace;
import com.vadelma.vault.storage.repair.RepairSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The storage of one leader's epoch: transfers, placement, the providers' health and the inventory.
 * It is confined to the thread of its environment.
 */
public final class ShardStorage {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /** Counting visits every extent, so it runs only once a second. */
  private static final int TICKS_PER_EXTENT_COUNT = 20;

  /** The shard's leader. */
  public interface Host extends InventoryHost {
    /** Returns the ticket for the reply to a request that is sent now. Tickets never decrease. */
    long getBarrierTicket();

    /** A node that holds or can take the shard's extents has replied. */
    void onProviderReplied(int provider, long ticket);
  }

  /**
   * The state of one node.
   *
   * @param reachable whether it replies, and was listed since it last started
   * @param rejectsWrites whether it replies, but rejects or loses its puts
   * @param extentCount the finished arrays, log extents and backup extents on it
   */
  public record NodeReport(
      String name, boolean reachable, boolean lowSpace, boolean rejectsWrites, int extentCount) {}

  private final Host host;
  private final StorageMetrics metrics;
  private final NodeTable table;
  private final ExtentKeys keys;
  private final ArrayStore arrays;
  private final ProviderHealth health;
  private final NodeProber prober;
  private final RoundReader roundReader;
  private final List<RoundReader> refillReaders = new ArrayList<>();
  private final ProviderContacts contacts;
  private final @Nullable BackupWriter backup;
  private final Inventory inventory;
  private int tickCount;

  /** Creates the storage of a directory that has no backup. */
  public ShardStorage(StorageEnvironment environment, Host host) {
    this(environment, host, null);
  }

  /** Creates a storage that reads rounds on the thread of {@code environment}. */
  public ShardStorage(StorageEnvironment environment, Host host, @Nullable BackupHost backupHost) {
    this(
        environment,
        new ReadThread(environment.scheduler(), environment.transport()),
        host,
        backupHost);
  }

  public ShardStorage(
      StorageEnvironment environment,
      ReadThread readThread,
      Host host,
      @Nullable BackupHost backupHost) {
    this.host = host;
    metrics = environment.metrics();
    table = new NodeTable(environment, new NodeListener());
    keys = new ExtentKeys(environment);
    arrays = new StripedArrayStore(table, keys);
    health = new ProviderHealth(table);
    prober = new NodeProber(table);
    roundReader = new RoundReader(table, prober, readThread);
    contacts = new ProviderContacts(table, host::onProviderReplied);
    backup =
        backupHost == null
            ? null
            : new BackupWriter(table, health, backupHost, this::hasCheckedProviders);
    inventory = new Inventory(table, keys, host, backup);
  }

  /** Returns a store for a job's thread, which sends no listings, probes or deletions. */
  public static ArrayStore createArrayStore(StorageEnvironment environment) {
    return new StripedArrayStore(new NodeTable(environment, null), new ExtentKeys(environment));
  }

  /** Starts the listings and timers. The directory must have applied the epoch's first entry. */
  public void start() {
    table.refreshMembership();
    if (backup != null) {
      backup.onEpochBegun();
    }
    inventory.start();
    health.invalidateSummaries();
    table.schedule(TICK_NANOS, this::runTick);
  }

  /** Sends no further request, and runs no further callback. */
  public void stop() {
    table.stop();
    roundReader.stop();
    closeRefillReaders();
  }

  private void runTick() {
    table.refreshMembership();
    if (++tickCount % TICKS_PER_EXTENT_COUNT == 0) {
      inventory.countExtentsByNode();
      inventory.settleLogs();
      health.invalidateSummaries();
      keys.forgetRetiredKeys();
      roundReader.forgetRetiredKeys();
      refillReaders.forEach(RoundReader::forgetRetiredKeys);
    }
    // Placement avoids a node once its verification is overdue, which no event reports.
    if (table.getNodes().stream().anyMatch(node -> node.isReachable() && !node.isVerified())) {
      health.invalidateSummaries();
    }
    prober.sendDueProbes();
    inventory.runTick();
    table.schedule(TICK_NANOS, this::runTick);
  }

  /** Returns the backup, which the leader starts once it has checked the providers. */
  public BackupWriter getBackup() {
    return Objects.requireNonNull(backup, "the storage was created without a backupHost");
  }

  /** Stops new arrays while released ones cannot be deleted, which bounds the use of space. */
  private boolean isBackupStalled() {
    return backup != null && (backup.isProofOverdue() || backup.isBlocked());
  }

  public ArrayStore getArrays() {
    return arrays;
  }

  public RoundReader getRoundReader() {
    return roundReader;
  }

  /** Returns a reader on {@code thread}, which works until {@link #closeRefillReaders}. */
  public RoundReader openRefillReader(ReadThread thread) {
    refillReaders.add(new RoundReader(table, prober, thread));
    return refillReaders.getLast();
  }

  public void closeRefillReaders() {
    refillReaders.forEach(RoundReader::stop);
    refillReaders.clear();
  }

  /** Returns whether enough nodes were listed to rule out an empty or outdated directory. */
  public boolean hasCheckedProviders() {
    return inventory.hasCheckedProviders();
  }

  /** Returns whether this leader is deposed or its directory is outdated. It must not serve. */
  public boolean hasFoundUnknownExtent() {
    return inventory.hasFoundUnknownExtent();
  }

  /** Returns whether the directory is outdated although this is the current leader. */
  public boolean isRecoveryRequired() {
    return inventory.isRecoveryRequired();
  }

  public List<Integer> getUnreachableProviders() {
    return health.getUnreachableProviders();
  }

  /** Returns whether {@link #selectStripeLayout} has a layout for each provider. */
  public boolean isWritable() {
    return health.getUnwritableProviders().isEmpty() && !isBackupStalled();
  }

  /**
   * Returns whether a store can wait for {@link #isWritable}. A new leader serves once three
   * providers are listed, and a listing that is still running is no fault of the fourth.
   */
  public boolean mayBecomeWritable() {
    return health.getUnwritableProviders().stream().allMatch(inventory::isAwaitingFirstListing)
        && !isBackupStalled();
  }

  /** Returns the providers that reply, but at which no array can be written. */
  public List<Integer> getUnwritableProviders() {
    return health.getUnwritableProviders().stream()
        .filter(provider -> !getUnreachableProviders().contains(provider))
        .toList();
  }

  /** Returns whether some provider has no write quorum of nodes outside their reserved space. */
  public boolean isSpaceLow() {
    return health.isSpaceLow();
  }

  /** Returns whether a PostgreSQL server holds or may take extents. */
  public boolean usesPostgresql() {
    return table.getNodes().stream()
        .anyMatch(node -> node.isInUse() && node.getMember().kind() == StorageKind.POSTGRESQL);
  }

  /** Probes one responsive node of each provider, and further nodes if that one is late. */
  public void probeProviders() {
    prober.probeProviders();
  }

  /** Returns the layout of a new array, or null without a write quorum or a retry budget. */
  public @Nullable Layout selectStripeLayout(int provider) {
    return isBackupStalled() ? null : health.selectStripeLayout(provider);
  }

  /** Like {@link #selectStripeLayout}, for the whole copies of a log extent's closing shares. */
  public @Nullable Layout selectCopyLayout(int provider) {
    return health.selectCopyLayout(provider);
  }

  /**
   * Reports the end of an array's write, which another thread's store may have run. The nodes that
   * missed it get a write probe, later layouts avoid those that stay slow, and a failure spends the
   * provider's retry budget.
   *
   * @param receipt null if the write failed
   */
  public void recordWrite(StoredArray array, @Nullable WriteReceipt receipt) {
    long byteCount = (long) array.slotCount() * array.valueBytes();
    health.recordWrite(array.provider(), byteCount, receipt != null);
    for (int column = 0; column < array.layout().nodeIds().size(); column++) {
      StorageNode node = table.findNode(array.layout(), column);
      if (node != null && (receipt == null || !isComplete(receipt, column))) {
        prober.requestWriteProbe(node, Request.Put.Stream.DATA);
      }
      if (node != null && receipt != null) {
        health.recordWriteSpeed(
            node, (receipt.slowColumns() & 1 << column) != 0, isComplete(receipt, column));
      }
    }
  }

  /**
   * Returns whether the write would survive the loss of any one node: a quorum of the nodes that
   * acknowledged it is reachable, has not restarted since, and is verified.
   */
  public boolean isDurable(WriteReceipt receipt) {
    Layout layout = receipt.layout();
    int durableCount = 0;
    for (int column = 0; column < layout.nodeIds().size(); column++) {
      StorageNode node = table.findNode(layout, column);
      boolean isDurable =
          node != null
              && isComplete(receipt, column)
              && node.isReachable()
              && node.isVerified()
              && node.hasIncarnation(receipt.incarnations()[column]);
      durableCount += isDurable ? 1 : 0;
    }
    return durableCount >= table.getWriteQuorum(layout);
  }

  /** Returns whether too few nodes of {@code array} are reachable, and a new layout has enough. */
  public boolean needsOtherNodes(StoredArray array) {
    Layout layout = array.layout();
    long reachableCount =
        layout.nodeIds().stream()
            .map(table::findNode)
            .filter(node -> node != null && node.isReachable())
            .count();
    return reachableCount < table.getWriteQuorum(layout)
        && selectStripeLayout(array.provider()) != null;
  }

  private static boolean isComplete(WriteReceipt receipt, int column) {
    return (receipt.layout().incompleteColumns() & 1 << column) == 0;
  }

  /** Deletes {@code array} once the backup has proven its release, unless it is referenced. */
  public void deleteArray(StoredArray array) {
    inventory.deleteExtent(array.name(), array.layout());
    metrics.countExtentsDeleted(1);
  }

  /** Like {@link #deleteArray}, at all four providers. */
  public void deleteLogExtent(LogExtent extent) {
    extent.layouts().forEach(layout -> inventory.deleteExtent(extent.name(), layout));
    metrics.countExtentsDeleted(1);
  }

  /** Visits every extent, so that a drain never relies on an outdated count. */
  public List<NodeReport> listNodes() {
    inventory.countExtentsByNode();
    IntUnaryOperator backupCounts = backup == null ? _ -> 0 : backup.countExtentsByNode();
    return table.getNodes().stream()
        .map(
            node ->
                new NodeReport(
                    node.getMember().name(),
                    node.isReachable() && node.isVerified(),
                    node.isLowOnSpace(),
                    node.rejectsWrites(),
                    node.getExtentCount() + backupCounts.applyAsInt(node.getId())))
        .toList();
  }

  /** Visits every extent, and counts those with a column that is incomplete or out of service. */
  public int countDegradedExtents() {
    return inventory.countDegradedExtents();
  }

  /** Returns how many listings have lacked a piece. Only such a one can change {@link #isLost}. */
  public long getIncompleteListingCount() {
    return inventory.getIncompleteListingCount();
  }

  public boolean isLost(StoredArray array) {
    return inventory.isLost(array);
  }

  public RepairSelector createRepairSelector() {
    return new RepairSelector(table, health, host);
  }

  public ProviderSpace measureSpace(int provider) {
    return ProviderSpace.measure(table, provider);
  }

  private final class NodeListener implements NodeTable.Listener {
    @Override
    public long getTicket() {
      return host.getBarrierTicket();
    }

    @Override
    public void onNodeReplied(StorageNode node, long ticket) {
      contacts.onNodeReplied(node, ticket);
    }

    @Override
    public void onNodeRestarted(StorageNode node) {
      contacts.onNodeRestarted(node);
      inventory.verifyNode(node);
    }

    @Override
    public void onPutFailed(StorageNode node, Request.Put.Stream stream, Response response) {
      prober.onPutFailed(node, stream, response);
    }

    @Override
    public void onHealthChanged() {
      health.invalidateSummaries();
      if (backup != null) {
        backup.onHealthChanged();
      }
    }
  }
}
