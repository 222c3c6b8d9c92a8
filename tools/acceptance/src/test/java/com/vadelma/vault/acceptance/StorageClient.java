package com.vadelma.vault.acceptance;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.network.EventLoops;
import com.vadelma.vault.postgresql.DatabaseRegistry;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.protocol.TrafficClass;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Sends storage requests to a test's own nodes, with the certificate of one of them. */
final class StorageClient implements AutoCloseable {
  static final int SHARE_BYTES = 4608;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final EventLoopGroup loops = EventLoops.createGroup("storage-client", 1);
  private final List<StorageMember> members;
  private final NettyStorageTransport transport;
  private final PostgresqlStorageTransport postgresql;

  StorageClient(LocalCluster cluster, String certificateOwner) {
    GatewayConfig gateway = GatewayConfig.load(cluster.getNode("g0").bundleDirectory());
    members = MembershipFile.read(gateway.membershipFile()).nodes();
    NodeTls tls = NodeTls.load(cluster.getNode(certificateOwner).bundleDirectory().resolve("tls"));
    transport = new NettyStorageTransport(loops, tls);
    postgresql = new PostgresqlStorageTransport(gateway, DatabaseRegistry.readSnapshot(gateway));
  }

  static Request.Put createPut(Random random, int shareCount) {
    byte[] shares = new byte[shareCount * SHARE_BYTES];
    random.nextBytes(shares);
    List<Label> labels =
        Stream.generate(() -> new Label(random.nextLong(), random.nextLong()))
            .limit(shareCount + 1)
            .toList();
    return new Request.Put(
        random.nextLong(), labels.getLast(), labels.subList(0, shareCount), shares);
  }

  /** Returns a get that selects {@code mask} of each of {@code labels}. */
  static Request.GetSlots createSlotsGet(List<Label> labels, int mask, int slotBytes) {
    long[] labelWords =
        labels.stream()
            .sorted()
            .flatMapToLong(label -> LongStream.of(label.high(), label.low()))
            .toArray();
    short[] masks = new short[labels.size()];
    Arrays.fill(masks, (short) mask);
    return new Request.GetSlots(labelWords, masks, slotBytes, TrafficClass.INTERACTIVE);
  }

  EventLoop getEventLoop() {
    return loops.next();
  }

  StorageTransport getTransport() {
    return postgresql.combineWith(transport);
  }

  StorageMember getMember(String name) {
    return members.stream().filter(node -> node.name().equals(name)).findFirst().orElseThrow();
  }

  Response call(String name, Request request) {
    return send(getMember(name), request, TIMEOUT).join();
  }

  CompletableFuture<Response> send(StorageMember node, Request request, Duration timeout) {
    return getTransport().sendAsync(node, request, timeout.toNanos());
  }

  @Override
  public void close() {
    postgresql.close();
    transport.close();
    loops.shutdownGracefully();
  }
}
