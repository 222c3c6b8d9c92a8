package com.vadelma.vault.simulation;

import com.vadelma.vault.common.ShardSettings;

/**
 * The configuration that a seed draws.
 *
 * @param cacheRecordCount the capacity of each gateway's cache
 * @param thinkNanos the mean pause of a client between requests
 */
public record Scenario(
    Kind kind,
    ShardSettings settings,
    int gatewayCount,
    int nodesPerProvider,
    int recordCount,
    int clientCount,
    int cacheRecordCount,
    long meanLatencyNanos,
    long thinkNanos) {

  /** Which faults occur. */
  public enum Kind {
    /** None, so nothing may be refused and no label is read twice. */
    NO_FAULTS,
    /** Any, but only one node of each provider loses data between two repairs. */
    SURVIVABLE_FAULTS,
    /** Also data at all nodes of a provider. Records may become unreadable, but never wrong. */
    PROVIDER_DATA_LOSS,
    /** Also the disks of all gateways, once, followed by a recovery from the backup. */
    GATEWAY_DATA_LOSS
  }

  public boolean hasFaults() {
    return kind != Kind.NO_FAULTS;
  }
}
