package com.vadelma.vault.storage.inventory;

import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.storage.arrays.ExtentKeys;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.StorageNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists one node once, and compares its untrusted reply with the directory.
 *
 * <p>A name commits before its first put. So an extent whose counter the directory has not reached
 * was written by a successor, or shows that the directory is outdated. A node can invent such a
 * label, so it must also list an item of that extent, which it cannot invent.
 */
final class ListingCheck {
  /** Bounds the cost of a listing. The rest counts as missing until the orphans are deleted. */
  private static final int MAX_SURPLUS_EXTENTS = 1 << 13;

  /** How a check has ended. */
  sealed interface Outcome {}

  /** The node gave no usable reply. */
  record Failed() implements Outcome {}

  /** The node holds an authentic extent that is newer than the directory. */
  record Newer() implements Outcome {}

  /**
   * The node holds nothing newer than the directory.
   *
   * @param lackedCounters the finished arrays and log extents of which it lacks items
   * @param orphans the extents that the directory has released
   * @param hasInventedLabel whether it lists a label that decodes to the id of no extent
   */
  record Consistent(
      long incarnation, LongSet lackedCounters, List<ExtentId> orphans, boolean hasInventedLabel)
      implements Outcome {}

  private final NodeTable table;
  private final InventoryHost host;
  private final ExtentKeys keys;
  private final ArrayLabels labels;
  private final StorageNode node;
  private final BackupInspector.@Nullable Inspection backupInspection;
  private final Consumer<Outcome> onComplete;

  /** Taken before the request, because a listing may overtake the puts of a later array. */
  private final List<StoredArray> expectedArrays = new ArrayList<>();

  /** The log extents whose closing shares the node should have. */
  private final List<RetainedLog> expectedLogs = new ArrayList<>();

  ListingCheck(
      NodeTable table,
      InventoryHost host,
      ExtentKeys keys,
      StorageNode node,
      BackupInspector.@Nullable Inspection backupInspection,
      Consumer<Outcome> onComplete) {
    this.backupInspection = backupInspection;
    this.table = table;
    this.host = host;
    this.keys = keys;
    labels = keys.getLabels(node.getProvider());
    this.node = node;
    this.onComplete = onComplete;
  }

  /** The node must have received or missed all puts of {@code logs} by now. */
  void start(List<RetainedLog> logs) {
    Integer nodeId = node.getId();
    for (RetainedLog log : logs) {
      LogExtent extent = log.extent();
      if (!extent.layouts().get(node.getProvider()).nodeIds().contains(nodeId)) {
        continue;
      }
      if (extent.closingProvider() == node.getProvider()) {
        expectedLogs.add(log);
      } else {
        expectedArrays.add(extent.getPadArray(node.getProvider()));
      }
    }
    host.forEachArray(
        array -> {
          if (array.provider() == node.getProvider() && array.layout().nodeIds().contains(nodeId)) {
            expectedArrays.add(array);
          }
        });
    table.sendRequest(
        node,
        new Request.ListExtents(labels.getOwner()),
        0,
        response -> {
          if (response instanceof Response.Extents listing) {
            compareListing(listing);
          } else {
            onComplete.accept(new Failed());
          }
        });
  }

  private void compareListing(Response.Extents listing) {
    int count = Math.min(listing.extents().size(), node.getExtentCount() + MAX_SURPLUS_EXTENTS);
    List<ExtentSummary> summaries = listing.extents().subList(0, count);
    long[] ids = decodeLabels(summaries.stream().map(ExtentSummary::extent).toList());
    Map<ExtentId, ExtentSummary> summaryById = new HashMap<>();
    List<ExtentId> orphans = new ArrayList<>();
    @Nullable ExtentSummary unknown = null;
    boolean hasInventedLabel = false;
    for (int index = 0; index < count; index++) {
      int idIndex = ArrayLabels.getIndex(ids[2 * index + 1]);
      if (idIndex != ArrayLabels.EXTENT_INDEX) {
        hasInventedLabel |= idIndex != ArrayLabels.BACKUP_INDEX;
        continue;
      }
      ExtentSummary summary = summaries.get(index);
      var id = new ExtentId(ids[2 * index], ArrayLabels.getCounter(ids[2 * index + 1]));
      if (id.counter() >= host.getNextExtentCounter()) {
        // An honest node's largest extent is the surest to have an item that proves it.
        unknown =
            unknown != null && unknown.shareCount() >= summary.shareCount() ? unknown : summary;
      } else if (host.isReferenced(id.epoch(), id.counter())) {
        summaryById.put(id, summary);
      } else {
        orphans.add(id);
      }
    }
    var outcome =
        new Consistent(
            listing.state().incarnation(),
            findLackedArrays(summaryById),
            orphans,
            hasInventedLabel);
    Runnable checkBackup =
        () ->
            checkBatches(
                summaryById,
                outcome.lackedCounters(),
                () -> inspectBackup(summaries, ids, outcome));
    if (unknown == null) {
      checkBackup.run();
    } else {
      requestProof(unknown.extent(), checkBackup);
    }
  }

