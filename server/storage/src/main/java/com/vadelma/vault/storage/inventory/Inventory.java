package com.vadelma.vault.storage.inventory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.storage.arrays.ExtentKeys;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.Placement;
import com.vadelma.vault.storage.nodes.StorageNode;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists each node at the start, after its restart and periodically. A listing verifies the node's
 * incarnation, shows the arrays and log extents that it has lost, and finds its orphans: released
 * extents whose deletion it missed or that came back with an old disk, and the arrays of failed
 * jobs.
 *
 * <p>Nothing is deleted before {@link #hasCheckedProviders}, or once a newer extent has been found.
 */
public final class Inventory {
  private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);

  /**
   * A log extent has striped pads at three providers, of which one may hide its own and one may be
   * the provider that is not covered. A proven backup has markers at two providers.
   */
  private static final int MIN_COVERED_PROVIDERS = 3;

  /** Limits the listings of a node that keeps restarting or rejecting them. */
  private static final long VERIFICATION_PERIOD_NANOS = MILLISECONDS.toNanos(250);

  private static final long MIN_PERIOD_NANOS = MILLISECONDS.toNanos(2000);

  /** The period grows with a node's extents, so that the work per second does not. */
  private static final long PERIOD_NANOS_PER_EXTENT = MILLISECONDS.toNanos(8);

  /** Spreads the periodic listings, and bounds their rate however many nodes a cluster has. */
  private static final int MAX_PERIODIC_LISTINGS_PER_TICK = 1;

  private final NodeTable table;
  private final ExtentKeys keys;
  private final InventoryHost host;
  private final @Nullable BackupInspector backup;
  private final ExtentDeleter deleter;
  private final Int2ObjectMap<ListingState> statesByNodeId = new Int2ObjectOpenHashMap<>();

  // The log as of the last two calls of settleLogs. A batch commits before its last
  // copy arrives, so listings expect only the older state.
  private List<RetainedLog> recentLogs = List.of();
  private List<RetainedLog> settledLogs = List.of();

  private long incompleteListingCount;
  private boolean isStarted;
  private boolean hasCoveredProviders;
  private boolean hasFoundUnknownExtent;
  private boolean isRecoveryRequired;

  private static final class ListingState {
    boolean isListing;
    boolean hasOutcome;
    boolean hasFailed;
    boolean isAwaitingBarrier;
    boolean hasInventedLabel;
    long lastListingNanos;
  }

  /** Without a {@code backup}, each release is final. */
  public Inventory(
      NodeTable table, ExtentKeys keys, InventoryHost host, @Nullable BackupInspector backup) {
    this.backup = backup;
    this.table = table;
    this.keys = keys;
    this.host = host;
    deleter =
        new ExtentDeleter(table, keys, host, backup == null ? _ -> true : backup::isReleaseProven);
  }

  public void start() {
    isStarted = true;
    recentLogs = host.listWrittenLogs();
    settleLogs();
    countExtentsByNode();
    table.getNodes().forEach(this::verifyNode);
  }

  /** Makes listings expect the log as of the previous call, which should be a second ago. */
  public void settleLogs() {
    settledLogs = recentLogs;
    recentLogs = host.listWrittenLogs();
  }

  /** Returns whether enough nodes were listed to rule out an empty or outdated directory. */
  public boolean hasCheckedProviders() {
    return hasCoveredProviders && !hasFoundUnknownExtent;
  }

  /** Returns whether the first listing of a node of {@code provider} is still running. */
  public boolean isAwaitingFirstListing(int provider) {
    return table.getNodes(provider).stream()
        .map(this::getState)
        .anyMatch(state -> state.isListing && !state.hasOutcome);
  }

  public boolean hasFoundUnknownExtent() {
    return hasFoundUnknownExtent;
  }

  public boolean isRecoveryRequired() {
    return isRecoveryRequired;
  }

  /** Sends the listings and deletions that are due. */
  public void runTick() {
    if (hasFoundUnknownExtent) {
      return;
    }
    table.getNodes().forEach(this::verifyNode);
    long nowNanos = table.nanoTime();
    table.getNodes().stream()
        .filter(node -> node.isReachable() && !getState(node).isListing)
        .filter(node -> getOverdueNanos(node, nowNanos) >= 0)
        .sorted((a, b) -> Long.compare(getOverdueNanos(b, nowNanos), getOverdueNanos(a, nowNanos)))
        .limit(MAX_PERIODIC_LISTINGS_PER_TICK)
        .forEach(this::listNode);
    updateCoverage();
    if (hasCheckedProviders()) {
      deleter.sendDeletions();
    }
  }

  private long getOverdueNanos(StorageNode node, long nowNanos) {
    long periodNanos = Math.max(MIN_PERIOD_NANOS, node.getExtentCount() * PERIOD_NANOS_PER_EXTENT);
    return nowNanos - getState(node).lastListingNanos - periodNanos;
  }

  /** Lists {@code node} if its present incarnation is unverified and the rate limit allows it. */
  public void verifyNode(StorageNode node) {
    if (!isStarted || hasFoundUnknownExtent || node.isVerified() || !node.isReachable()) {
      return;
    }
    ListingState state = getState(node);
    if (!state.isListing
        && table.nanoTime() - state.lastListingNanos >= VERIFICATION_PERIOD_NANOS) {
      listNode(node);
    }
  }

  private void listNode(StorageNode node) {
    ListingState state = getState(node);
    state.isListing = true;
    state.lastListingNanos = table.nanoTime();

    var inspection = backup == null ? null : backup.prepareInspection(node);
    new ListingCheck(table, host, keys, node, inspection, outcome -> handleOutcome(node, outcome))
        .start(settledLogs);
  }

  private void handleOutcome(StorageNode node, ListingCheck.Outcome outcome) {
    ListingState state = getState(node);
    state.isListing = false;
    state.hasOutcome = true;
    state.hasFailed = outcome instanceof ListingCheck.Failed;
    if (outcome instanceof ListingCheck.Newer) {
      handleNewerExtent(node);
    } else if (outcome instanceof ListingCheck.Consistent listing) {
      node.setLackedArrays(listing.lackedCounters());
      incompleteListingCount += listing.lackedCounters().isEmpty() ? 0 : 1;
      table.markVerified(node, listing.incarnation());
      collectOrphans(node, listing.orphans());
      if (listing.hasInventedLabel() && !state.hasInventedLabel) {
        state.hasInventedLabel = true;
        LOG.warn(
            "Shard {}: node {} lists extents that no gateway wrote; replace the node.",
            table.getEnvironment().shard(),
            node.getMember().name());
      }
    }
    updateCoverage();
  }

  /** A deposed leader sees its successor's extents too, but never passes the barrier. */
  private void handleNewerExtent(StorageNode node) {
    if (hasFoundUnknownExtent) {
      return;
    }
    hasFoundUnknownExtent = true;
    Runnable requireRecovery =
        () -> {
          isRecoveryRequired = true;
          LOG.error(
              "Shard {}: node {} holds extents that are newer than the directory. If the gateways'"
                  + " disks were lost or restored, run `vadelma recover`.",
              table.getEnvironment().shard(),
              node.getMember().name());
        };
    host.awaitBarrier(() -> table.runUnlessStopped(requireRecovery));
  }

  private void collectOrphans(StorageNode node, List<ExtentId> orphans) {
    ListingState state = getState(node);
    if (!orphans.isEmpty() && !state.isAwaitingBarrier) {
      state.isAwaitingBarrier = true;
      host.awaitBarrier(
          () -> {
            state.isAwaitingBarrier = false;
            orphans.forEach(id -> deleter.queueDeletion(node.getId(), id));
          });
    }
  }

  /** Deletes one provider's part of a released extent, once the release is proven. */
  public void deleteExtent(ExtentName name, Layout layout) {
    var id = new ExtentId(name.epoch(), name.counter());
    layout.nodeIds().forEach(nodeId -> deleter.queueDeletion(nodeId, id));
  }

  private void updateCoverage() {
    if (!hasCoveredProviders) {
      hasCoveredProviders =
          IntStream.range(0, Membership.PROVIDER_COUNT).filter(this::isCovered).count()
              >= MIN_COVERED_PROVIDERS;
    }
  }

  /**
   * Returns whether a newer array would have been listed: the other nodes cannot be its write
   * quorum. After a plain change of leader, silent nodes need not be awaited, provided that the
   * directory names a listed node, which an empty one never does.
   */
  private boolean isCovered(int provider) {
    List<StorageNode> nodes =
        table.getNodes(provider).stream().filter(StorageNode::isInUse).toList();
    boolean ignoresSilentNodes =
        !host.mayHaveRestarted()
            && nodes.stream().anyMatch(node -> node.isVerified() && node.getExtentCount() > 0);
    Set<StorageMember> awaitedMembers =
        nodes.stream()
            .filter(node -> !node.isVerified() && !(ignoresSilentNodes && getState(node).hasFailed))
            .map(StorageNode::getMember)
            .collect(Collectors.toSet());
    // A newer backup is in whole copies, whose quorum is smaller than a stripe's.
    int width =
        backup != null && host.mayHaveRestarted()
            ? 1
            : Placement.computeWidth(table.getMembership().listActiveNodes(provider));
    return nodes.stream().anyMatch(StorageNode::isVerified)
        && PeerGroup.listCompleteGroups(nodes.stream().map(StorageNode::getMember).toList())
            .stream()
            .noneMatch(
                group ->
                    group.hasWriteQuorum(
                        Math.min(width, Placement.computeWidth(group.nodes())),
                        awaitedMembers::contains));
  }

  /** Updates {@link StorageNode#getExtentCount} from the directory. */
  public void countExtentsByNode() {
    var counts = new Int2IntOpenHashMap();
    forEachLayout((_, layout) -> layout.nodeIds().forEach(nodeId -> counts.addTo(nodeId, 1)));
    table.getNodes().forEach(node -> node.setExtentCount(counts.get(node.getId())));
  }

  public long getIncompleteListingCount() {
    return incompleteListingCount;
  }

  /** Returns whether the latest listings leave {@code array} too few complete columns. */
  public boolean isLost(StoredArray array) {
    Layout layout = array.layout();
    long lackingCount =
        IntStream.range(0, layout.nodeIds().size())
            .mapToObj(column -> table.findNode(layout, column))
            .filter(node -> node != null && node.lacksArray(array.name().counter()))
            .count();
    return layout.nodeIds().size() - lackingCount < layout.width();
  }

  /** Returns how many extents have a column that is incomplete, lost, colocated or unavailable. */
  public int countDegradedExtents() {
    LongSet degradedCounters = new LongOpenHashSet();
    forEachLayout(
        (name, layout) -> {
          boolean isDegraded = layout.incompleteColumns() != 0 || table.isColocated(layout);
          for (int column = 0; column < layout.nodeIds().size(); column++) {
            StorageNode node = table.findNode(layout, column);
            isDegraded |=
                node == null
                    || !node.isReachable()
                    || !node.isVerified()
                    || node.lacksArray(name.counter());
          }
          if (isDegraded
              && (!host.isSuperseded(name.counter())
                  || host.isKeptForReturnedSlots(name.counter()))) {
            degradedCounters.add(name.counter());
          }
        });
    return degradedCounters.size();
  }

  private void forEachLayout(BiConsumer<ExtentName, Layout> visitor) {
    host.forEachArray(array -> visitor.accept(array.name(), array.layout()));
    for (LogExtent extent : host.listLogExtents()) {
      extent.layouts().forEach(layout -> visitor.accept(extent.name(), layout));
    }
  }

  private ListingState getState(StorageNode node) {
    ListingState state = statesByNodeId.get(node.getId());
    if (state == null) {
      state = new ListingState();
      state.lastListingNanos = table.nanoTime() - VERIFICATION_PERIOD_NANOS;
      statesByNodeId.put(node.getId(), state);
    }
    return state;
  }
}
