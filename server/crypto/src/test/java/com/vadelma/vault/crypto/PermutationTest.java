package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PermutationTest {
  private final SecureRandom random = new SecureRandom();
  private final Keyring keyring = Keyring.generate(random).addGeneration(random);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 64, 192, 4096, 55_040})
  void tablesAndSingleLookupsAreOneBijection(int size) {
    Permutation permutation = Permutation.forArray(keyring, 0, 1, 2, 3, 1, size);
    int[] positions = permutation.computePositions();
    int[] ranks = permutation.computeRanks();
    for (int rank = 0; rank < size; rank++) {
      assertThat(positions[rank]).isEqualTo(permutation.getPosition(rank));
      assertThat(ranks[positions[rank]]).isEqualTo(rank);
    }
  }

  @Test
  void batchOfRanksInDifferentArraysHasThePositionsOfSingleLookups() {
    var permutations = new Permutation[2000];
    int[] ranks = new int[permutations.length];
    int[] expectedPositions = new int[permutations.length];
    for (int index = 0; index < ranks.length; index++) {
      int size = 1 + index % 500;
      permutations[index] = Permutation.forArray(keyring, 0, 1, 2, index, 1, size);
      ranks[index] = random.nextInt(size);
      expectedPositions[index] = permutations[index].getPosition(ranks[index]);
    }

    Permutation.convertRanksToPositions(permutations, ranks);

    assertThat(ranks).isEqualTo(expectedPositions);
  }

  @Test
  void orderDependsOnKeyringAndEachPartOfName() {
    List<Permutation> permutations =
        List.of(
            Permutation.forArray(keyring, 1, 1, 1, 11, 1, 64),
            Permutation.forArray(keyring, 2, 1, 1, 11, 1, 64),
            Permutation.forArray(keyring, 1, 2, 1, 11, 1, 64),
            Permutation.forArray(keyring, 1, 1, 2, 11, 1, 64),
            Permutation.forArray(keyring, 1, 1, 1, 12, 1, 64),
            Permutation.forArray(keyring, 1, 1, 11, 1, 1, 64),
            Permutation.forArray(keyring, 1, 1, 1, 11, 2, 64),
            Permutation.forArray(Keyring.generate(random), 1, 1, 1, 11, 1, 64));
    assertThat(permutations.stream().map(order -> Arrays.toString(order.computePositions())))
        .doesNotHaveDuplicates();
  }

  /** Too few rounds show in the joint positions of ranks that differ in one digit. */
  @Test
  void positionsOfAdjacentRanksAreJointlyUniform() {
    int size = 64;
    int pairCount = size * (size - 1);
    int expectedCount = 10;
    int[] counts = new int[size * size];
    for (int counter = 0; counter < pairCount * expectedCount; counter++) {
      Permutation permutation = Permutation.forArray(keyring, 0, 0, 1, counter, 1, size);
      counts[permutation.getPosition(0) * size + permutation.getPosition(8)]++;
    }
    double chiSquare = 0;
    for (int pair = 0; pair < counts.length; pair++) {
      if (pair / size != pair % size) {
        chiSquare += Math.pow(counts[pair] - expectedCount, 2) / expectedCount;
      }
    }
    assertThat(chiSquare).isLessThan(pairCount + 7 * Math.sqrt(2.0 * pairCount));
  }
}