  private void inspectBackup(List<ExtentSummary> summaries, long[] ids, Consistent outcome) {
    if (backupInspection == null) {
      onComplete.accept(outcome);
      return;
    }
    backupInspection.inspectListing(
        summaries,
        ids,
        verdict ->
            onComplete.accept(
                switch (verdict) {
                  case CONSISTENT -> outcome;
                  case NEWER -> new Newer();
                  case UNANSWERED -> new Failed();
                }));
  }

  private LongSet findLackedArrays(Map<ExtentId, ExtentSummary> summaryById) {
    LongSet lackedCounters = new LongOpenHashSet();
    for (StoredArray array : expectedArrays) {
      ExtentName name = array.name();
      Layout layout = array.layout();
      int expectedCount = array.slotCount() / (StoredArray.ITEM_SLOTS * layout.width());
      ExtentSummary summary = summaryById.get(new ExtentId(name.epoch(), name.counter()));
      if (summary == null || summary.shareCount() < expectedCount) {
        lackedCounters.add(name.counter());
      }
    }
    return lackedCounters;
  }

  /**
   * Adds the log extents of which the node lacks a batch. A count cannot show that, since the node
   * may also hold batches that never committed, or that are newer than the expected ones. A new
   * leader waits for the first listings, so only later ones ask for labels.
   */
  private void checkBatches(
      Map<ExtentId, ExtentSummary> summaryById, LongSet lackedCounters, Runnable onChecked) {
    while (!expectedLogs.isEmpty()) {
      RetainedLog log = expectedLogs.removeLast();
      ExtentName name = log.extent().name();
      ExtentSummary summary = summaryById.get(new ExtentId(name.epoch(), name.counter()));
      List<Label> batches = keys.computeBatchLabels(log);
      if (summary == null || summary.shareCount() < batches.size()) {
        lackedCounters.add(name.counter());
      } else if (summary.labelDigest() != computeDigest(batches) && node.isVerified()) {
        table.sendRequest(
            node,
            new Request.ListLabels(summary.extent()),
            0,
            response -> {
              if (response instanceof Response.Labels items) {
                if (!Set.copyOf(items.labels()).containsAll(batches)) {
                  lackedCounters.add(name.counter());
                }
                checkBatches(summaryById, lackedCounters, onChecked);
              } else {
                onComplete.accept(new Failed());
              }
            });
        return;
      }
    }
    onChecked.run();
  }

  private static long computeDigest(List<Label> items) {
    long digest = 0;
    for (Label item : items) {
      digest = item.toggleInDigest(digest);
    }
    return digest;
  }

  private void requestProof(Label extent, Runnable onInvented) {
    table.sendRequest(
        node,
        new Request.ListLabels(extent),
        0,
        response -> {
          if (response instanceof Response.Labels items) {
            boolean isProven =
                !items.labels().isEmpty() && isItemOf(items.labels().getFirst(), extent);
            if (isProven) {
              onComplete.accept(new Newer());
            } else {
              onInvented.run();
            }
          } else {
            onComplete.accept(new Failed());
          }
        });
  }

  private boolean isItemOf(Label item, Label extent) {
    long[] ids = decodeLabels(List.of(item, extent));
    return !item.equals(extent)
        && ids[0] == ids[2]
        && ArrayLabels.getCounter(ids[1]) == ArrayLabels.getCounter(ids[3]);
  }

  private long[] decodeLabels(List<Label> encoded) {
    long[] words = new long[2 * encoded.size()];
    for (int index = 0; index < encoded.size(); index++) {
      words[2 * index] = encoded.get(index).high();
      words[2 * index + 1] = encoded.get(index).low();
    }
    labels.decodeLabels(words);
    return words;
  }
}
