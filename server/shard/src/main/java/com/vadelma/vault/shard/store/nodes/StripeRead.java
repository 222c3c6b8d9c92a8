package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.common.Redundancy;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.protocol.StripedBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a share from the one node that holds it, or rebuilds it from the other pieces of its
 * stripe. Each share has a MAC, so a forged share is discarded on arrival, and forged parity when
 * the share that it gives is not authentic.
 *
 * <p>The transport's threads check and decode the pieces, under this object's lock. While two of
 * six nodes are down, that work would add about half to the shard thread's load.
 */
public final class StripeRead extends ShareRead {
  private final Layout layout;
  private final int width;
  private final Position position;
  private final ShareAuthenticator authenticator;
  private final int shareBytes;

  /** The pieces that are not known to be forged, by column. */
  private final Map<Integer, Piece> pieces = new HashMap<>();

  private final List<StorageNode> unreportedForgers = new ArrayList<>();
  private int forgedCount;
  private byte @Nullable [] verifiedShare;

  /** Set on the shard thread, before it asks for any piece other than the share. */
  private @Nullable Stripe stripe;

  /**
   * Where a share is.
   *
   * @param stripeSource computes the share's stripe, which only a reconstruction needs
   */
  public record Position(long slot, Label label, int column, Supplier<Stripe> stripeSource) {}

  /** One row of {@code batch}, and the slots of its shares by column. */
  public record Stripe(StripedBatch batch, int row, long[] slots) {}

  private record Piece(StorageNode sender, byte[] bytes) {}

  /**
   * Creates a read. {@code authenticator} must be thread-safe, as that of any striped extent is.
   */
  public StripeRead(
      StorageNodes nodes,
      Layout layout,
      Position position,
      ShareAuthenticator authenticator,
      int shareBytes,
      Listener listener) {
    super(position.label(), nodes.findNodes(layout.nodeIds()), listener);
    this.layout = layout;
    width = layout.stripeWidth();
    this.position = position;
    this.authenticator = authenticator;
    this.shareBytes = shareBytes;
  }

  /**
   * Returns the share's node, or all reachable nodes if it is unreachable or alone in being late.
   */
  List<StorageNode> selectFirstNodes(Predicate<StorageNode> isLate) {
    StorageNode node = findReachableShareNode();
    return node == null || (isLate.test(node) && canHedge(isLate))
        ? holders.stream().filter(holder -> holder.reachable).toList()
        : List.of(node);
  }

  private @Nullable StorageNode findReachableShareNode() {
    for (StorageNode holder : holders) {
      if (holdsShare(holder) && holder.reachable) {
        return holder;
      }
    }
    return null;
  }

  private boolean holdsShare(StorageNode node) {
    return node.getId() == layout.nodeIds()[position.column()];
  }

  @Override
  boolean isReadable() {
    return findReachableShareNode() != null || canHedge(_ -> false);
  }

  /**
   * Requires {@code width} other nodes that are not late. If more are late, a reconstruction would
   * wait for one of them too, and would multiply the bytes on a link that is probably congested.
   */
  @Override
  boolean canHedge(Predicate<StorageNode> isLate) {
    return holders.stream()
            .filter(node -> !holdsShare(node) && node.reachable && !isLate.test(node))
            .count()
        >= width;
  }

  @Override
  @Nullable Label findPieceLabel(StorageNode holder) {
    if (holdsShare(holder)) {
      return label;
    }
    int column = layout.findColumn(holder);
    return hasPiece(column) ? getStripe().batch().getLabel(getStripe().row(), column) : null;
  }

  private boolean hasPiece(int column) {
    return getStripe().batch().hasPiece(getStripe().row(), column);
  }

  private Stripe getStripe() {
    if (stripe == null) {
      stripe = position.stripeSource().get();
    }
    return stripe;
  }

  @Override
  void preparePiece(StorageNode sender, byte[] piece) {
    byte[] share = null;
    synchronized (this) {
      if (verifiedShare == null) {
        share = decodePiece(sender, piece);
        verifiedShare = share;
      }
    }
    if (share != null) {
      listener.onShareVerified(share);
    }
  }

  @Override
  synchronized byte @Nullable [] addPiece(
      StorageNode sender, byte[] piece, Consumer<StorageNode> onForgery) {
    unreportedForgers.forEach(onForgery);
    unreportedForgers.clear();
    return verifiedShare;
  }

  /** Adds the untrusted {@code piece}, and returns the share once it is authentic. */
  private byte @Nullable [] decodePiece(StorageNode sender, byte[] piece) {
    int column = layout.findColumn(sender);
    if (piece.length != shareBytes || (column < width && !isAuthentic(column, piece))) {
      forgedCount++;
      unreportedForgers.add(sender);
      return null;
    } else if (column == position.column()) {
      return piece;
    }
    pieces.put(column, new Piece(sender, piece));
    int surplusCount = countSurplusPieces();
    if (surplusCount < 0) {
      return null;
    } else if (surplusCount == 0 && pieces.containsKey(width) && pieces.containsKey(width + 1)) {
      return rebuildShare(_ -> true);
    }
    byte[] share = rebuildFromOneParity(width);
    return share != null ? share : rebuildFromOneParity(width + 1);
  }

  /** Returns how many more pieces there are than decoding needs. Absent shares are known zeros. */
  private int countSurplusPieces() {
    return pieces.size() - getStripe().slots().length;
  }

  /** Needs all other shares, which are authentic, so a failure proves that the parity is forged. */
  private byte @Nullable [] rebuildFromOneParity(int parityColumn) {
    Piece parity = pieces.get(parityColumn);
    if (parity == null) {
      return null;
    }
    byte[] share = rebuildShare(column -> column < width || column == parityColumn);
    if (share == null) {
      pieces.remove(parityColumn);
      forgedCount++;
      unreportedForgers.add(parity.sender());
    }
    return share;
  }

  private byte @Nullable [] rebuildShare(IntPredicate usesColumn) {
    List<byte @Nullable []> inputs = new ArrayList<>();
    for (int column = 0; column < layout.nodeIds().length; column++) {
      Piece piece = pieces.get(column);
      if (hasPiece(column)) {
        inputs.add(piece != null && usesColumn.test(column) ? piece.bytes() : null);
      } else {
        inputs.add(new byte[shareBytes]);
      }
    }
    byte[] share = StripeCode.decodeShares(inputs).get(position.column());
    return isAuthentic(position.column(), share) ? share : null;
  }

  private boolean isAuthentic(int column, byte[] share) {
    return authenticator.isAuthentic(
        column == position.column() ? position.slot() : getStripe().slots()[column], share);
  }

  /** If enough pieces remain for decoding, one of the two parity pieces is forged. */
  @Override
  synchronized boolean canQuorumHold() {
    int minForgedCount = forgedCount + (!pieces.isEmpty() && countSurplusPieces() >= 0 ? 1 : 0);
    return holders.size() - lackingNodeCount - minForgedCount
        >= new Redundancy(width, holders.size()).getWriteQuorum();
  }
}
