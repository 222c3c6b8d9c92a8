package com.vadelma.vault.migration.reader;

import java.util.Arrays;
import java.util.List;
import org.apache.ozone.erasurecode.rawcoder.util.GF256;
import org.apache.ozone.erasurecode.rawcoder.util.RSUtil;
import org.jspecify.annotations.Nullable;

/**
 * A systematic Reed-Solomon code over GF(256), from a Cauchy matrix of 256 rows. The first k rows
 * are the consecutive k-ths of the share, whose length must be a multiple of k.
 *
 * <pre>
 * piece: row (1) | data (share bytes / k)
 * </pre>
 *
 * <p>Repair does not rebuild the lost row, but one that belongs to the receiving node. So the rows
 * of a replica set differ even if a node keeps pieces from an earlier time in that set.
 */
final class ReedSolomonCode implements ShareCode {
  private static final int ROW_COUNT = 256;
  private static final int HEADER_BYTES = 1;
  private static final int TABLE_BYTES_PER_COEFFICIENT = 32;

  private final int dataPieceCount;
  private final byte[] matrix;

  ReedSolomonCode(int dataPieceCount) {
    this.dataPieceCount = dataPieceCount;
    matrix = new byte[ROW_COUNT * dataPieceCount];
    RSUtil.genCauchyMatrix(matrix, ROW_COUNT, dataPieceCount);
  }

  @Override
  public int getDataPieceCount() {
    return dataPieceCount;
  }

  @Override
  public int getPieceBytes(int shareBytes) {
    return HEADER_BYTES + shareBytes / dataPieceCount;
  }

  @Override
  public byte[] encodePieces(byte[] shares, int shareCount, int row) {
    int shareBytes = shares.length / shareCount;
    int pieceBytes = getPieceBytes(shareBytes);
    int dataBytes = pieceBytes - HEADER_BYTES;
    byte[] pieces = new byte[shareCount * pieceBytes];
    byte[] tables = createTables(matrix, row);
    byte[][] inputs = new byte[dataPieceCount][];
    Arrays.fill(inputs, shares);
    int[] inputOffsets = new int[dataPieceCount];
    for (int index = 0; index < shareCount; index++) {
      int shareOffset = index * shareBytes;
      Arrays.setAll(inputOffsets, column -> shareOffset + column * dataBytes);
      pieces[index * pieceBytes] = (byte) row;
      int dataOffset = index * pieceBytes + HEADER_BYTES;
      if (row < dataPieceCount) {
        System.arraycopy(shares, inputOffsets[row], pieces, dataOffset, dataBytes);
      } else {
        RSUtil.encodeData(
            tables, dataBytes, inputs, inputOffsets, new byte[][] {pieces}, new int[] {dataOffset});
      }
    }
    return pieces;
  }

  @Override
  public byte @Nullable [] decodeShare(List<byte[]> pieces) {
    int dataBytes = pieces.getFirst().length - HEADER_BYTES;
    if (dataBytes <= 0 || !hasEqualLengthsAndDistinctRows(pieces)) {
      return null;
    }
    byte[] inverse = invertRows(pieces);
    byte[][] inputs = pieces.toArray(byte[][]::new);
    int[] inputOffsets = new int[dataPieceCount];
    Arrays.fill(inputOffsets, HEADER_BYTES);
    byte[] share = new byte[dataPieceCount * dataBytes];
    for (int row = 0; row < dataPieceCount; row++) {
      int index = findRow(pieces, row);
      if (index >= 0) {
        System.arraycopy(inputs[index], HEADER_BYTES, share, row * dataBytes, dataBytes);
      } else {
        RSUtil.encodeData(
            createTables(inverse, row),
            dataBytes,
            inputs,
            inputOffsets,
            new byte[][] {share},
            new int[] {row * dataBytes});
      }
    }
    return share;
  }

  @Override
  public int getRow(byte[] piece) {
    return Byte.toUnsignedInt(piece[0]);
  }

  private boolean hasEqualLengthsAndDistinctRows(List<byte[]> pieces) {
    for (int index = 1; index < pieces.size(); index++) {
      byte[] piece = pieces.get(index);
      if (piece.length != pieces.getFirst().length || findRow(pieces, getRow(piece)) != index) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index of the first piece in {@code row}, or -1. */
  private int findRow(List<byte[]> pieces, int row) {
    for (int index = 0; index < pieces.size(); index++) {
      if (getRow(pieces.get(index)) == row) {
        return index;
      }
    }
    return -1;
  }

  private byte[] invertRows(List<byte[]> pieces) {
    byte[] rows = new byte[dataPieceCount * dataPieceCount];
    for (int index = 0; index < dataPieceCount; index++) {
      int offset = getRow(pieces.get(index)) * dataPieceCount;
      System.arraycopy(matrix, offset, rows, index * dataPieceCount, dataPieceCount);
    }
    byte[] inverse = new byte[rows.length];
    GF256.gfInvertMatrix(rows, inverse, dataPieceCount);
    return inverse;
  }

  private byte[] createTables(byte[] coefficients, int row) {
    byte[] tables = new byte[dataPieceCount * TABLE_BYTES_PER_COEFFICIENT];
    RSUtil.initTables(dataPieceCount, 1, coefficients, row * dataPieceCount, tables);
    return tables;
  }
}
