package com.vadelma.vault.provider;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.ProviderConfig;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.Request;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Makes a node connect to itself now and then, as it would to a peer in a repair.
 *
 * <p>The JIT compiles the network code for the traffic that it has seen. A node's first outgoing
 * connection and first large messages discard that code, and compiling it again takes seconds of
 * CPU. Without this class, all nodes of a provider would do so together when a repair starts; see
 * journal/repair.md.
 */
final class PeerPathWarmUp {
  private static final long FIRST_DELAY_SECONDS = 2;
  private static final long MAX_DELAY_SECONDS = 64;
  private static final int BODY_BYTES = 300_000;

  private final EventLoopGroup network;
  private final NodeTls tls;
  private final StorageMember self;

  PeerPathWarmUp(EventLoopGroup network, NodeTls tls, ProviderConfig config) {
    this.network = network;
    this.tls = tls;
    self =
        new Request.Source(config.name(), config.host(), config.port()).toMember(config.provider());
  }

  /** Runs until the network thread stops. */
  void start() {
    scheduleRequests(FIRST_DELAY_SECONDS);
  }

  private void scheduleRequests(long delaySeconds) {
    var _ =
        network.schedule(
            () -> {
              sendRequests();
              scheduleRequests(Math.min(2 * delaySeconds, MAX_DELAY_SECONDS));
            },
            delaySeconds,
            TimeUnit.SECONDS);
  }

  /** None of the requests stores anything or appears in the request log. */
  private void sendRequests() {
    var transport = new NettyStorageTransport(network, tls);
    var label = new Label(0, 0);
    long timeoutNanos = RepairJob.SOURCE_TIMEOUT_NANOS;
    transport.send(
        self, new Request.Put(0, label, List.of(), new byte[BODY_BYTES]), timeoutNanos, _ -> {});
    transport.send(self, new Request.ListLabels(label), timeoutNanos, _ -> {});
    transport.send(
        self,
        new Request.Get(List.of(), Request.Get.Mode.REPAIR_DIGESTS),
        timeoutNanos,
        _ -> transport.close());
  }
}
