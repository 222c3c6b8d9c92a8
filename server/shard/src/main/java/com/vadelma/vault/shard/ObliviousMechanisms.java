package com.vadelma.vault.shard;

import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import com.vadelma.vault.shard.store.oblivious.BlockStore;
import com.vadelma.vault.shard.store.oblivious.ObliviousSettings;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Replaces flushes, decoys, the pad pool and the sweep with a {@link BlockStore}. */
public record ObliviousMechanisms(ObliviousSettings settings, BlockStore.Workers workers)
    implements Mechanisms {
  private static final int ROUND_THREADS = 2;
  private static final int REBUILD_THREADS = 4;

  /**
   * Returns the default mechanisms unless VADELMA_OBLIVIOUS is set. The oblivious store hides all
   * but the volumes from providers. It is off because a change of leader loses all its records;
   * turn it on only to repeat the measurements of journal/oblivious-store.md.
   */
  public static Mechanisms selectMechanisms() {
    String text = System.getenv("VADELMA_OBLIVIOUS");
    if (text == null) {
      return Mechanisms.DEFAULT;
    }
    ThreadFactory threads = Thread.ofPlatform().daemon().name("oblivious-", 0).factory();
    return new ObliviousMechanisms(
        ObliviousSettings.parseSettings(text),
        new BlockStore.Workers(
            Executors.newFixedThreadPool(ROUND_THREADS, threads),
            Executors.newFixedThreadPool(REBUILD_THREADS, threads)));
  }

  @Override
  public BlockStore createBlockStore(LeaderContext context, StorageNodes nodes, Proposer proposer) {
    return new BlockStore(context, settings, nodes, proposer, workers);
  }
}
