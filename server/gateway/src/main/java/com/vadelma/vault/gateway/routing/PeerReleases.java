package com.vadelma.vault.gateway.routing;

import java.util.HashMap;
import java.util.Map;

/**
 * Which gateways ran a release before 0.4.0 when they were last connected. One that is paused or
 * restarting returns with that release. Confined to an event loop.
 */
final class PeerReleases {
  private final Map<String, Boolean> isOlderByGateway = new HashMap<>();

  void recordLink(String gateway, OutboundLink link) {
    if (link.sendsClockFrames()) {
      isOlderByGateway.put(gateway, false);
    } else if (link.isPeerOlder()) {
      // The first heartbeat of any release precedes its clock.
      isOlderByGateway.putIfAbsent(gateway, true);
    }
  }

  boolean isOlder(String gateway) {
    return isOlderByGateway.getOrDefault(gateway, false);
  }
}
