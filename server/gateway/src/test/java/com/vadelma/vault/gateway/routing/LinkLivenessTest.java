package com.vadelma.vault.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.audit.AuditLog;
import com.vadelma.vault.gateway.audit.AuditStartExchange;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A link to a silent peer in a cluster of 30 gateways, in virtual time. */
class LinkLivenessTest implements Scheduler {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Runnable> timers = new ArrayList<>();
  private final OutboundLink link;
  private long nowNanos;

  LinkLivenessTest() {
    link =
        new OutboundLink(
            channel,
            this,
            MemoryBudget.forHeap(1 << 30),
            new ClusterClock(this::nanoTime),
            30,
            "g1",
            List::of,
            () -> {});
    channel.pipeline().addLast(link).fireUserEventTriggered(SslHandshakeCompletionEvent.SUCCESS);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(task);
  }

  private void runIntervals(int intervalCount) {
    for (int interval = 0; interval < intervalCount; interval++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
      List<Runnable> dueTimers = List.copyOf(timers);
      timers.clear();
      dueTimers.forEach(Runnable::run);
    }
  }

  @Test
  void idleLinkSendsOneHeartbeatPerSecondAndClosesAfterTwoSeconds() {
    runIntervals(19);
    assertThat(channel.outboundMessages()).hasSize(2);
    assertThat(link.isOpen()).isTrue();

    runIntervals(1);
    assertThat(link.isOpen()).isFalse();
  }

  @Test
  void pendingCallFailsAsSoonAsInASmallCluster() {
    var response = new CompletableFuture<byte[]>();
    link.sendCall("g1", "method", new byte[0], response);

    runIntervals(11);
    assertThat(response).isNotDone();
    runIntervals(1);
    assertThat(response).isCompletedExceptionally();
  }

  /** The peer cannot have run a store whose body it lacks, so the router may repeat it. */
  @Test
  void unsentLargeStoreIsRefusedWhenTheLinkCloses() {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    var outcomes = new ArrayList<Outcome>();
    var store =
        new Operation.Store(
            new RecordTag(1, 1), Precondition.NONE, null, new byte[] {'a'}, new byte[8 << 20]);
    link.submitOperation("g1", store, outcomes::add);
    assertThat(outcomes).isEmpty();

    channel.finishAndReleaseAll();

    assertThat(outcomes).hasSize(1);
    assertThat(outcomes.getFirst()).as("outcome of an unsent store").isEqualTo(Router.NOT_LEADER);
  }

  @Test
  void sentLargeStoreIsUnknownWhenTheLinkCloses() {
    var outcomes = new ArrayList<Outcome>();
    var store =
        new Operation.Store(
            new RecordTag(1, 1), Precondition.NONE, null, new byte[] {'a'}, new byte[100 << 10]);
    link.submitOperation("g1", store, outcomes::add);

    channel.finishAndReleaseAll();

    assertThat(outcomes).containsExactly(Router.UNKNOWN);
  }

  @Test
  void failedAnswerAnnouncesNoAuditStart(@TempDir Path directory) throws Exception {
    link.handleHeartbeat(Unpooled.copyInt(0));
    var response = new CompletableFuture<byte[]>();
    link.sendCall("g1", "audit.record-start", new byte[0], response);
    link.handleMessage(Link.FrameType.CALL, 0, Unpooled.copyBoolean(false), new byte[0]);
    var calls = new CountDownLatch(2);

    try (var log =
            new AuditLog(
                directory.resolve("audit"),
                Keyring.generate(new SecureRandom()),
                "g0",
                AuditLog.ROTATION_BYTES);
        var exchange =
            new AuditStartExchange(
                log,
                directory,
                () -> List.of("g1"),
                (_, _) -> {
                  calls.countDown();
                  return response.thenApply(_ -> new AuditStartExchange.Response(List.of()));
                },
                _ -> new CompletableFuture<>())) {
      exchange.startAnnouncements();
      calls.await();

      assertThat(exchange.isStartAnnounced(() -> List.of("g0", "g1"))).isFalse();
    }
  }
}
