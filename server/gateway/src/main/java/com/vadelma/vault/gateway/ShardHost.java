package com.vadelma.vault.gateway;

import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ProviderDelays;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.gateway.probes.ProviderProber;
import com.vadelma.vault.gateway.probes.PutProber;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.StorageEventLoops;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Runs each shard replica on a thread of its own, with its own connections to the providers. */
final class ShardHost implements ReplicaHost, AutoCloseable {
  private final FrontEnd frontEnd;
  private final PostgresqlStorageTransport postgresql;
  private final NettyStorageTransport probeTransport;

  private final ProviderProber providerProber;

  /** Separate from {@link #probeTransport}, because a lost put blocks its whole connection. */
  private final NettyStorageTransport writeProbeTransport;

  private final Resources sharedResources = new Resources();
  private final ReplicaFactory replicaFactory;
  private final Map<Integer, Resources> replicas = new ConcurrentHashMap<>();

  ShardHost(
      GatewayConfig config,
      Instrumentation instrumentation,
      FrontEnd frontEnd,
      StorageEventLoops storageLoops) {
    this.frontEnd = frontEnd;
    postgresql =
        new PostgresqlStorageTransport(config, frontEnd.getDocuments().getDatabaseRegistry());
    probeTransport = new NettyStorageTransport(storageLoops, frontEnd.getTls());
    writeProbeTransport = new NettyStorageTransport(storageLoops, frontEnd.getTls());
    var probeScheduler = new EventLoopScheduler(storageLoops.interactive().next());
    var membership = frontEnd.getDocuments().getMembership();
    var puts =
        new PutProber(probeScheduler, postgresql.combineWith(writeProbeTransport), membership);
    providerProber =
        new ProviderProber(
            probeScheduler, postgresql.combineWith(probeTransport), membership, puts);
    var services =
        ReplicaServices.create(
            config, instrumentation.decorateTransport(puts::observePuts), frontEnd, postgresql);
    replicaFactory = new ReplicaFactory(services, sharedResources);
    providerProber.start();
    frontEnd.setUnreachableProviders(providerProber::getUnreachableProviders);
  }

  @Override
  public Optional<ProviderDelays> findProviderDelays() {
    return Optional.of(providerProber);
  }

  @Override
  public boolean mayLead() {
    return frontEnd.getDocuments().isCurrent();
  }

  @Override
  public Set<String> getUnroutableGateways() {
    return frontEnd.findUnroutableGateways();
  }

  @Override
  public boolean isWarmingUp() {
    return replicaFactory.isWarmingUp();
  }

  @Override
  public LogStateMachine openReplica(int shard) {
    closeReplica(shard);
    var resources = new Resources();
    replicas.put(shard, resources);
    ReplicaFactory.Replica replica = replicaFactory.createReplica(shard, resources);
    // The replica leads only while the documents are current, because with an outdated keyring it
    // could meet data that it cannot open.
    return frontEnd
        .getShards()
        .addShard(shard, replica.shard(), replica.scheduler(), this::mayLead);
  }

  @Override
  public void closeReplica(int shard) {
    Resources resources = replicas.remove(shard);
    if (resources != null) {
      frontEnd.removeShard(shard);
      resources.close();
    }
  }

  @Override
  public void onFatalError(Throwable cause) {
    EventLoopScheduler.haltProcess(cause);
  }

  @Override
  public void close() {
    replicas.keySet().forEach(this::closeReplica);
    sharedResources.close();
    providerProber.close();
    probeTransport.close();
    writeProbeTransport.close();
    postgresql.close();
  }
}
