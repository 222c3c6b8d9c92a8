package com.vadelma.vault.gateway;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.gateway.membership.NodeProbe;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Probes storage nodes from outside a gateway, with a gateway's bundle and this release's code. */
public final class StorageSurvey {
  private static final int ATTEMPT_COUNT = 3;

  private StorageSurvey() {}

  /** Returns the result for each of {@code nodes}, by name. Writes no file. */
  public static Map<String, NodeProbe.Result> probeNodes(
      GatewayConfig config, List<StorageMember> nodes) {
    try (var resources = new Resources()) {
      NodeTls tls = NodeTls.load(config.tlsDirectory());
      var probe =
          new NodeProbe(
              tls, resources.addStorageTransport(config, resources.addStorageLoops(), tls));
      var results = new LinkedHashMap<String, NodeProbe.Result>();
      List<StorageMember> silentNodes = new ArrayList<>(nodes);
      // The first requests of a new process can time out.
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        results.putAll(probe.probeNodes(silentNodes));
        silentNodes.removeIf(
            node -> Objects.requireNonNull(results.get(node.name())).state() != null);
      }
      return results;
    }
  }
}
