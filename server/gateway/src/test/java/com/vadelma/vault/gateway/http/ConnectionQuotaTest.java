package com.vadelma.vault.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.shard.api.Requester;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionQuotaTest {
  @Test
  void oneConnectionCannotExhaustTheSmallPool() {
    var budget = new MemoryBudget(16 << 20, 48 << 20);
    var stalled = new ConnectionQuota(budget);

    int[] charges =
        IntStream.generate(() -> stalled.tryReserve(Requester.DEFAULT, 60_000))
            .takeWhile(charge -> charge != ConnectionQuota.REFUSED)
            .toArray();

    assertThat(new ConnectionQuota(budget).tryReserve(Requester.DEFAULT, 60_000)).isEqualTo(60_000);
    budget.releaseBytes(Requester.DEFAULT, 60_000);
    IntStream.of(charges).forEach(bytes -> stalled.releaseBytes(Requester.DEFAULT, bytes));
    assertThat(budget.getReservedBytes()).isZero();
    assertThat(stalled.tryReserve(Requester.DEFAULT, 1)).isEqualTo(1);
  }
}
