package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.nodes.StorageNode;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects from the nodes' listings that the directory is empty or old.
 *
 * <p>Extents are committed before use, so one that a gateway wrote and the directory has never
 * heard of proves it. The leader then refuses to work, which also keeps it from deleting. A deposed
 * leader sees its successor's extents too, so a recovery is requested only after a commit. An
 * unknown extent counts only with one of the {@link ExtentProofs}, since a node may invent it.
 */
final class RollbackDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final ShardKeys keys;
  private final Predicate<ItemId> isUnknownBackup;

  /** The unknown extents in each node's latest listing, for the nodes that have any. */
  private final Map<StorageNode, Set<ItemId>> unknownExtentsByNode = new HashMap<>();

  private final Set<StorageNode> nodesAskedForProof = new HashSet<>();
  private final Map<ItemId, Set<StorageNode>> backupHolders = new LinkedHashMap<>();
  private boolean isServing;
  private boolean foundUnknownExtent;
  private boolean recoveryRequired;

  RollbackDetector(
      LeaderContext context,
      StorageNodes nodes,
      ShardKeys keys,
      Predicate<ItemId> isUnknownBackup) {
    this.isUnknownBackup = isUnknownBackup;
    this.context = context;
    this.nodes = nodes;
    this.keys = keys;
  }

  boolean hasFoundUnknownExtent() {
    return foundUnknownExtent;
  }

  boolean isRecoveryRequired() {
    return recoveryRequired;
  }

  /** Returns whether the next reply of {@code node} may prove an unknown extent. */
  boolean isAwaitingProof(StorageNode node) {
    return nodesAskedForProof.contains(node);
  }

  /** Returns whether the directory has never committed {@code id}, a data or backup extent. */
  boolean isUnknownExtent(ItemId id) {
    if (id.kind() == ItemId.KIND_BACKUP) {
      return isUnknownBackup.test(id);
    }
    return id.sequence() >= context.pages.getNextExtentNumber()
        || ExtentProofs.conflictsWithDirectory(id, context.pages);
  }

  /** Records that {@code node} lists the known backup extent {@code id}. */
  void recordBackupHolder(ItemId id, StorageNode node) {
    if (!isServing) {
      backupHolders.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(node);
    }
  }

  Map<ItemId, Set<StorageNode>> getBackupHolders() {
    return backupHolders;
  }

  void onServingStarted() {
    isServing = true;
    backupHolders.clear();
  }

  /** Seeks a proof for one of the {@code unknownExtents} that {@code node} has just listed. */
  void checkUnknownExtents(StorageNode node, Set<ItemId> unknownExtents) {
    if (unknownExtents.isEmpty() || foundUnknownExtent) {
      unknownExtentsByNode.remove(node);
      return;
    }
    unknownExtentsByNode.put(node, unknownExtents);
    if (unknownExtentsByNode.entrySet().stream()
        .anyMatch(
            other ->
                ExtentProofs.isListedByTwoProviders(
                        List.of(node.getMember(), other.getKey().getMember()))
                    && !Collections.disjoint(unknownExtents, other.getValue()))) {
      onExtentProven(node);
    } else if (nodesAskedForProof.add(node)) {
      // Asks about the oldest extent, whose key generation an old keyring is likeliest to have.
      requestProof(
          node, Collections.min(unknownExtents, Comparator.comparingLong(ItemId::sequence)));
    }
  }

  private void requestProof(StorageNode node, ItemId id) {
    int provider = node.getProvider();
    nodes.sendRequest(
        node,
        new Request.ListLabels(keys.computeExtentLabel(provider, id)),
        response -> {
          nodesAskedForProof.remove(node);
          if (!foundUnknownExtent
              && ExtentProofs.listsShareOf(id, provider, response, keys.getKeyring())) {
            onExtentProven(node);
          }
        });
  }

  void onExtentProven(StorageNode node) {
    foundUnknownExtent = true;
    context.barrier.addCommitWaiter(
        () -> {
          recoveryRequired = true;
          LOG.error(
              "Shard {}: node {} holds extents that are newer than the directory. If the gateways'"
                  + " disks were lost or restored, run `vadelma recover`.",
              context.shard,
              node.getMember().name());
        });
  }
}
