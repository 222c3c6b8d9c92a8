package com.vadelma.vault.migration.reader;

import com.vadelma.vault.protocol.Label;
import java.util.List;

/**
 * The labels of one batch of shares at one provider, and of its parity. The shares fill the rows in
 * the order of their labels, so a share's position is independent of its slot. Each row is a stripe
 * of {@link StripeCode}, and each column is on one node. Absent shares count as zeros.
 *
 * <pre>
 * width 4, 10 shares:  share 0 | share 1 | share 2 | share 3 | parity 0 | parity 1
 *                      share 4 | share 5 | share 6 | share 7 | parity 2 | parity 3
 *                      share 8 | share 9 |         |         | parity 4 | parity 5
 * </pre>
 */
public record StripedBatch(int width, List<Label> shareLabels, List<Label> parityLabels) {
  /** Releases 0.2.0 to 0.4.0 wrote 8+2 stripes. */
  private static final int MAX_WIDTH = 8;

  /** The length of a digest. A forger needs a second preimage, which takes 2^128 attempts. */
  public static final int DIGEST_BYTES = 16;

  public StripedBatch {
    if (width < 1 || width > MAX_WIDTH) {
      throw new IllegalArgumentException("width is " + width + "; expected 1 to " + MAX_WIDTH);
    }
    if (shareLabels.isEmpty()
        || parityLabels.size()
            != StripeCode.PARITY_COUNT * Math.ceilDiv(shareLabels.size(), width)) {
      throw new IllegalArgumentException(
          "a batch of width %d cannot have %d shares and %d parity pieces"
              .formatted(width, shareLabels.size(), parityLabels.size()));
    }
  }

  /** Returns the number of pieces in {@code column} of a batch of {@code shareCount} shares. */
  public static int countPieces(int width, int shareCount, int column) {
    return Math.ceilDiv(column < width ? shareCount - column : shareCount, width);
  }

  /** Returns whether a piece exists at this position; only the last row may lack some. */
  public boolean hasPiece(int row, int column) {
    return row < countPieces(width, shareLabels.size(), column);
  }

  public Label getLabel(int row, int column) {
    return column < width
        ? shareLabels.get(row * width + column)
        : parityLabels.get(row * StripeCode.PARITY_COUNT + column - width);
  }
}
