package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.StripeCode;
import com.vadelma.vault.protocol.StripedBatch;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shares that have a batch's digest, from untrusted pieces of which any two columns may
 * be missing or forged. Not thread-safe.
 */
final class BatchDecoder {
  private final StripedBatch batch;
  private final byte[] digest;
  private final List<List<byte @Nullable []>> piecesByColumn = new ArrayList<>();
  private boolean hasFoundForgery;

  BatchDecoder(StripedBatch batch, byte[] digest) {
    this.batch = batch;
    this.digest = digest;
    for (int column = 0; column < batch.getColumnCount(); column++) {
      piecesByColumn.add(new ArrayList<>());
    }
  }

  /** Adds the next rows of {@code column}; an element is null if the source lacks that piece. */
  void appendPieces(int column, List<byte @Nullable []> pieces) {
    piecesByColumn.get(column).addAll(pieces);
  }

  /** Returns whether some pieces were decoded to shares with another digest. */
  boolean hasFoundForgery() {
    return hasFoundForgery;
  }

  /** Returns the shares in the order of their labels, or null if the pieces do not give them. */
  @Nullable List<byte[]> findAuthenticShares() {
    int receivedColumns = 0;
    for (int column = 0; column < piecesByColumn.size(); column++) {
      boolean isReceived = !piecesByColumn.get(column).isEmpty() || !batch.hasPiece(0, column);
      receivedColumns |= isReceived ? 1 << column : 0;
    }
    int surplusCount = Integer.bitCount(receivedColumns) - batch.width();
    for (int suspectCount = 0; suspectCount <= surplusCount; suspectCount++) {
      for (int suspects = 0; suspects <= receivedColumns; suspects++) {
        boolean isCandidate =
            Integer.bitCount(suspects) == suspectCount && (suspects & ~receivedColumns) == 0;
        List<byte[]> shares = isCandidate ? decodeRows(suspects) : null;
        if (shares != null && MessageDigest.isEqual(StripedBatch.computeDigest(shares), digest)) {
          return shares;
        }
        hasFoundForgery |= shares != null;
      }
    }
    return null;
  }

  /** Uses a column of the bit mask {@code suspects} only in the rows that need it. */
  private @Nullable List<byte[]> decodeRows(int suspects) {
    byte[] zeros = new byte[findShareBytes(suspects)];
    var shares = new ArrayList<byte[]>();
    for (int row = 0; row < batch.getRowCount(); row++) {
      List<byte @Nullable []> pieces = collectRow(row, zeros);
      int surplusCount = StripeCode.PARITY_COUNT - Collections.frequency(pieces, null);
      if (surplusCount < 0) {
        return null;
      }
      for (int column = 0; column < pieces.size() && surplusCount > 0; column++) {
        if ((suspects & (1 << column)) != 0 && pieces.set(column, null) != null) {
          surplusCount--;
        }
      }
      shares.addAll(StripeCode.decodeShares(pieces));
    }
    return shares.subList(0, batch.shareLabels().size());
  }

  /** Returns the length of the first piece outside the columns {@code suspects}, or 0. */
  private int findShareBytes(int suspects) {
    return IntStream.range(0, piecesByColumn.size())
        .filter(column -> (suspects & (1 << column)) == 0)
        .mapToObj(piecesByColumn::get)
        .flatMap(List::stream)
        .filter(Objects::nonNull)
        .mapToInt(piece -> piece.length)
        .findFirst()
        .orElse(0);
  }

  /** Returns the pieces of {@code row}; one that is not as long as {@code zeros} is null. */
  private List<byte @Nullable []> collectRow(int row, byte[] zeros) {
    List<byte @Nullable []> pieces = new ArrayList<>();
    for (int column = 0; column < piecesByColumn.size(); column++) {
      List<byte @Nullable []> received = piecesByColumn.get(column);
      byte[] piece = row < received.size() ? received.get(row) : null;
      if (!batch.hasPiece(row, column)) {
        pieces.add(zeros);
      } else {
        pieces.add(piece != null && piece.length == zeros.length ? piece : null);
      }
    }
    return pieces;
  }
}
