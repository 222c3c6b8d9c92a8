package com.vadelma.vault.shard.store.extents;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedLabelsTest {
  /** The masks make prefixes, or whole high words, equal. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 0x8000_0000_0000_00FFL, 0})
  void orderIsThatOfLabels(long highWordMask) {
    var random = new SplittableRandom(1);
    for (int count : new int[] {1, 8, 100, 256, Slots.MAX_EXTENT_SLOTS}) {
      List<Label> labels =
          Stream.generate(() -> new Label(random.nextLong() & highWordMask, random.nextLong()))
              .limit(count)
              .toList();
      var sorted =
          new SortedLabels(
              500,
              labels.stream()
                  .flatMapToLong(label -> LongStream.of(label.high(), label.low()))
                  .toArray());

      assertThat(sorted).isEqualTo(labels.stream().sorted().toList());
      int index = random.nextInt(count);
      assertThat(sorted.get(sorted.findRank(500 + index))).isEqualTo(labels.get(index));
    }
  }

  @Test
  void countedRankEqualsSortedRank() {
    var labeler =
        new ExtentLabeler(LabelCipher.forShares(Keyring.generate(new SecureRandom()), 1, 2), 3, 4);
    long firstSlot = Slots.of(7, 40);
    SortedLabels sorted = labeler.sortLabels(ItemId.KIND_DATA, firstSlot, 250);

    for (int rank = 0; rank < sorted.size(); rank++) {
      Label label = labeler.computeShareLabel(sorted.getSequence(rank));
      assertThat(sorted.get(rank)).isEqualTo(label);
      assertThat(labeler.computeRank(label, firstSlot, sorted.size())).isEqualTo(rank);
    }
  }
}
