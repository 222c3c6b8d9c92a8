package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.network.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps one event loop connected to every other gateway. Confined to that loop. */
final class PeerConnector {
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The others refuse, and log, each connection of a gateway that has not been added yet. */
  private static final long JOIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private final Bootstrap bootstrap;
  private final Scheduler loop;
  private final RoutingEnvironment environment;
  private final Runnable onClaimsChanged;
  private final Map<String, Channel> channels = new HashMap<>();
  private final Map<String, OutboundLink> links = new HashMap<>();

  PeerConnector(
      EventLoop eventLoop,
      Scheduler loop,
      RoutingEnvironment environment,
      Runnable onClaimsChanged) {
    this.loop = loop;
    this.environment = environment;
    this.onClaimsChanged = onClaimsChanged;
    bootstrap = EventLoops.createBootstrap(eventLoop, CONNECT_TIMEOUT_MILLIS);
  }

  @Nullable OutboundLink getReadyLink(String gateway) {
    OutboundLink link = links.get(gateway);
    return link != null && link.isReady() ? link : null;
  }

  List<LeaderClaim> getClaims() {
    return links.values().stream().flatMap(link -> link.getClaims().stream()).toList();
  }

  /** Follows the membership and replaces closed connections, from now until shutdown. */
  void maintainConnections() {
    List<GatewayMember> members = environment.membership().get().gateways();
    channels.forEach(
        (name, channel) -> {
          if (members.stream().noneMatch(member -> member.name().equals(name))) {
            channel.close();
          }
        });
    channels.values().removeIf(channel -> !channel.isOpen());
    for (GatewayMember member : members) {
      if (!member.name().equals(environment.shards().getGatewayName())) {
        channels.computeIfAbsent(member.name(), _ -> openChannel(member));
      }
    }
    String self = environment.shards().getGatewayName();
    boolean isMember = members.stream().anyMatch(member -> member.name().equals(self));
    loop.schedule(
        isMember ? RECONNECT_INTERVAL_NANOS : JOIN_INTERVAL_NANOS, this::maintainConnections);
  }

  private Channel openChannel(GatewayMember member) {
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            String name = member.name();
            var link =
                new OutboundLink(
                    channel,
                    loop,
                    environment.budget(),
                    environment.membership().get().gateways().size(),
                    name,
                    onClaimsChanged);
            links.put(name, link);
            channel.pipeline().addLast(environment.tls().createClientHandler(channel, name), link);
          }
        };
    return bootstrap
        .clone()
        .handler(initializer)
        .connect(member.host(), member.forwardPort())
        .channel();
  }
}
