package com.vadelma.vault.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeadershipConfirmerTest {
  @ParameterizedTest(name = "the answers [{0}] and, of the old voters, [{1}] confirm {2}")
  @CsvSource({
    "9 0 0, '', 0",
    "9 2 5, '', 5",
    "9 8 3 0, '', 3",
    "9 8 3 2 1, '', 3",
    "9 8 0, 9 0 4, 4",
    "9 0 4, 9 8 0, 4"
  })
  void eachHalfOfAJointConfigurationNeedsAMajority(
      String answers, String oldAnswers, long expected) {
    assertThat(
            LeadershipConfirmer.findConfirmedSequence(
                splitAnswers(answers), splitAnswers(oldAnswers), Long::parseLong))
        .isEqualTo(expected);
  }

  private static List<String> splitAnswers(String text) {
    return Stream.of(text.split(" ", -1)).filter(answer -> !answer.isEmpty()).toList();
  }
}
