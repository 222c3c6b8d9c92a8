package com.vadelma.vault.gateway;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.GroupSeeder;
import com.vadelma.vault.consensus.Placement;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.documents.CredentialBackup;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.store.backup.BackupRestorer;
import com.vadelma.vault.shard.store.backup.BackupRestorer.RestoredShard;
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
import java.util.function.BiConsumer;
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
   */
  public record Options(Set<Integer> shards, boolean replacesState, boolean acceptsDamage) {}

  private record MemberSeed(
      Path directory, int shard, List<String> members, @Nullable RestoredShard restored) {}

  private GatewayRecovery() {}

  /**
   * Restores at each gateway the shards of which it is the preferred leader, and prepares its other
   * replicas to catch up. Brings each bundle's credentials up to date. No Raft state changes unless
   * every backup could be read.
   *
   * @param listener told of each restored shard
   */
  public static void recoverGateways(
      List<GatewayConfig> configs, Options options, BiConsumer<Integer, RestoredShard> listener)
      throws IOException {
    try (var resources = new Resources()) {
      List<MemberSeed> seeds = new ArrayList<>();
      for (GatewayConfig config : configs) {
        checkGatewaysAreStopped(MembershipFile.read(config.membershipFile()));
        resources.add(
            DataDirectory.open(config.dataDirectory(), config.clusterId(), config.name()));
        seeds.addAll(readSeeds(config, options, listener));
      }
      for (MemberSeed seed : seeds) {
        GroupSeeder.seedMember(
            seed.directory(),
            seed.shard(),
            seed.members(),
            seed.restored() == null ? null : seed.restored().checkpoint(),
            Instant.now());
      }
    }
  }

  private static List<MemberSeed> readSeeds(
      GatewayConfig config, Options options, BiConsumer<Integer, RestoredShard> listener)
      throws IOException {
    Membership membership = MembershipFile.read(config.membershipFile());
    List<Integer> shards = selectShards(config, options);
    Path directory = ConsensusConfig.getDirectory(config);
    try (var resources = new Resources()) {
      if (!options.replacesState()
          && shards.stream().anyMatch(shard -> GroupSeeder.hasGroup(directory, shard))) {
        throw new ConfigException(
            directory
                + " holds Raft state; if it is empty, old or damaged, repeat with --replace-state,"
                + " which renames it");
      }
      Keyring keyring = Keyring.fromBytes(config.keyWrapping().readSecret(config.keyringFile()));
      StorageTransport transport =
          resources.addStorageTransport(
              config,
              resources.addStorageLoops(),
              NodeTls.load(config.tlsDirectory(), config.dataDirectory()));
      Map<Integer, RestoredShard> restored = new HashMap<>();
      for (int shard : shards) {
        if (Placement.selectMembers(membership, shard, config.shardCount(), config.replicaCount())
            .getFirst()
            .equals(config.name())) {
          RestoredShard result =
              BackupRestorer.restoreShard(
                  shard, config.shardSettings(), keyring, membership, transport);
          if (!result.damage().isEmpty() && !options.acceptsDamage()) {
            throw new IOException(
                "shard %d: %s. Start all provider nodes and use the current keyring, or repeat with --accept-damage, after which deleted records may return and others may be missing"
                    .formatted(shard, String.join("; ", result.damage())));
          }
          restored.put(shard, result);
          listener.accept(shard, result);
        }
      }
      updateCredentials(config, keyring, membership, transport);
      if (restored.values().stream()
          .anyMatch(result -> result.keyGeneration() > keyring.getCurrentGeneration())) {
        // The backup uses a generation that was still pending when the keyring was saved, so this
        // activates it.
        config
            .keyWrapping()
            .writeSecretDurably(config.keyringFile(), keyring.activateNewestGeneration().toBytes());
      }
      List<MemberSeed> seeds = new ArrayList<>();
      for (int shard : shards) {
        List<String> members =
            Placement.selectMembers(membership, shard, config.shardCount(), config.replicaCount());
        if (members.contains(config.name()) || GroupSeeder.hasGroup(directory, shard)) {
          seeds.add(new MemberSeed(directory, shard, members, restored.get(shard)));
        }
      }
      return seeds;
    }
  }

  /** Updates the bundle's credentials from their backup, so that revoked tokens stay revoked. */
  private static void updateCredentials(
      GatewayConfig config, Keyring keyring, Membership membership, StorageTransport transport)
      throws IOException {
    new CredentialBackup(keyring, config.shardSettings(), transport)
        .readNewestCredentials(Credentials.read(config.credentialsFile()), membership)
        .writeDurably(config.credentialsFile());
  }

  private static List<Integer> selectShards(GatewayConfig config, Options options) {
    List<Integer> all = IntStream.range(0, config.shardCount()).boxed().toList();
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
            .filter(GatewayRecovery::isListening)
            .map(GatewayMember::name)
            .toList();
    if (!running.isEmpty()) {
      throw new ConfigException(
          "gateways " + running + " are running; stop all gateways before a recovery");
    }
  }

  private static boolean isListening(GatewayMember gateway) {
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(gateway.host(), gateway.raftPort()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
