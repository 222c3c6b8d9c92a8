package com.vadelma.vault.migration.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StripeCodeTest {
  private final Random random = new Random(1);

  /** Fixes the stored format: Q = 0x80 + 2 * 0x80 + 4 * 0xC3, and 1 + 2 * 2 + 4 * 3. */
  @Test
  void parityMatchesKnownValues() {
    byte[] p = new byte[2];
    byte[] q = new byte[2];
    StripeCode.computeParity(
        Stream.of("8001", "8002", "c303").map(HexFormat.of()::parseHex).toList(), p, q);
    assertThat(HexFormat.of().formatHex(p)).isEqualTo("c300");
    assertThat(HexFormat.of().formatHex(q)).isEqualTo("b609");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 8})
  void sharesSurviveTheLossOfAnyTwoPieces(int width) {
    for (int first = 0; first < width + 2; first++) {
      for (int second = first; second < width + 2; second++) {
        byte[][] stripe = new byte[width + 2][random.nextInt(1, 5000)];
        Arrays.stream(stripe).forEach(random::nextBytes);
        List<byte[]> shares = List.of(stripe).subList(0, width);
        StripeCode.computeParity(shares, stripe[width], stripe[width + 1]);
        var pieces = new ArrayList<>(Arrays.stream(stripe).map(byte[]::clone).toList());
        pieces.set(first, null);
        pieces.set(second, null);

        assertThat(StripeCode.decodeShares(pieces)).containsExactlyElementsOf(shares);
      }
    }
  }

  @Test
  void threeMissingPiecesAreRefused() {
    assertThatThrownBy(() -> StripeCode.decodeShares(Arrays.asList(null, new byte[1], null, null)))
        .hasMessageContaining("decoding needs 2");
  }
}
