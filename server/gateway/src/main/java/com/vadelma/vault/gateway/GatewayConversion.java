package com.vadelma.vault.gateway;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.common.Release;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.KeystreamRandom;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.backup.ShardRecovery;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.gateway.documents.BundleFiles;
import com.vadelma.vault.gateway.documents.DocumentBackup;
import com.vadelma.vault.gateway.documents.DocumentType;
import com.vadelma.vault.gateway.documents.ShardMapFile;
import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.migration.converter.ClusterConversion;
import com.vadelma.vault.migration.converter.ConversionCluster;
import com.vadelma.vault.migration.converter.ConversionListener;
import com.vadelma.vault.migration.converter.ConversionOptions;
import com.vadelma.vault.migration.converter.ConversionPlan;
import com.vadelma.vault.migration.converter.GatewayFiles;
import com.vadelma.vault.migration.converter.SocketExchange;
import com.vadelma.vault.migration.converter.Tombstones;
import com.vadelma.vault.postgresql.DatabaseRegistry;
import com.vadelma.vault.postgresql.PostgresqlStorageTransport;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageEventLoops;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives the conversion of stopped paged gateways their documents, threads and connections. */
public final class GatewayConversion implements AutoCloseable {
  private static final int MAX_DEFAULT_SHARD_THREADS = 8;
  private static final int MAX_WORKER_COUNT = 8;
  private static final long PROBE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Duration PEER_TIMEOUT = Duration.ofMinutes(10);

  private final Resources resources = new Resources();
  private final List<GatewayFiles> gateways = new ArrayList<>();
  private final GatewayConfig config;
  private final Keyring keyring;
  private final NodeTls tls;
  private final StorageTransport transport;
  private final Membership membership;
  private final ShardMap shardMap;
  private final ConversionListener listener;

