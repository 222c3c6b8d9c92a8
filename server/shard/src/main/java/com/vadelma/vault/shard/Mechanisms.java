package com.vadelma.vault.shard;

import com.vadelma.vault.shard.records.RecordService;
import com.vadelma.vault.shard.rounds.RoundPlanner;
import com.vadelma.vault.shard.store.pages.PageStore;

/**
 * Creates the parts of a leader that hide requests from providers. The leakage suite replaces one
 * at a time in its control runs; no configuration file can.
 */
public interface Mechanisms extends PageStore.Factory, RecordService.Factory {
  Mechanisms DEFAULT = new Mechanisms() {};

  default RoundPlanner createPlanner() {
    return new RoundPlanner();
  }
}
