package com.vadelma.vault.gateway;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.Mechanism;
import com.vadelma.vault.shard.ShardObserver;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Hooks for the fault and leakage suites. No configuration file can set them: a caller of {@link
 * GatewayNode#start} passes them in, and the production entry point passes {@link #NONE}.
 *
 * @param transportDecorator wraps the storage transport of each shard
 * @param consensusDecorator alters the settings of the Raft groups
 */
public record Instrumentation(
    ShardObserver observer,
    Set<Mechanism> disabledMechanisms,
    UnaryOperator<StorageTransport> transportDecorator,
    UnaryOperator<ConsensusConfig> consensusDecorator) {
  public static final Instrumentation NONE =
      new Instrumentation(ShardObserver.NONE, Set.of(), UnaryOperator.identity());

  /** Leaves the Raft settings as in production. */
  public Instrumentation(
      ShardObserver observer,
      Set<Mechanism> disabledMechanisms,
      UnaryOperator<StorageTransport> transportDecorator) {
    this(observer, disabledMechanisms, transportDecorator, UnaryOperator.identity());
  }
}
