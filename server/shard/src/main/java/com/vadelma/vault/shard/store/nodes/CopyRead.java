package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.ShareCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a share of which each node holds a whole copy, or a piece of a {@link ShareCode}. */
public final class CopyRead extends ShareRead {
  private final ShareCode code;
  private final Predicate<byte[]> isAuthentic;
  private final List<byte[]> pieces = new ArrayList<>(1);

  /** The sender of each of {@link #pieces}. */
  private final List<StorageNode> senders = new ArrayList<>(1);

  public CopyRead(
      StorageNodes nodes,
      Layout layout,
      Label label,
      Predicate<byte[]> isAuthentic,
      Listener listener) {
    super(label, nodes.findNodes(layout.nodeIds()), listener);
    code = nodes.getCode(layout);
    this.isAuthentic = isAuthentic;
  }

  int getPieceCount() {
    return code.getDataPieceCount();
  }

  @Override
  boolean isReadable() {
    return holders.stream().filter(node -> node.reachable).count() >= getPieceCount();
  }

  /** Always hedges, since that costs at most twice the share's bytes. */
  @Override
  boolean canHedge(Predicate<StorageNode> isLate) {
    return true;
  }

  @Override
  Label findPieceLabel(StorageNode holder) {
    return label;
  }

  @Override
  byte @Nullable [] addPiece(StorageNode sender, byte[] piece, Consumer<StorageNode> onForgery) {
    pieces.add(piece);
    senders.add(sender);
    if (pieces.size() == getPieceCount()) {
      byte[] share = code.decodeShare(pieces);
      return share != null && isAuthentic.test(share) ? share : null;
    }
    byte[] share =
        code.listCandidates(pieces).stream().filter(isAuthentic).findFirst().orElse(null);
    for (int index = 0; share != null && index < pieces.size(); index++) {
      if (!code.isPieceOf(pieces.get(index), share)) {
        onForgery.accept(senders.get(index));
      }
    }
    return share;
  }

  /** Fewer received pieces are authentic than the code needs, so the others count as forged. */
  @Override
  boolean canQuorumHold() {
    int minForgedCount = Math.max(0, pieces.size() - getPieceCount() + 1);
    return holders.size() - lackingNodeCount - minForgedCount
        >= new Redundancy(getPieceCount(), holders.size()).getWriteQuorum();
  }
}
