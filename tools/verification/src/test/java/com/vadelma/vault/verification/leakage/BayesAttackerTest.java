package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.verification.leakage.Criteria.Row;
import com.vadelma.vault.verification.leakage.ReadTrace.Fetch;
import com.vadelma.vault.verification.leakage.ReadTrace.LabelRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows on synthetic traces that each test finds a leak, and scores chance without one. */
class BayesAttackerTest {
  private static final int PERIOD_ROUNDS = 10_000;
  private static final int ROUNDS_PER_CHART = 25;
  private static final int CHART_PAGES = 16;
  private static final int COVER_PAGES = 7;
  private static final int SHORT_DELAY_ROUNDS = 20;

  @ParameterizedTest
  @EnumSource(names = {"BAYES_FETCH", "BAYES_CHART", "CHART_LINKING"})
  void shortDelayExceedsEveryLimit(LinkingTest test) {
    Score score = test.traceFunction.apply(createTrace(true), new Random(1));

    assertThat(listRows(test))
        .as("%s", score)
        .isNotEmpty()
        .noneMatch(row -> row.isSatisfiedBy(score));
  }

  @ParameterizedTest
  @EnumSource(names = {"BAYES_FETCH", "BAYES_CHART", "CHART_LINKING"})
  void independentPutsScoreChance(LinkingTest test) {
    Score score = test.traceFunction.apply(createTrace(false), new Random(1));

    double standardError = Math.sqrt(score.chance() / score.guessCount());
    assertThat(score.success()).isLessThan(score.chance() + 4 * standardError);
  }

  private static List<Row> listRows(LinkingTest test) {
    return Criteria.listRows(Scale.DEPLOYED_SHARD).stream()
        .filter(row -> row.test() == test)
        .toList();
  }

  private static ReadTrace createTrace(boolean putFollowsStore) {
    var random = new Random(1);
    var trace = new ReadTrace();
    trace.firstRound = PERIOD_ROUNDS;
    for (int round = 0; round < 2 * PERIOD_ROUNDS; round++) {
      if (trace.isScoring()) {
        addFetch(trace, putFollowsStore, random);
      }
      trace.endRound(round, Math.max(0, round - PERIOD_ROUNDS));
    }
    trace.chartAccessRounds.sort(null);
    return trace;
  }

  private static void addFetch(ReadTrace trace, boolean putFollowsStore, Random random) {
    int round = trace.getRoundCount();
    int storeRound = round - random.nextInt(SHORT_DELAY_ROUNDS, PERIOD_ROUNDS);
    var fetch =
        new Fetch(trace.fetches.size(), round, storeRound, true, round % ROUNDS_PER_CHART == 0);
    trace.fetches.add(fetch);
    if (fetch.isChart()) {
      trace.chartAccessRounds.addAll(List.of(storeRound, round));
    }
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      var labels = new ArrayList<LabelRead>();
      for (int index = 0; index < COVER_PAGES + (fetch.isChart() ? CHART_PAGES : 1); index++) {
        boolean isNeeded = index >= COVER_PAGES;
        int putRound =
            isNeeded && putFollowsStore
                ? storeRound + random.nextInt(SHORT_DELAY_ROUNDS)
                : round - random.nextInt(PERIOD_ROUNDS);
        labels.add(new LabelRead(putRound, false, true, isNeeded ? fetch.index() : ReadTrace.NONE));
      }
      trace.addRequest(labels);
    }
  }
}
