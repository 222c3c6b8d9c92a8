package com.vadelma.vault.consensus;

/** Whether a gateway reaches the providers well enough to lead a shard. Worst first. */
public enum ProviderAccess {
  /** Some provider has been unreachable for so long that a leader refuses operations. */
  CUT_OFF,
  /**
   * Some provider is late, or recently was. Every gateway passes through this state at the start
   * and the end of a provider's outage, so that none is {@link #CONNECTED} while another is {@link
   * #CUT_OFF}.
   */
  UNSTABLE,
  /** All providers have replied without a gap for some seconds. */
  CONNECTED
}
