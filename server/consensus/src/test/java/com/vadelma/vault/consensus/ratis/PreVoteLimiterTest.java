package com.vadelma.vault.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PreVoteLimiterTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  @Test
  void repeatedPreVotesAreRefusedUntilAPauseOrANewTerm() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> createExhaustedLimiter().checkRequest(7, SECOND_NANOS));
    assertThatNoException()
        .isThrownBy(() -> createExhaustedLimiter().checkRequest(7, 3 * SECOND_NANOS));
    assertThatNoException().isThrownBy(() -> createExhaustedLimiter().checkRequest(8, 0));
  }

  private static PreVoteLimiter createExhaustedLimiter() throws IOException {
    var limiter = new PreVoteLimiter();
    for (int grant = 0; grant < 4; grant++) {
      limiter.checkRequest(7, 0);
      limiter.recordGrant(0);
    }
    return limiter;
  }
}
