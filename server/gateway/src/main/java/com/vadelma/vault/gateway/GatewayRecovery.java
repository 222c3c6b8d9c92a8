package com.vadelma.vault.gateway;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.Placement;
import com.vadelma.vault.consensus.group.GroupSeeder;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.engine.backup.ShardRecovery;
import com.vadelma.vault.gateway.audit.AuditStartExchange;
import com.vadelma.vault.gateway.documents.BundleFiles;
import com.vadelma.vault.gateway.documents.DocumentBackup;
import com.vadelma.vault.gateway.documents.DocumentType;
import com.vadelma.vault.gateway.documents.RecoveredKeyMarker;
import com.vadelma.vault.gateway.documents.ShardMapFile;
import com.vadelma.vault.gateway.membership.MembershipChange;
import com.vadelma.vault.gateway.membership.NodeProbe;
import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.migration.converter.Tombstones;
import com.vadelma.vault.protocol.StorageTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Restores a stopped gateway's part of the directory from the backups at the providers. */
public final class GatewayRecovery {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  /**
   * The operator's choices.
   *
   * @param shards the shards to restore; empty for all
   * @param replacesState whether Raft state on the gateway's disk may be set aside
   * @param acceptsDamage whether a backup that may lack acknowledged deletes may be used
   * @param acceptsEmptyShard whether a shard of which no backup is readable may lose all records
   */
  public record Options(
      Set<Integer> shards,
      boolean replacesState,
      boolean acceptsDamage,
      boolean acceptsEmptyShard) {}

  /** Receives the progress of a recovery. */
  public interface Listener {
    void onMembershipUpdated(String gatewayName, MembershipChange change);

    void onShardRestored(int shard, RestoredShard restored);
  }

  private record MemberSeed(
      Path directory, int shard, List<String> members, @Nullable RestoredShard restored) {}

  interface BackupLoader {
    RestoredShard loadShard(int shard) throws IOException;
  }

  private GatewayRecovery() {}

  /**
   * Restores at each gateway the shards of which it is the preferred leader, and prepares its other
   * replicas to catch up. Brings each bundle's membership and credentials up to date. No Raft state
   * changes unless every backup could be read.
   */
  public static void recoverGateways(
      List<GatewayConfig> configs, Options options, Listener listener) throws IOException {

    try (var resources = new Resources()) {
      List<MemberSeed> seeds = new ArrayList<>();
      for (GatewayConfig config : configs) {
        new BundleFiles(config).checkDocuments();
        checkGatewaysAreStopped(MembershipFile.read(config.membershipFile()));
        resources.add(DataDirectory.open(config));
        try {
          seeds.addAll(readSeeds(config, options, listener));
        } catch (IOException e) {
          checkCertificateIsAccepted(config);
          throw e;
        }
      }
      configs.forEach(config -> AuditStartExchange.recordRecovery(config.dataDirectory()));
      for (MemberSeed seed : seeds) {
        RestoredShard restored = seed.restored();
        GroupSeeder.seedMember(
            seed.directory(),
            seed.shard(),
            seed.members(),
            restored == null
                ? null
                : new GroupSeeder.Seed(
                    restored.checkpoint(), restored.lastTerm(), restored.recoveryCount()),
            Instant.now());
      }
    }
  }