  /** Locks the data directories of {@code bundles}, which are the gateways of this machine. */
  public GatewayConversion(List<Path> bundles, ConversionListener listener) throws IOException {
    this.listener = listener;
    try {
      for (Path bundle : bundles) {
        gateways.add(resources.add(new GatewayFiles(bundle)));
        new BundleFiles(gateways.getLast().getConfig()).checkDocuments();
      }
      config = gateways.getFirst().getConfig();
      keyring = readCommonKeyring();
      tls = NodeTls.load(config.tlsDirectory(), config.dataDirectory());
      StorageEventLoops loops = resources.addStorageLoops();
      transport = resources.addStorageTransport(config, loops, tls);
      membership = readNewestMembership();
      checkGatewaysAreStopped();
      shardMap = readNewestShardMap();
      startProbes(loops);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Converts the cluster, together with the same call at its other gateways. */
  public ConversionPlan convertCluster(ConversionOptions options)
      throws IOException, InterruptedException {
    checkNoSplit(shardMap);
    checkNodeReleases();
    if (options.allowsBackup()) {
      for (GatewayFiles gateway : gateways) {
        GatewayRecovery.updateDocuments(
            gateway.getConfig(), keyring, membership, transport, options.acceptsDamage());
      }
    }
    return createConversion().convertCluster(options);
  }

  /** Throws if the files of {@code bundles} show an unfinished split. Needs no running node. */
  public static void checkNoSplit(List<Path> bundles) {
    readNewestFile(bundles.stream()).ifPresent(GatewayConversion::checkNoSplit);
  }

  private static void checkNoSplit(ShardMap map) {
    if (map.hasUnfinishedSplit()) {
      throw new ConfigException(
          "the split to %d shards is unfinished; start the earlier release until it has finished"
              .formatted(map.countShards()));
    }
  }

  private static Optional<ShardMap> readNewestFile(Stream<Path> directories) {
    return directories
        .map(directory -> directory.resolve(ShardMapFile.FILE_NAME))
        .filter(Files::exists)
        .map(ShardMapFile::read)
        .max(Comparator.comparingLong(ShardMap::version));
  }

  /**
   * Converts the bundles alone if the providers show a committed conversion, as a recovery from
   * older bundles needs. Returns false, and changes nothing, if they show none.
   */
  public boolean adoptCommittedFormat() throws IOException {
    if (!new Tombstones(keyring, membership, transport).isConversionCommitted()) {
      return false;
    }
    Command.Create format =
        ShardRecovery.recoverShard(0, keyring, membership, transport)
            .state()
            .directory()
            .getFormat();
    if (format == null) {
      throw new IOException(
          "the cluster is converted, but the backup of shard 0 is unreadable; start all provider"
              + " nodes, and use the current keyring or converted bundles");
    }
    PadFormat padFormat =
        format.padBytes() == PadFormat.SEED.getPadBytes() ? PadFormat.SEED : PadFormat.FULL;
    for (GatewayFiles gateway : gateways) {
      gateway.adoptFormat(
          gateway.getConfig().shardSettings().withPads(padFormat, format.dummyRatio()));
    }
    return true;
  }

  /** Deletes what an uncommitted conversion has written. */
  public void abortConversion() throws IOException, InterruptedException {
    createConversion().abortConversion();
  }

  private ClusterConversion createConversion() {
    var cluster =
        new ConversionCluster(
            config.shardSettings(),
            keyring,
            membership,
            shardMap.countShards(),
            config.replicaCount(),
            transport,
            this::openEngine,
            countShardThreads());
    var exchange = new SocketExchange(listConfigs(), membership, tls, PEER_TIMEOUT, listener);
    return new ClusterConversion(cluster, gateways, resources.add(exchange), listener);
  }

  /** Returns whether the data directory of any bundle has a Raft group. */
  public boolean hasRaftState() {
    return gateways.stream().anyMatch(GatewayFiles::hasRaftState);
  }

  private List<GatewayConfig> listConfigs() {
    return gateways.stream().map(GatewayFiles::getConfig).toList();
  }

  private int countShardThreads() {
    return Math.min(
        shardMap.countShards(), Resources.getThreadCount("conversion", MAX_DEFAULT_SHARD_THREADS));
  }

  /** New arrays must not use a generation that another gateway lacks or has retired. */
  private Keyring readCommonKeyring() throws IOException {
    var keyrings = new ArrayList<Keyring>();
    for (GatewayConfig gateway : listConfigs()) {
      keyrings.add(Keyring.fromBytes(gateway.keyWrapping().readSecret(gateway.keyringFile())));
      new BundleFiles(gateway).checkKeyring(keyrings.getLast());
      if (!keyrings.getFirst().containsSecretsOf(keyrings.getLast())
          || !keyrings.getLast().containsSecretsOf(keyrings.getFirst())) {
        throw new ConfigException(
            "%s and %s differ; give all gateways the newest keyring"
                .formatted(config.keyringFile(), gateway.keyringFile()));
      }
    }
    return keyrings.getFirst();
  }

  private Membership readNewestMembership() {
    Membership newest =
        listConfigs().stream()
            .map(gateway -> MembershipFile.read(gateway.membershipFile()))
            .max(Comparator.comparingLong(Membership::version))
            .orElseThrow();
    return GatewayRecovery.readNewestMembership(config, keyring, transport, newest);
  }

  /** The locks miss a gateway whose bundle is a copy. A conversion may have the Raft port. */
  private void checkGatewaysAreStopped() {
    List<String> runningNames =
        membership.gateways().stream()
            .filter(gateway -> GatewayRecovery.isListening(gateway.host(), gateway.httpPort()))
            .map(Membership.GatewayMember::name)
            .toList();
    if (!runningNames.isEmpty()) {
      throw new ConfigException(
          "gateways " + runningNames + " are running; stop all gateways before a conversion");
    }
  }

  /** Writes no file, since releases before 0.4.0 could not read it. */
  private ShardMap readNewestShardMap() {
    ShardMap newest =
        readNewestFile(
                listConfigs().stream().map(gateway -> gateway.membershipFile().resolveSibling("")))
            .orElse(ShardMap.createInitial(config.shardCount()));
    return new DocumentBackup<>(DocumentType.SHARD_MAP, keyring, config.shardSettings(), transport)
        .readNewestValue(newest, membership);
  }

  /**
   * Probes the nodes as each local gateway, and keeps doing so. A node that has started deletes
   * nothing until two gateways have sent it their revocation lists, and the engine must delete.
   */
  private void startProbes(StorageEventLoops loops) {
    Scheduler scheduler = resources.addThread("probes");
    for (GatewayConfig gateway : listConfigs()) {
      NodeTls identity = NodeTls.load(gateway.tlsDirectory(), gateway.dataDirectory());
      repeatProbes(resources.add(new NettyStorageTransport(loops, identity)), scheduler)
          .values()
          .forEach(CompletableFuture::join);
    }
  }

  private Map<String, CompletableFuture<Response>> repeatProbes(
      StorageTransport connections, Scheduler scheduler) {
    scheduler.schedule(PROBE_PERIOD_NANOS, () -> repeatProbes(connections, scheduler));
    return sendProbes(connections);
  }

  private Map<String, CompletableFuture<Response>> sendProbes(StorageTransport connections) {
    return membership.nodes().stream()
        .filter(node -> node.kind() == Membership.StorageKind.NATIVE)
        .collect(
            Collectors.toMap(
                StorageMember::name,
                node -> connections.sendAsync(node, new Request.Probe(), PROBE_PERIOD_NANOS)));
  }

  private void checkNodeReleases() {
    var outdatedNames = new TreeSet<String>();
    sendProbes(transport)
        .forEach(
            (name, response) -> {
              if (response.join() instanceof Response.Reply reply
                  && Release.VERSIONS_BEFORE_0_5.contains(reply.state().release())) {
                outdatedNames.add(name);
              }
            });
    if (!outdatedNames.isEmpty()) {
      throw new ConfigException(
          "provider nodes %s cannot store the new format; upgrade them to release %s first"
              .formatted(outdatedNames, Release.VERSION));
    }
  }

  private ConversionCluster.EngineHandle openEngine(int shard, ShardSettings settings) {
    var engineResources = new Resources();
    var postgresql =
        engineResources.add(
            new PostgresqlStorageTransport(config, DatabaseRegistry.readSnapshot(config)));
    int workerCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), countShardThreads());
    List<StorageEnvironment> workers =
        IntStream.range(0, Math.min(workerCount, MAX_WORKER_COUNT))
            .mapToObj(index -> openThread(shard, "jobs" + index, postgresql, engineResources))
            .toList();
    Scheduler backgroundThread = engineResources.addThread("background" + shard);
    StorageEnvironment leader = openThread(shard, "shard" + shard, postgresql, engineResources);
    var environment =
        new EngineEnvironment(
            shard,
            // The limit of growth assumes that all shards have this one's growth ahead of them.
            () -> 1,
            settings,
            leader.scheduler(),
            new SecureRandom(),
            leader.keyring(),
            leader.membership(),
            leader.transport(),
            new LocalJobRunner(workers),
            createCacheMemory(),
            ShardMetrics.NONE,
            StorageMetrics.NONE,
            backgroundThread,
            backgroundThread);
    return new ConversionCluster.EngineHandle(environment, engineResources::close);
  }

  private StorageEnvironment openThread(
      int shard, String name, PostgresqlStorageTransport postgresql, Resources owner) {
    EventLoop loop = owner.addSocketLoop(name);
    return new StorageEnvironment(
        shard,
        shardMap::countShards,
        new EventLoopScheduler(loop),
        new KeystreamRandom(new SecureRandom()),
        () -> keyring,
        () -> membership,
        postgresql.combineWith(owner.add(new NettyStorageTransport(loop, tls))),
        StorageMetrics.NONE);
  }

  /** The first leader must refill the window, so this is no larger than its share of a cache. */
  private CacheMemory createCacheMemory() {
    int leaderCount = Math.ceilDiv(shardMap.countShards(), membership.gateways().size());
    if (config.cacheMib() != null) {
      return new CacheMemory(((long) config.cacheMib() << 20) / leaderCount);
    }
    long heapBytes = Runtime.getRuntime().maxMemory() / Math.max(leaderCount, countShardThreads());
    long minBytes = ((long) GatewayConfig.MIN_DEFAULT_CACHE_MIB << 20) / leaderCount;
    return CacheMemory.createGrowing(Math.min(minBytes, heapBytes / 4), heapBytes);
  }

  @Override
  public void close() {
    resources.close();
  }
}
