package com.vadelma.vault.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackgroundResolverGroupTest {
  @Test
  @Timeout(60)
  void lookupThatOutlivesItsEventLoopLogsNoError() throws Exception {
    var messages = new CopyOnWriteArrayList<String>();
    var logger = Logger.getLogger("io.netty.util.concurrent.DefaultPromise.rejectedExecution");
    logger.setFilter(record -> messages.add(record.getMessage()));
    var release = new CompletableFuture<InetAddress[]>();
    var address = InetSocketAddress.createUnresolved("stalled", 1);
    EventLoopGroup group = EventLoops.createGroup("test", 2);
    try (var resolvers = new BackgroundResolverGroup(_ -> release.join())) {
      var runningLoop = group.next();
      var terminatedLoop = group.next();
      var before = resolvers.getResolver(runningLoop).resolve(address);
      var _ = resolvers.getResolver(terminatedLoop).resolve(address);
      var after = resolvers.getResolver(runningLoop).resolve(address);
      terminatedLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
      release.complete(new InetAddress[] {InetAddress.getLoopbackAddress()});
      before.sync();
      after.sync();
      assertThat(messages).isEmpty();
    } finally {
      logger.setFilter(null);
      group.shutdownGracefully();
    }
  }

  @Test
  @Timeout(60)
  void stalledLookupRunsOnceAndBlocksNeitherTheLoopNorOtherHosts() throws Exception {
    var release = new CompletableFuture<Void>();
    var stalledCount = new AtomicInteger();
    BackgroundResolverGroup.HostLookup lookup =
        host -> {
          if (host.equals("stalled")) {
            stalledCount.incrementAndGet();
            release.join();
            throw new UnknownHostException(host);
          }
          return new InetAddress[] {InetAddress.getLoopbackAddress()};
        };
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    try (var resolvers = new BackgroundResolverGroup(lookup)) {
      var resolver = resolvers.getResolver(group.next());
      var stalledAddress = InetSocketAddress.createUnresolved("stalled", 1);
      var first = group.submit(() -> resolver.resolve(stalledAddress)).get();
      var second = group.submit(() -> resolver.resolve(stalledAddress)).get();

      assertThat(resolver.resolve(InetSocketAddress.createUnresolved("other", 2)).get())
          .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 2));
      assertThat(first.isDone()).isFalse();

      release.complete(null);
      assertThat(first.await().cause()).isInstanceOf(UnknownHostException.class);
      assertThat(second.await().cause()).isInstanceOf(UnknownHostException.class);
      assertThat(stalledCount).hasValue(1);
    } finally {
      release.complete(null);
      group.shutdownGracefully();
    }
  }
}
