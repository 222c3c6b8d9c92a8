package com.vadelma.vault.client;

import com.vadelma.vault.network.PeriodicTasks;
import java.util.List;

/**
 * Probes gateways, and so detects one that has become silent, as a destroyed machine does, without
 * limiting how long a request may take. It counts ticks instead of time, so a pause of this process
 * does not count against a gateway. Confined to the first I/O thread.
 */
final class GatewayMonitor {
  private static final System.Logger LOG = System.getLogger(GatewayMonitor.class.getName());
  private static final long TICK_MILLIS = 100;
  private static final int PERIODIC_PROBE_TICKS = 5;

  // The ticks with outstanding requests and no response after which each step is taken.
  private static final int PROBE_AFTER_TICKS = 2;
  private static final int UNREACHABLE_AFTER_TICKS = 4;
  private static final int ABORT_AFTER_TICKS = 12;

  private static final ApiRequest ROUTING_REQUEST = ApiRequest.of("GET", "/v1/routing");

  private final Transport transport;
  private final Router router;
  private final List<Gateway> gateways;
  private final boolean[] probeInFlight;
  private final int[] silentTickCounts;
  private long tickCount;

  GatewayMonitor(Transport transport, Router router) {
    this.transport = transport;
    this.router = router;
    gateways = transport.gateways;
    probeInFlight = new boolean[gateways.size()];
    silentTickCounts = new int[gateways.size()];
  }

  void start() {
    if (gateways.size() > 1) {
      PeriodicTasks.scheduleRepeating(
          transport.eventLoops.get(0),
          TICK_MILLIS,
          this::checkGateways,
          failure -> LOG.log(System.Logger.Level.ERROR, "Checking the gateways failed", failure));
    }
  }

  private void checkGateways() {
    boolean isProbeDue = ++tickCount % PERIODIC_PROBE_TICKS == 0;
    int routingSource =
        isProbeDue && router.isLeaderRoutingEnabled() ? router.chooseRandomGateway(-1) : -1;
    for (int index = 0; index < gateways.size(); index++) {
      Gateway gateway = gateways.get(index);
      int silentTickCount = gateway.pollSilence() ? silentTickCounts[index] + 1 : 0;
      silentTickCounts[index] = Math.min(silentTickCount, ABORT_AFTER_TICKS);
      if (silentTickCount >= UNREACHABLE_AFTER_TICKS) {
        gateway.reachable = false;
      }
      if (silentTickCount >= ABORT_AFTER_TICKS
          && gateways.stream().anyMatch(other -> other.reachable)) {
        transport.abortSilentExchanges(gateway);
      }
      if (!probeInFlight[index]
          && (index == routingSource
              || (gateway.reachable ? silentTickCount >= PROBE_AFTER_TICKS : isProbeDue))) {
        probeGateway(index);
      }
    }
  }

  private void probeGateway(int index) {
    probeInFlight[index] = true;
    transport
        .sendProbe(index, ROUTING_REQUEST)
        .whenComplete(
            (response, failure) -> {
              probeInFlight[index] = false;
              if (response != null) {
                transport.clusterTime.recordResponse(response);
                // A gateway answers 503 while it would refuse every request, as after a long pause.
                gateways.get(index).reachable = response.getStatus() != 503;
                if (response.getStatus() == 200) {
                  router.updateLeaders(response.parseJson());
                }
              }
            });
  }
}
