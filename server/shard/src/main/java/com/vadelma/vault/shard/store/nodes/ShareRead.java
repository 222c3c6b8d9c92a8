package com.vadelma.vault.shard.store.nodes;

import com.vadelma.vault.protocol.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state of the read of one share, from the pieces that its provider's nodes return. */
public abstract sealed class ShareRead permits CopyRead, StripeRead {
  final Label label;

  /** The nodes that hold a piece. */
  final List<StorageNode> holders;

  /** The holders that have been asked. */
  final List<StorageNode> askedNodes = new ArrayList<>(1);

  final Listener listener;
  @Nullable MissingPiece missingPiece;
  int lackingNodeCount;
  int outstandingRequests;
  boolean answered;

  /**
   * A reply of {@code node} without its piece.
   *
   * @param extentsBeingWritten those with an unanswered put at the node when it was asked
   */
  public record MissingPiece(StorageNode node, List<Label> extentsBeingWritten) {}

  /** Receives the result of a read. */
  public interface Listener {
    /**
     * Called before {@link #onAnswer} with a node that replied without its piece, unless the read
     * failed only for lack of replies.
     */
    void onPieceMissing(MissingPiece piece);

    /**
     * May be called on the transport's thread, before {@link #onAnswer}, with the authentic share.
     */
    default void onShareVerified(byte[] share) {}

    /**
     * Called once.
     *
     * @param share authentic, or null if the nodes did not supply it
     * @param damaged whether the read failed and less than a quorum can still hold its pieces
     */
    void onAnswer(byte @Nullable [] share, boolean damaged);
  }

  ShareRead(Label label, List<StorageNode> holders, Listener listener) {
    this.label = label;
    this.holders = holders;
    this.listener = listener;
  }

  /** Returns whether the reachable holders suffice. */
  abstract boolean isReadable();

  /** Returns whether the share can be read without the nodes that {@code isLate} selects. */
  abstract boolean canHedge(Predicate<StorageNode> isLate);

  /** Returns the label of the piece at {@code holder}, or null if it has none. */
  abstract @Nullable Label findPieceLabel(StorageNode holder);

  /** Called on the transport's thread with each piece, before {@link #addPiece}. */
  void preparePiece(StorageNode sender, byte[] piece) {}

  /**
   * Adds the untrusted {@code piece} of {@code sender}.
   *
   * @param onForgery receives each node whose piece is proven to be forged
   * @return the share, once it is authentic
   */
  abstract byte @Nullable [] addPiece(
      StorageNode sender, byte[] piece, Consumer<StorageNode> onForgery);

  /** Returns whether a quorum may still hold authentic pieces, although the read has failed. */
  abstract boolean canQuorumHold();
}
