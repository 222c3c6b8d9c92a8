package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

class CandidatesTest {
  private static final int CANDIDATES_PER_QUERY = 8;

  private final Random random = new Random(1);

  @Test
  void learnsAFeatureThatRevealsTheAnswer() {
    Candidates candidates = createCandidates(2000, (_, isCorrect) -> isCorrect);

    assertThat(candidates.scoreQueries()).isEqualTo(new Score(1, 0.125, 2000));
    assertThat(candidates.scoreTopGuesses(0).success()).isEqualTo(1);
  }

  @Test
  void scoresChanceWhenEveryFeatureIsUnique() {
    Candidates candidates = createCandidates(2000, (row, _) -> row);

    assertThat(candidates.scoreQueries().success()).isEqualTo(0.125);
    assertThat(candidates.scoreTopGuesses(0).success()).isCloseTo(0.125, within(0.05));
  }

  @Test
  void givesNoScoreForTooFewSamples() {
    Candidates candidates = createCandidates(49, (_, isCorrect) -> isCorrect);

    assertThat(candidates.scoreQueries().success()).isNaN();
    assertThat(candidates.scoreTopGuesses(0).success()).isNaN();
    assertThat(Criteria.listRows(Scale.FULL))
        .noneMatch(row -> row.isSatisfiedBy(Score.TOO_FEW_SAMPLES));
  }

  private Candidates createCandidates(int queryCount, IntBinaryOperator feature) {
    var candidates = new Candidates(random);
    for (int query = 0; query < queryCount; query++) {
      int answer = random.nextInt(CANDIDATES_PER_QUERY);
      for (int i = 0; i < CANDIDATES_PER_QUERY; i++) {
        int row = query * CANDIDATES_PER_QUERY + i;
        candidates.addCandidate(query, i == answer, feature.applyAsInt(row, i == answer ? 1 : 0));
      }
    }
    return candidates;
  }
}