  private static List<MemberSeed> readSeeds(
      GatewayConfig config, Options options, Listener listener) throws IOException {

    Path directory = ConsensusConfig.getDirectory(config);
    try (var resources = new Resources()) {
      if (!options.replacesState()
          && selectShards(GatewayConfig.MAX_SHARD_COUNT, options).stream()
              .anyMatch(shard -> GroupSeeder.hasGroup(directory, shard))) {
        throw new ConfigException(
            directory
                + " holds Raft state; if it is empty, old or damaged, repeat with --replace-state,"
                + " which renames it");
      }
      Keyring keyring = Keyring.fromBytes(config.keyWrapping().readSecret(config.keyringFile()));
      new BundleFiles(config).checkKeyring(keyring);
      StorageTransport transport =
          resources.addStorageTransport(
              config,
              resources.addStorageLoops(),
              NodeTls.load(config.tlsDirectory(), config.dataDirectory()));
      Membership membership = updateMembership(config, keyring, transport, listener);
      ShardMap map = updateShardMap(config, keyring, membership, transport, options);
      int shardCount = map.countShards();
      BackupLoader loader = shard -> loadShard(shard, keyring, membership, transport);
      List<Integer> shards = selectShards(shardCount, options);
      Map<Integer, RestoredShard> restored = new HashMap<>();
      for (int shard : shards) {
        if (Placement.selectMembers(membership, shard, shardCount, config.replicaCount())
            .getFirst()
            .equals(config.name())) {
          RestoredShard result = restoreShard(shard, map, loader);
          checkDamage(shard, result, membership, options);
          restored.put(shard, result);
          listener.onShardRestored(shard, result);
        } else if (GroupSeeder.hasGroup(directory, shard)) {
          // Without a readable backup, the Raft state may be the only copy of the shard.
          checkDamage(shard, restoreShard(shard, map, loader), membership, options);
        }
      }
      updateCredentials(config, keyring, membership, transport, options);
      if (restored.values().stream()
          .anyMatch(result -> result.keyGeneration() > keyring.getCurrentGeneration())) {
        // The backup uses a generation that was still pending when the keyring was saved, so this
        // activates it.
        config
            .keyWrapping()
            .writeSecretDurably(config.keyringFile(), keyring.activateNewestGeneration().toBytes());
      }
      if (options.acceptsDamage() || options.acceptsEmptyShard()) {
        RecoveredKeyMarker.writeDurably(config, keyring);
      }
      List<MemberSeed> seeds = new ArrayList<>();
      for (int shard : shards) {
        List<String> members =
            Placement.selectMembers(membership, shard, shardCount, config.replicaCount());
        if (members.contains(config.name()) || GroupSeeder.hasGroup(directory, shard)) {
          seeds.add(new MemberSeed(directory, shard, members, restored.get(shard)));
        }
      }
      return seeds;
    }
  }

  private static RestoredShard loadShard(
      int shard, Keyring keyring, Membership membership, StorageTransport transport)
      throws IOException {
    var recovered = ShardRecovery.recoverShard(shard, keyring, membership, transport);
    var directory = recovered.state().directory();
    var backup = recovered.backup();
    new Tombstones(keyring, membership, transport).checkBackupIsCommitted(shard, backup.lastTerm());
    return new RestoredShard(
        recovered.state().captureCheckpoint(),
        backup.lastTerm(),
        backup.recoveryCount(),
        directory.getRecordCount(),
        backup.backupTime(),
        backup.keyGeneration(),
        backup.damage(),
        directory.getOwnership().listChildren());
  }

  /**
   * A child needs no backup while its parent's intact backup has no freeze of its class. The freeze
   * is backed up before the activation, so that child has never served, and the copy starts again.
   */
  static RestoredShard restoreShard(int shard, ShardMap map, BackupLoader loader)
      throws IOException {
    RestoredShard restored = loader.loadShard(shard);
    if (restored.children().stream().anyMatch(child -> child >= map.countShards())) {
      throw new IOException(
          "shard %d has moved records to the shards %s, but shards.json (version %d) has only %d shards; start all provider nodes, or use the current shards.json"
              .formatted(shard, restored.children(), map.version(), map.countShards()));
    }
    if (restored.backupTime() != null || shard < map.settledShardCount()) {
      return restored;
    }
    RestoredShard parent = loader.loadShard(map.getChild(shard).parent());
    return parent.damage().isEmpty() && !parent.children().contains(shard)
        ? restored.dismissDamage()
        : restored;
  }

  private static void checkCertificateIsAccepted(GatewayConfig config) {
    List<StorageMember> nodes = MembershipFile.read(config.membershipFile()).nodes();
    if (NodeProbe.isCertificateRefused(StorageSurvey.probeNodes(config, nodes).values())) {
      throw new ConfigException(
          "the storage nodes refuse the certificate in %s, so it is revoked or expired; copy the current tls directory of %s from DIR/bundles"
              .formatted(config.tlsDirectory(), config.name()));
    }
  }

  private static void checkDamage(
      int shard, RestoredShard restored, Membership membership, Options options)
      throws IOException {
    boolean isEmpty = restored.backupTime() == null;
    if (restored.damage().isEmpty()
        || (isEmpty ? options.acceptsEmptyShard() : options.acceptsDamage())) {
      return;
    }
    String override =
        isEmpty
            ? "--accept-empty-shard, which discards every record of the shard"
            : "--accept-damage, after which deleted records may return and others may be missing";
    throw new IOException(
        "shard %d: %s. Start all provider nodes, use the current keyring, and check that membership.json (version %d, %d storage nodes) names every node. As a last resort, repeat with %s"
            .formatted(
                shard,
                String.join("; ", restored.damage()),
                membership.version(),
                membership.nodes().size(),
                override));
  }

