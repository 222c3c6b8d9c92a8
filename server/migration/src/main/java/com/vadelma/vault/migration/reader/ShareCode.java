package com.vadelma.vault.migration.reader;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a share into the pieces that the nodes of one provider store, and back. Each piece has a
 * row of the code, and any {@link #getDataPieceCount} pieces of different rows give the share.
 * Under replication, every piece is the share itself. Thread-safe.
 *
 * <p>Only release 0.1.0 cut shares into pieces. New extents have whole copies or {@link
 * StripeCode}.
 */
public sealed interface ShareCode permits ShareCode.Replication, ReedSolomonCode {
  /** Returns the code for the setting {@code data_pieces}. */
  static ShareCode of(int dataPieceCount) {
    return dataPieceCount == 1 ? new Replication() : new ReedSolomonCode(dataPieceCount);
  }

  int getDataPieceCount();

  int getPieceBytes(int shareBytes);

  /** Returns the concatenated pieces in {@code row} of the concatenated {@code shares}. */
  byte[] encodePieces(byte[] shares, int shareCount, int row);

  /** Decodes exactly {@link #getDataPieceCount} pieces; returns null if they are malformed. */
  byte @Nullable [] decodeShare(List<byte[]> pieces);

  /** Returns the row of {@code piece}, which depends only on its first byte. */
  int getRow(byte[] piece);

  default boolean isPieceOf(byte[] piece, byte[] share) {
    return piece.length > 0 && Arrays.equals(piece, encodePieces(share, 1, getRow(piece)));
  }

  /**
   * Returns the distinct shares that subsets of {@code pieces} decode to, the most frequent first.
   * There is more than one only if a piece is forged.
   */
  default List<byte[]> listCandidates(List<byte[]> pieces) {
    var subsetCounts = new LinkedHashMap<ByteBuffer, Integer>();
    countCandidates(pieces, new ArrayList<>(), subsetCounts);
    return subsetCounts.entrySet().stream()
        .sorted(Map.Entry.<ByteBuffer, Integer>comparingByValue().reversed())
        .map(entry -> entry.getKey().array())
        .toList();
  }

  private void countCandidates(
      List<byte[]> remaining, List<byte[]> subset, Map<ByteBuffer, Integer> subsetCounts) {
    if (subset.size() == getDataPieceCount()) {
      byte[] share = decodeShare(subset);
      if (share != null) {
        subsetCounts.merge(ByteBuffer.wrap(share), 1, Integer::sum);
      }
      return;
    }
    for (int index = 0; index < remaining.size(); index++) {
      subset.add(remaining.get(index));
      countCandidates(remaining.subList(index + 1, remaining.size()), subset, subsetCounts);
      subset.removeLast();
    }
  }

  /** Stores the whole share at each node. */
  record Replication() implements ShareCode {
    @Override
    public int getDataPieceCount() {
      return 1;
    }

    @Override
    public int getPieceBytes(int shareBytes) {
      return shareBytes;
    }

    @Override
    public byte[] encodePieces(byte[] shares, int shareCount, int row) {
      return shares;
    }

    @Override
    public byte[] decodeShare(List<byte[]> pieces) {
      return pieces.getFirst();
    }

    @Override
    public int getRow(byte[] piece) {
      return 0;
    }
  }
}
