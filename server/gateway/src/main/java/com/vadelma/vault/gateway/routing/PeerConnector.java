package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.network.EventLoops;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one event loop connected to every other gateway, and asks those that it reaches to relay to
 * the rest. Confined to that loop.
 */
final class PeerConnector {
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The slower reconnect interval of a gateway that is not a member yet, because the others refuse
   * and log each of its connections.
   */
  private static final long JOIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private final Bootstrap bootstrap;
  private final Scheduler loop;
  private final RoutingEnvironment environment;
  private final Runnable onClaimsChanged;
  private final Map<String, Channel> channels = new HashMap<>();
  private final Map<String, OutboundLink> links = new HashMap<>();

  /** The gateways that sent another format version, until they stop or a link works. */
  private final Set<String> incompatibleGateways = new HashSet<>();

  /** The other gateways to which there is no direct link. */
  private List<String> relayTargets = List.of();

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

  @Nullable OutboundLink getDirectLink(String gateway) {
    OutboundLink link = links.get(gateway);
    return link != null && link.canReach(gateway) ? link : null;
  }

  /** Returns the direct link to {@code gateway}, or else one that relays to it. */
  @Nullable OutboundLink findLink(String gateway) {
    OutboundLink direct = getDirectLink(gateway);
    return direct != null
        ? direct
        : links.values().stream().filter(link -> link.canReach(gateway)).findFirst().orElse(null);
  }

  List<String> listRelayedGateways() {
    return relayTargets.stream().filter(gateway -> findLink(gateway) != null).toList();
  }

  List<String> listUnroutableGateways() {
    return relayTargets.stream().filter(gateway -> findLink(gateway) == null).toList();
  }

  List<String> listIncompatibleGateways() {
    return relayTargets.stream().filter(incompatibleGateways::contains).toList();
  }

  List<LeaderClaim> getClaims() {
    var claims = new ArrayList<LeaderClaim>();
    for (GatewayMember member : environment.membership().get().gateways()) {
      String gateway = member.name();
      OutboundLink link = findLink(gateway);
      if (link != null) {
        claims.addAll(link.getClaims(gateway));
      }
    }
    return claims;
  }

  private void handleLinkChange() {

    links.forEach(
        (name, link) -> {
          if (link.isPeerIncompatible()) {
            incompatibleGateways.add(name);
          } else if (link.canReach(name)) {
            incompatibleGateways.remove(name);
          }
        });
    updateRelayTargets();
    onClaimsChanged.run();
  }

  private void updateRelayTargets() {
    List<String> targets =
        environment.membership().get().listPeerNames(environment.shards().getGatewayName()).stream()
            .filter(name -> getDirectLink(name) == null)
            .toList();
    if (!targets.equals(relayTargets)) {
      relayTargets = targets;
      links.values().forEach(Link::sendHeartbeat);
    }
  }

  /** Follows the membership and replaces closed connections, from now until shutdown. */
  void maintainConnections() {
    Membership membership = environment.membership().get();
    channels.forEach(
        (name, channel) -> {
          if (!membership.hasGateway(name)) {
            channel.close();
          }
        });
    channels.values().removeIf(channel -> !channel.isOpen());
    links.keySet().retainAll(channels.keySet());
    for (GatewayMember member : membership.gateways()) {
      if (!member.name().equals(environment.shards().getGatewayName())) {
        channels.computeIfAbsent(member.name(), _ -> openChannel(member));
      }
    }
    updateRelayTargets();
    boolean isMember = membership.hasGatewayOrWorker(environment.shards().getGatewayName());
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
                    environment.clock(),
                    environment.membership().get().gateways().size(),
                    name,
                    () -> relayTargets,
                    PeerConnector.this::handleLinkChange);
            links.put(name, link);
            channel.pipeline().addLast(environment.tls().createClientHandler(channel, name), link);
          }
        };
    return bootstrap
        .clone()
        .handler(initializer)
        .connect(member.host(), member.forwardPort())
        .addListener(
            connect -> {
              if (!connect.isSuccess() && incompatibleGateways.remove(member.name())) {
                onClaimsChanged.run();
              }
            })
        .channel();
  }
}
