package com.vadelma.vault.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.history.Answer.Status;
import com.vadelma.vault.history.Invocation.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Shows that the search's reductions change no verdict. */
class LinearizationSearchTest {
  @Test
  void searchAgreesWithExhaustiveEnumeration() {
    var random = new Random(1);
    int linearizableCount = 0;
    for (int trial = 0; trial < 100_000; trial++) {
      List<Step> steps = new ArrayList<>();
      for (int index = 0, count = 3 + random.nextInt(6); index < count; index++) {
        steps.add(drawStep(random, index));
      }
      Set<String> etags =
          steps.stream().map(Step::storedEtag).filter(Objects::nonNull).collect(Collectors.toSet());
      boolean expected = hasLinearization(steps, Step.ABSENT, etags);
      assertThat(new LinearizationSearch(steps).findViolation().isEmpty())
          .as("%s", steps)
          .isEqualTo(expected);
      linearizableCount += expected ? 1 : 0;
    }
    assertThat(linearizableCount).isBetween(10_000, 90_000);
  }

  private static Step drawStep(Random random, int index) {
    long start = random.nextInt(20);
    long end = start + random.nextInt(10);
    String[] conditions = {null, null, null, null, "*", "e" + random.nextInt(4)};
    String ifMatch = conditions[random.nextInt(conditions.length)];
    String ifNoneMatch = conditions[random.nextInt(conditions.length)];
    Status[] statuses = Status.values();
    Status status = random.nextInt(5) < 2 ? Status.UNKNOWN : statuses[random.nextInt(7)];
    Method method =
        switch (status) {
          case FOUND, NOT_FOUND, NOT_MODIFIED -> Method.HEAD;
          case CREATED, REPLACED -> Method.PUT;
          case DELETED -> Method.DELETE;
          default -> random.nextBoolean() ? Method.PUT : Method.DELETE;
        };
    String etag = "e" + (method == Method.PUT ? index : random.nextInt(4));
    var invocation = new Invocation("r", method, null, ifMatch, ifNoneMatch, null);
    var call = new Call(start, end, invocation, new Answer(status, etag, null, null));
    return status == Status.UNKNOWN
        ? new Step(call, Step.OPTIONAL, null)
        : new Step(call, end, method == Method.PUT ? etag : null);
  }

  private static boolean hasLinearization(List<Step> steps, String state, Set<String> etags) {
    long deadline = steps.stream().mapToLong(Step::deadlineNanos).min().orElse(Step.OPTIONAL);
    if (deadline == Step.OPTIONAL) {
      return true;
    }
    for (Step step : steps) {
      if (step.call().startNanos() <= deadline && step.isLegal(state, etags)) {
        List<Step> remaining = new ArrayList<>(steps);
        remaining.remove(step);
        if (hasLinearization(remaining, step.computeNextState(state), etags)) {
          return true;
        }
      }
    }
    return false;
  }
}
