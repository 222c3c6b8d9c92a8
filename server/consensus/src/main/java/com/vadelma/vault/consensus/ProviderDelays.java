package com.vadelma.vault.consensus;

import com.vadelma.vault.consensus.comparison.Delay;
import java.util.List;
import java.util.Set;

/** Measures a gateway's paths to the providers, whether or not it leads a shard. Thread-safe. */
public interface ProviderDelays {
  /**
   * What gateways tell each other about puts. The sets hold node ids.
   *
   * @param hasRecentPuts whether the gateway's shards have written lately
   * @param suspectedNodes those at which its shards' puts get no reply
   * @param writableNodes those that answered its last write probe
   */
  record PutReport(boolean hasRecentPuts, Set<Integer> suspectedNodes, Set<Integer> writableNodes) {
    public static final PutReport NONE = new PutReport(false, Set.of(), Set.of());
  }

  /** Returns the delay of the slowest provider since the last call. */
  Delay pollDelay();

  PutReport getPutReport();

  /** Sets the reports of the gateways that share a shard with this one. */
  void setMemberReports(List<PutReport> reports);
}
