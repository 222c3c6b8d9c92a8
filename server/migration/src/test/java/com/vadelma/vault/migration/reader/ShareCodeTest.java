package com.vadelma.vault.migration.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShareCodeTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everySubsetOfWrittenAndRepairedPiecesGivesTheShare(int dataPieceCount) {
    ShareCode code = ShareCode.of(dataPieceCount);
    for (int trial = 0; trial < 300; trial++) {
      byte[] share = createBytes(dataPieceCount * random.nextInt(1, 40));
      List<byte[]> pieces = encodeInRandomRows(code, share);
      assertThat(code.decodeShare(pieces.subList(2, pieces.size()))).isEqualTo(share);
      assertThat(code.listCandidates(pieces)).containsExactly(share);
      assertThat(code.listCandidates(pieces.subList(3, pieces.size()))).isEmpty();
      assertThat(pieces).allMatch(piece -> code.isPieceOf(piece, share));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void forgedPieceIsRecognizedAndOutvoted(int dataPieceCount) {
    ShareCode code = ShareCode.of(dataPieceCount);
    for (int trial = 0; trial < 300; trial++) {
      byte[] share = createBytes(8 * dataPieceCount);
      List<byte[]> pieces = encodeInRandomRows(code, share);
      int index = random.nextInt(pieces.size());
      byte[] forged = pieces.get(index).clone();
      forged[random.nextInt(forged.length)] ^= 1;
      pieces.set(index, random.nextBoolean() ? forged : createBytes(random.nextInt(12)));
      assertThat(code.isPieceOf(pieces.get(index), share)).isFalse();
      assertThat(code.listCandidates(pieces).getFirst()).isEqualTo(share);
    }
  }

  /** Row 2 of the matrix is (1/2, 1/3) = (0x8e, 0xf4) modulo the polynomial 0x11d. */
  @Test
  void storedFormatIsStable() {
    byte[] shares = {1, 0, 0, 1, 2, 0, 3, 3};
    assertThat(ShareCode.of(2).encodePieces(shares, 2, 1)).containsExactly(1, 0, 1, 1, 3, 3);
    assertThat(ShareCode.of(2).encodePieces(shares, 2, 2)).containsExactly(2, 0x8e, 0xf4, 2, 0, 1);
  }

  private List<byte[]> encodeInRandomRows(ShareCode code, byte[] share) {
    // Repair wrote the rows from 6 on.
    int firstNodeId = random.nextInt(1000);
    var pieces =
        new ArrayList<>(
            IntStream.range(0, code.getDataPieceCount() + 2)
                .map(index -> random.nextBoolean() ? index : 6 + (firstNodeId + index) % 250)
                .mapToObj(row -> code.encodePieces(share, 1, row))
                .toList());
    Collections.shuffle(pieces, random);
    return pieces;
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
