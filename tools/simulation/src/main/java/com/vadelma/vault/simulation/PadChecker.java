package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntry;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Response;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Checks invariant 1 for the pads of each new page, which became durable long before it. A pad's
 * piece does not count if the leader knew its node to be unreachable when it sent the page.
 */
final class PadChecker {
  /** The time that a leader has to stop using the pads of an unreachable node. */
  private static final long REACTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** No node has this id. */
  private static final int ABSENT_NODE_ID = 0;

  private final SimulatedCluster cluster;
  private final Map<String, LeaderView> viewsByGateway = new HashMap<>();

  /** What the leader of one epoch has observed since {@code startNanos}. */
  private record LeaderView(
      long epoch,
      long startNanos,
      Map<Integer, Long> lastReplyNanos,
      Map<Integer, Long> unreachableSinceNanos) {}

  PadChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void onResponseReceived(String gateway, StorageMember node, long sentNanos, Response response) {
    LeaderView view = viewsByGateway.get(gateway);
    if (view == null) {
      return;
    }
    long nowNanos = cluster.events.getNowNanos();
    if (response instanceof Response.Reply) {
      view.lastReplyNanos().put(node.id(), nowNanos);
      view.unreachableSinceNanos().remove(node.id());
    } else if (sentNanos > view.lastReplyNanos().getOrDefault(node.id(), view.startNanos())) {
      view.unreachableSinceNanos().putIfAbsent(node.id(), nowNanos);
    }
  }

  void onLogEntryProposed(String gateway, LogEntry logEntry) {
    LeaderView view = viewsByGateway.get(gateway);
    if (view == null || view.epoch() != logEntry.epoch()) {
      view =
          new LeaderView(
              logEntry.epoch(), cluster.events.getNowNanos(), new HashMap<>(), new HashMap<>());
      viewsByGateway.put(gateway, view);
    }
    for (Command command : logEntry.commands()) {
      for (int provider = 0; provider < Slots.SHARE_COUNT; provider++) {
        if (command instanceof Command.AddSlot add && add.shareSlots() != null) {
          long shareSlot = add.shareSlots()[provider];
          if (shareSlot != add.slot()) {
            checkPad(view, shareSlot, provider, findSentNanos(add.slot()));
          }
        } else if (command instanceof Command.AddLogPages add) {
          for (long slot = add.firstSlot(); slot < add.firstSlot() + add.pageCount(); slot++) {
            checkPad(view, slot, provider, findSentNanos(slot));
          }
        }
      }
    }
  }

  /** Returns when the closing share of the page in {@code slot} was sent. */
  private long findSentNanos(long slot) {
    Extent extent =
        cluster.getCommittedDirectory().getPages().findExtent(Slots.getExtentNumber(slot));
    if (extent == null) {
      return 0;
    }
    // A flush goes to all providers at once.
    int provider = extent.getFormat().isLog() ? extent.getFormat().logProvider() : 0;
    return cluster.traffic.getSentNanos(cluster.names.computeShareLabel(provider, extent, slot));
  }

  private void checkPad(LeaderView view, long slot, int provider, long pageSentNanos) {
    Extent extent =
        cluster.getCommittedDirectory().getPages().findExtent(Slots.getExtentNumber(slot));
    if (extent == null || extent.getFormat().logProvider() == provider) {
      return;
    }
    int[] nodeIds =
        Arrays.stream(extent.getReplicas(provider))
            .map(
                id ->
                    view.unreachableSinceNanos().getOrDefault(id, Long.MAX_VALUE)
                            < pageSentNanos - REACTION_NANOS
                        ? ABSENT_NODE_ID
                        : id)
            .toArray();
    Label label = cluster.names.computeShareLabel(provider, extent, slot);
    int pieceCount = cluster.traffic.countPieces(label, nodeIds);
    int quorum = TrafficChecker.getQuorum(extent, provider);
    Invariant.PADS_SURVIVE_A_LOSS.check(
        pieceCount >= quorum || countStoredPieces(label, nodeIds, pageSentNanos) >= quorum,
        () ->
            "a page uses the pad of slot %d, which has %d pieces on the reachable nodes %s"
                .formatted(slot, pieceCount, Arrays.toString(nodeIds)));
  }

  /**
   * Also counts a piece that was repaired, or whose node crashed before it could acknowledge the
   * put. A leader cannot know of later bit flips, or that a whole provider has just lost its data.
   */
  private int countStoredPieces(Label shareLabel, int[] nodeIds, long pageSentNanos) {
    int count = 0;
    for (int column = 0; column < nodeIds.length; column++) {
      Label pieceLabel = cluster.traffic.findPieceLabel(shareLabel, column);
      if (pieceLabel == null) {
        count++;
      } else if (nodeIds[column] != ABSENT_NODE_ID) {
        SimulatedStorageNode node = cluster.storageNodes.get(nodeIds[column] - 1);
        long fingerprint = cluster.traffic.getFingerprint(pieceLabel);
        boolean isCounted =
            node.heldBeforeCorruption(fingerprint)
                || node.lostPieceSince(fingerprint, pageSentNanos)
                || node.holdsShare(pieceLabel);
        count += isCounted ? 1 : 0;
      }
    }
    return count;
  }
}
