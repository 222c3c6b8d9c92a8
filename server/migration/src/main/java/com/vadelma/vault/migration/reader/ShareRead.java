package com.vadelma.vault.migration.reader;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.migration.directory.Extent;
import com.vadelma.vault.protocol.Label;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of one share that the nodes of its extent have returned. A column is an index into
 * those nodes. Each share has a MAC, so forged pieces are found by trying the others.
 */
abstract sealed class ShareRead {
  final long slot;
  final int[] nodeIds;
  final Label label;
  final ShareAuthenticator authenticator;
  final byte[] @Nullable [] pieces;

  /** The columns that have replied, with or without their piece. */
  final BitSet answeredColumns = new BitSet();

  /** The authentic share with its MAC, once the pieces give it. */
  byte @Nullable [] share;

  private ShareRead(PagedKeys keys, int provider, Extent extent, long slot) {
    this.slot = slot;
    nodeIds = extent.getReplicas(provider);
    label = keys.computeLabels(provider, extent, ItemId.KIND_DATA, slot, 1).getFirst();
    authenticator = keys.getAuthenticator(provider, extent);
    pieces = new byte[nodeIds.length][];
  }

  /** Returns whether {@code column} is among the fewest that give the share. */
  abstract boolean isPrimaryColumn(int column);

  /** Returns the label of the piece in {@code column}, or null if the stripe has none there. */
  abstract @Nullable Label findLabel(int column);

  /** Returns the share, or null if the pieces give no authentic one. */
  abstract byte @Nullable [] decodeShare();

  /** A share of which each node holds a whole copy, or a piece of a {@link ShareCode}. */
  static final class FromCopies extends ShareRead {
    private final ShareCode code;

    FromCopies(PagedKeys keys, int provider, Extent extent, long slot, ShareCode code) {
      super(keys, provider, extent, slot);
      this.code = code;
    }

    @Override
    boolean isPrimaryColumn(int column) {
      return Math.floorMod(column - label.low(), nodeIds.length) < code.getDataPieceCount();
    }

    @Override
    Label findLabel(int column) {
      return label;
    }

    @Override
    byte @Nullable [] decodeShare() {
      List<byte[]> received = Arrays.stream(pieces).filter(Objects::nonNull).toList();
      // The search for candidates hashes each one, so the usual case avoids it.
      List<byte[]> candidates =
          code.getDataPieceCount() == 1 ? received : code.listCandidates(received);
      return candidates.stream()
          .filter(candidate -> authenticator.isAuthentic(slot, candidate))
          .findFirst()
          .orElse(null);
    }
  }

  /** A share that one node holds, and that the rest of its stripe can rebuild. */
  static final class FromStripe extends ShareRead {
    private final StripeTable stripes;
    private final Extent extent;
    private final int shareBytes;
    private final int shareColumn;
    private StripeTable.@Nullable Stripe stripe;

    FromStripe(
        PagedKeys keys, int provider, Extent extent, long slot, StripeTable stripes, int bytes) {
      super(keys, provider, extent, slot);
      this.stripes = stripes;
      this.extent = extent;
      shareBytes = bytes;
      shareColumn = stripes.findColumn(extent, slot);
    }

    @Override
    boolean isPrimaryColumn(int column) {
      return column == shareColumn;
    }

    @Override
    @Nullable Label findLabel(int column) {
      if (column == shareColumn) {
        return label;
      }
      StripeTable.Stripe row = getStripe();
      return row.batch().hasPiece(row.row(), column)
          ? row.batch().getLabel(row.row(), column)
          : null;
    }

    private StripeTable.Stripe getStripe() {
      if (stripe == null) {
        stripe = stripes.findStripe(extent, slot);
      }
      return stripe;
    }

    @Override
    byte @Nullable [] decodeShare() {
      if (isAuthentic(slot, pieces[shareColumn])) {
        return pieces[shareColumn];
      }
      if (stripe == null) {
        return null;
      }
      int width = stripe.batch().width();
      List<byte @Nullable []> inputs = listUsablePieces(stripe.slots(), width);
      // Parity has no MAC, so it tries without Q, without P, and with both.
      for (int omittedColumn : new int[] {width + 1, width, shareColumn}) {
        List<byte @Nullable []> subset = new ArrayList<>(inputs);
        subset.set(omittedColumn, null);
        if (Collections.frequency(subset, null) <= StripeCode.PARITY_COUNT) {
          byte[] rebuilt = StripeCode.decodeShares(subset).get(shareColumn);
          if (isAuthentic(slot, rebuilt)) {
            return rebuilt;
          }
        }
      }
      return null;
    }

    private List<byte @Nullable []> listUsablePieces(long[] slots, int width) {
      List<byte @Nullable []> inputs = new ArrayList<>();
      for (int column = 0; column < pieces.length; column++) {
        byte[] piece = pieces[column];
        if (column < slots.length) {
          inputs.add(isAuthentic(slots[column], piece) ? piece : null);
        } else if (column < width) {
          // The shares that the last row lacks count as zeros.
          inputs.add(new byte[shareBytes]);
        } else {
          inputs.add(piece != null && piece.length == shareBytes ? piece : null);
        }
      }
      return inputs;
    }

    private boolean isAuthentic(long shareSlot, byte @Nullable [] piece) {
      return piece != null
          && piece.length == shareBytes
          && authenticator.isAuthentic(shareSlot, piece);
    }
  }
}
