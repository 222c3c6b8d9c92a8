package com.vadelma.vault.gateway;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.protocol.StorageTransport;
import java.util.function.UnaryOperator;

/**
 * Hooks for the fault suite and for tests. No configuration file can set them: a caller of {@link
 * GatewayNode#start} passes them in, and the production entry point passes {@link #NONE}.
 *
 * @param transportDecorator wraps the storage transport of each shard
 * @param consensusDecorator alters the settings of the Raft groups
 */
public record Instrumentation(
    UnaryOperator<StorageTransport> transportDecorator,
    UnaryOperator<ConsensusConfig> consensusDecorator) {
  public static final Instrumentation NONE = new Instrumentation(UnaryOperator.identity());

  /** Leaves the Raft settings as in production. */
  public Instrumentation(UnaryOperator<StorageTransport> transportDecorator) {
    this(transportDecorator, UnaryOperator.identity());
  }

  /** Returns these hooks with {@code decorator} beneath the transport's own. */
  Instrumentation decorateTransport(UnaryOperator<StorageTransport> decorator) {
    return new Instrumentation(
        transport -> transportDecorator.apply(decorator.apply(transport)), consensusDecorator);
  }
}
