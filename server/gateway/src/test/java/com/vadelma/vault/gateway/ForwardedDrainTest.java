package com.vadelma.vault.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ForwardedDrainTest extends FakeClusterTestBase {
  @Test
  void leaderThatStopsWhenIdleHasAnsweredForwardedStores() throws IOException {
    cluster.store.delayNanos = TimeUnit.SECONDS.toNanos(1);
    var response = cluster.sendAsync(cluster.createPut(1, "forwarded", createBody(1 << 20)));
    FakeCluster.waitUntil(() -> cluster.store.countWrites() == 1);

    FakeCluster.waitUntil(() -> !cluster.getFrontEnd(0).hasActiveRequests());
    cluster.stopGateway(0);

    assertThat(response.join().statusCode()).isEqualTo(201);
  }
}