  /** Updates the bundle's membership from its backup, so that every node is read. */
  private static Membership updateMembership(
      GatewayConfig config, Keyring keyring, StorageTransport transport, Listener listener)
      throws IOException {
    Membership saved = MembershipFile.read(config.membershipFile());
    Membership newest = readNewestMembership(config, keyring, transport, saved);
    if (newest.version() > saved.version()) {
      if (!newest.hasGateway(config.name())) {
        throw new ConfigException(
            "gateway %s is not in the current membership (version %d); recover the gateways %s"
                .formatted(config.name(), newest.version(), newest.listGatewayNames()));
      }
      checkGatewaysAreStopped(newest);
      MembershipFile.writeDurably(config.membershipFile(), newest, config.clusterId());
      listener.onMembershipUpdated(config.name(), new MembershipChange(saved, newest));
    }
    return newest;
  }

  static Membership readNewestMembership(
      GatewayConfig config, Keyring keyring, StorageTransport transport, Membership known) {
    var backup =
        new DocumentBackup<>(DocumentType.MEMBERSHIP, keyring, config.shardSettings(), transport);
    Membership newest = known;
    Membership previous;
    // The nodes that a newer version adds may hold a still newer one.
    do {
      previous = newest;
      newest = backup.readNewestValue(previous, previous);
    } while (newest.version() > previous.version());
    return newest;
  }

  /** Updates a bundle that may be old, as a recovery does, for a conversion from the backups. */
  static void updateDocuments(
      GatewayConfig config,
      Keyring keyring,
      Membership membership,
      StorageTransport transport,
      boolean acceptsDamage)
      throws IOException {
    var options = new Options(Set.of(), false, acceptsDamage, false);
    MembershipFile.writeDurably(config.membershipFile(), membership, config.clusterId());
    updateShardMap(config, keyring, membership, transport, options);
    updateCredentials(config, keyring, membership, transport, options);
    if (acceptsDamage) {
      RecoveredKeyMarker.writeDurably(config, keyring);
    }
    AuditStartExchange.recordRecovery(config.dataDirectory());
  }

  /** Updates the bundle's credentials from their backup, so that revoked tokens stay revoked. */
  private static void updateCredentials(
      GatewayConfig config,
      Keyring keyring,
      Membership membership,
      StorageTransport transport,
      Options options)
      throws IOException {
    new DocumentBackup<>(DocumentType.CREDENTIALS, keyring, config.shardSettings(), transport)
        .readAcknowledgedValue(
            Credentials.read(config.credentialsFile()), membership, options.acceptsDamage())
        .writeDurably(config.credentialsFile(), config.clusterId());
  }

  /** Updates the bundle's shard map from its backup, so that every shard is restored. */
  private static ShardMap updateShardMap(
      GatewayConfig config,
      Keyring keyring,
      Membership membership,
      StorageTransport transport,
      Options options)
      throws IOException {
    Path file = ShardMapFile.createIfAbsent(config);
    ShardMap newest =
        new DocumentBackup<>(DocumentType.SHARD_MAP, keyring, config.shardSettings(), transport)
            .readAcknowledgedValue(ShardMapFile.read(file), membership, options.acceptsDamage());
    ShardMapFile.writeDurably(newest, file, config.clusterId());
    return newest;
  }

  private static List<Integer> selectShards(int shardCount, Options options) {
    List<Integer> all = IntStream.range(0, shardCount).boxed().toList();
    if (!all.containsAll(options.shards())) {
      throw new ConfigException(
          "--shard must be from 0 to " + all.getLast() + ", but is " + options.shards());
    }
    return options.shards().isEmpty()
        ? all
        : all.stream().filter(options.shards()::contains).toList();
  }

  private static void checkGatewaysAreStopped(Membership membership) {
    List<String> running =
        membership.gateways().stream()
            .filter(gateway -> isListening(gateway.host(), gateway.raftPort()))
            .map(GatewayMember::name)
            .toList();
    if (!running.isEmpty()) {
      throw new ConfigException(
          "gateways " + running + " are running; stop all gateways before a recovery");
    }
  }

  static boolean isListening(String host, int port) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
