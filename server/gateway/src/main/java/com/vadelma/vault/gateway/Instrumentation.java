package com.vadelma.vault.gateway;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.api.ShardObserver;
import java.util.function.UnaryOperator;

/**
 * Hooks for the fault and leakage suites. No configuration file can set them: a caller of {@link
 * GatewayNode#start} passes them in, and the production entry point passes {@link #NONE}.
 *
 * @param shardDecorator replaces mechanisms of each shard, for a control run
 * @param transportDecorator wraps the storage transport of each shard
 * @param consensusDecorator alters the settings of the Raft groups
 */
public record Instrumentation(
    ShardObserver observer,
    UnaryOperator<ShardEnvironment> shardDecorator,
    UnaryOperator<StorageTransport> transportDecorator,
    UnaryOperator<ConsensusConfig> consensusDecorator) {
  public static final Instrumentation NONE =
      new Instrumentation(ShardObserver.NONE, UnaryOperator.identity(), UnaryOperator.identity());

  /** Leaves the Raft settings as in production. */
  public Instrumentation(
      ShardObserver observer,
      UnaryOperator<ShardEnvironment> shardDecorator,
      UnaryOperator<StorageTransport> transportDecorator) {
    this(observer, shardDecorator, transportDecorator, UnaryOperator.identity());
  }

  /** Returns these hooks with {@code decorator} beneath the transport's own. */
  Instrumentation decorateTransport(UnaryOperator<StorageTransport> decorator) {
    return new Instrumentation(
        observer,
        shardDecorator,
        transport -> transportDecorator.apply(decorator.apply(transport)),
        consensusDecorator);
  }
}
