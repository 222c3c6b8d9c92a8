package com.vadelma.vault.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @Test
  void expectedAssertionErrorAbortsTheTest() {
    assertThat(runFailingTest(new AssertionError("[lost records] expected 0")))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void otherFailuresArePassedOn() {
    var otherAssertion = new AssertionError("timeout");
    assertThat(runFailingTest(otherAssertion)).isSameAs(otherAssertion);
    var exception = new IllegalStateException("lost records");
    assertThat(runFailingTest(exception)).isSameAs(exception);
  }

  @Test
  void passingTestFails() {
    assertThat(
            catchThrowable(
                () -> ExpectedFailureExtension.runExpectingFailure(() -> null, "L0", "lost")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("L0 passed");
  }

  private static Throwable runFailingTest(Throwable failure) {
    return catchThrowable(
        () ->
            ExpectedFailureExtension.runExpectingFailure(
                () -> {
                  throw failure;
                },
                "L0",
                "lost records"));
  }
}
