package com.vadelma.vault.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.routing.MemoryBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionQuotaTest {
  @Test
  void oneConnectionCannotExhaustTheSmallPool() {
    var budget = new MemoryBudget(16 << 20, 48 << 20);
    var stalled = new ConnectionQuota(budget);

    int[] charges =
        IntStream.generate(() -> stalled.tryReserve(60_000))
            .takeWhile(charge -> charge != ConnectionQuota.REFUSED)
            .toArray();

    assertThat(new ConnectionQuota(budget).tryReserve(60_000)).isEqualTo(60_000);
    budget.releaseBytes(60_000);
    IntStream.of(charges).forEach(stalled::releaseBytes);
    assertThat(budget.getReservedBytes()).isZero();
    assertThat(stalled.tryReserve(1)).isEqualTo(1);
  }
}
