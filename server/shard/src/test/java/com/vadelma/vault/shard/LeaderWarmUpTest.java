package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.shard.api.ShardMetrics;
import io.netty.channel.DefaultEventLoop;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  @Test
  void warmUpShardServesRecords() throws InterruptedException {
    var loop = new DefaultEventLoop();
    try {
      var scheduler = new EventLoopScheduler(loop);
      assertThat(
              LeaderWarmUp.warmUpLeader(
                  scheduler, scheduler, ShardMetrics.NONE, transport -> transport))
          .isGreaterThan(5000);
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
