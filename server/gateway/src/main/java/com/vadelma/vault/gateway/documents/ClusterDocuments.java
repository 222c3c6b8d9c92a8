package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.DatabaseIds;
import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.gateway.routing.ShardMap;
import com.vadelma.vault.network.PeriodicTasks;
import com.vadelma.vault.postgresql.DatabaseRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The documents that all gateways share. Each gateway keeps asking the others for newer versions,
 * which brings up to date one that was down or cut off. Thread-safe.
 */
public final class ClusterDocuments implements AutoCloseable {
  /** Starts the warning of a gateway that may be unable to start again. */
  public static final String PASSPHRASE_MISMATCH = "its passphrase does not open its keyring";

  private static final Logger LOG = LoggerFactory.getLogger(ClusterDocuments.class);
  private static final int TICK_MILLIS = 50;
  private static final long PULL_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RECENT_PULL_NANOS = 4 * PULL_INTERVAL_NANOS;

  private record KnownVersions(Map<String, Long> versions) {}

  /** {@code requiredGeneration} is a key generation that the caller must not have retired. */
  private record NewerValues(Map<String, byte[]> values, @Nullable Integer requiredGeneration) {}

  private static final PeerMethod<KnownVersions, NewerValues> PULL =
      new PeerMethod<>("documents.pull", KnownVersions.class, NewerValues.class);

  private final String gatewayName;
  private final KeyWrapping keyWrapping;
  private final Path keyringFile;
  private final ReplicatedDocument<Membership> membership;
  private final ReplicatedDocument<Credentials> credentials;
  private final ReplicatedDocument<Keyring> keyring;
  private final ReplicatedDocument<ShardMap> shardMap;
  private final List<ReplicatedDocument<?>> documents;
  private final PullHistory pulls = new PullHistory(System.nanoTime());
  private final Set<String> pendingPulls = ConcurrentHashMap.newKeySet();
  private final Set<String> conflictingPeers = ConcurrentHashMap.newKeySet();
  private final PassphraseMonitor passphraseMonitor;
  private final RecoveredKeyMarker recoveredKeyMarker;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("documents").daemon().factory());
  private final AcceptorCatchUp catchUp;

  /** Separate, because requests wait only for the other documents. */
  private final AcceptorCatchUp shardMapCatchUp;

  /** Separate, because only the PostgreSQL members wait for it. */
  private final AcceptorCatchUp databasesCatchUp;

  private final DatabaseRegistry databaseRegistry;
  private volatile @Nullable PeerCaller caller;
  private volatile BooleanSupplier startCondition = () -> true;

  /** Reads the documents from the bundle and serves them to other gateways. */
  public ClusterDocuments(GatewayConfig config, CallHandlers handlers) throws IOException {
    gatewayName = config.name();
    keyWrapping = config.keyWrapping();
    keyringFile = config.keyringFile();
    String clusterId = config.clusterId();
    var files = new BundleFiles(config);
    files.deleteTemporaryFiles();
    files.upgradeDocuments();
    passphraseMonitor = new PassphraseMonitor(keyWrapping, keyringFile);
    var membershipFormat =
        new JsonFormat<>(
            "membership",
            Membership.class,
            Membership::version,
            config.membershipFile(),
            clusterId,
            MembershipFile::read,
            (value, file) -> MembershipFile.writeDurably(file, value, clusterId));
    var credentialsFormat =
        new JsonFormat<>(
            "credentials",
            Credentials.class,
            Credentials::version,
            config.credentialsFile(),
            clusterId,
            Credentials::read,
            (value, file) -> value.writeDurably(file, clusterId));
    recoveredKeyMarker = new RecoveredKeyMarker(config);
    var keyringFormat =
        new KeyringFormat(config.keyringFile(), config.keyWrapping(), recoveredKeyMarker);
    membership =
        new ReplicatedDocument<>(
            membershipFormat, handlers, this::getCommittedMembership, this::getQuorum);
    credentials =
        new ReplicatedDocument<>(
            credentialsFormat, handlers, this::getCommittedMembership, this::getQuorum);
    keyring =
        new ReplicatedDocument<>(
            keyringFormat, handlers, this::getCommittedMembership, this::getQuorum);
    files.checkKeyring(keyring.get());
    keyring.addListener(recoveredKeyMarker::onKeyringChanged);
    var shardMapFormat =
        new JsonFormat<>(
            "shards",
            ShardMap.class,
            ShardMap::version,
            ShardMapFile.createIfAbsent(config),
            clusterId,
            ShardMapFile::read,
            (value, file) -> ShardMapFile.writeDurably(value, file, clusterId));
    shardMap =
        new ReplicatedDocument<>(
            shardMapFormat, handlers, this::getCommittedMembership, this::getQuorum);
    ReplicatedDocument<DatabaseIds> databases =
        new ReplicatedDocument<>(
            ReplicatedDatabaseRegistry.openFormat(config),
            handlers,
            this::getCommittedMembership,
            this::getQuorum);
    documents = List.of(membership, credentials, keyring, shardMap, databases);
    catchUp =
        createCatchUp(
            List.of(membership, credentials, keyring),
            () -> files.recordFingerprint(keyring.get()));
    shardMapCatchUp = createCatchUp(List.of(shardMap), () -> {});
    databasesCatchUp = createCatchUp(List.of(databases), () -> {});
    databaseRegistry =
        new ReplicatedDatabaseRegistry(databases, membership, databasesCatchUp::isDone);
    handlers.addHandler(PULL, this::collectNewerValues);
  }

  private AcceptorCatchUp createCatchUp(
      List<ReplicatedDocument<?>> acceptors, Runnable completionListener) {
    return new AcceptorCatchUp(
        gatewayName,
        acceptors,
        this::getQuorum,
        peer -> pulls.hasPullSince(peer, System.nanoTime() - RECENT_PULL_NANOS),
        completionListener);
  }

  /** Adds a thread-safe condition to {@link #isCurrent}, and so to serving and leading. */
  public void setStartCondition(BooleanSupplier condition) {
    startCondition = condition;
  }

  public void startReplication(PeerCaller peerCaller) {
    caller = peerCaller;
    catchUp.start();
    shardMapCatchUp.start();
    databasesCatchUp.start();
    PeriodicTasks.scheduleRepeating(
        timer, TICK_MILLIS, this::pullFromPeers, EventLoopScheduler::haltProcess);
  }

  /** Writes each committed value again whose file is missing or outdated. */
  public void restoreLostFiles() {
    documents.forEach(ReplicatedDocument::restoreLostFile);
  }

  /**
   * Updates the warning about the passphrase. Throws ConfigException if the keyring conflicts with
   * those of a majority of the gateways.
   */
  public void checkKeyring() {
    List<String> peers = listConflictingPeers();
    if (2 * peers.size() > membership.get().gateways().size()) {
      throw new ConfigException(
          "%s conflicts with the keyring of the gateways %s, so it is from another cluster or from before a recovery; move it elsewhere, and copy the file of one of them"
              .formatted(keyringFile, peers));
    }
    passphraseMonitor.checkPassphrase();
  }

  private List<String> listConflictingPeers() {
    return membership.get().listGatewayNames().stream().filter(conflictingPeers::contains).toList();
  }

  /** Returns one sentence for each document whose newest value could not be stored. */
  public List<String> listWriteFailures() {
    return documents.stream()
        .flatMap(document -> Stream.ofNullable(document.getWriteFailure()))
        .toList();
  }

  /** Lets this gateway vote on changes although it has heard from only a majority. */
  public void overrideVoteThreshold() {
    catchUp.overrideQuorum();
    shardMapCatchUp.overrideQuorum();
    databasesCatchUp.overrideQuorum();
  }

  /** Returns whether this gateway has caught up since its start, and so votes on changes. */
  public boolean isVoting() {
    return catchUp.isDone();
  }

  /** Change at most one gateway at a time, so that consecutive majorities overlap. */
  public ReplicatedDocument<Membership> getMembership() {
    return membership;
  }

  public ReplicatedDocument<Credentials> getCredentials() {
    return credentials;
  }

  public ReplicatedDocument<ShardMap> getShardMap() {
    return shardMap;
  }

  public ReplicatedDocument<Keyring> getKeyring() {
    return keyring;
  }

  public DatabaseRegistry getDatabaseRegistry() {
    return databaseRegistry;
  }

  /** Opens a copy of a gateway's keyring file; see {@link KeyWrapping#unwrapSecret}. */
  public Keyring unwrapKeyring(byte[] wrapped) throws IOException {
    return Keyring.fromBytes(keyWrapping.unwrapSecret(wrapped, "the saved keyring"));
  }

  /** Wraps {@code value} as this gateway's keyring file is wrapped. */
  public byte[] wrapKeyring(Keyring value) throws IOException {
    checkKeyWrapping();
    return keyWrapping.wrapSecret(value.toBytes());
  }

  /** Throws {@link ProblemException} if the keyring file no longer opens. */
  public void checkKeyWrapping() throws IOException {
    try {
      keyWrapping.readSecret(keyringFile);
    } catch (ConfigException e) {
      throw new ProblemException(
          Problem.CONFLICT,
          "Gateway %s cannot open its keyring: %s.".formatted(gatewayName, e.getMessage()));
    }
  }

  /** Returns what the operator should do about this gateway's keys and passphrase. */
  public List<String> listKeyWarnings() {
    var warnings = new ArrayList<String>();
    Path bundledPassphrase = keyringFile.resolveSibling(GatewayConfig.PASSPHRASE_FILE_NAME);
    if (Files.exists(bundledPassphrase)) {
      warnings.add(
          "its bundle holds the keyring's passphrase; install vadelma-secrets and the new"
              + " gateway.json, restart it, and delete "
              + bundledPassphrase);
    }
    Path passphraseFile = keyWrapping.passphraseFile();
    if (passphraseFile != null && !Files.isReadable(passphraseFile)) {
      warnings.add(
          "it cannot read its passphrase file %s; restore the file, or restart it with a gateway.json that names the new path"
              .formatted(passphraseFile));
    } else if (passphraseFile != null
        && Files.exists(KeyWrapping.getPreviousFile(passphraseFile))) {
      warnings.add(
          "a change of its passphrase is unfinished; repeat 'vadelma keys change-passphrase'");
    } else {
      passphraseMonitor.findWarning().ifPresent(warnings::add);
    }
    listConflictingPeers()
        .forEach(peer -> warnings.add("its keyring conflicts with that of gateway " + peer));
    if (keyring.get().hasPendingGeneration()) {
      warnings.add(
          "key generation %d is pending; run 'vadelma keys activate'"
              .formatted(keyring.get().getNewestGeneration()));
    }
    return warnings;
  }

  /**
   * Returns whether this gateway holds every change that was acknowledged over 5 s ago. Only the
   * quorum of the catch-up allows for a restored bundle.
   */
  public boolean isCurrent() {
    return catchUp.isDone() && pulls.isCurrent(System.nanoTime()) && startCondition.getAsBoolean();
  }

  private Membership getCommittedMembership() {
    return membership.get();
  }

  private GatewayQuorum getQuorum() {
    return new GatewayQuorum(Objects.requireNonNull(caller), membership.get());
  }

  private NewerValues collectNewerValues(KnownVersions known) {
    var values = new HashMap<String, byte[]>();
    for (ReplicatedDocument<?> document : documents) {
      if (document.getVersion() > known.versions().getOrDefault(document.getName(), -1L)) {
        values.put(document.getName(), document.encodeValue());
      }
    }
    return new NewerValues(
        values, recoveredKeyMarker.isSet() ? keyring.get().getCurrentGeneration() : null);
  }

  /**
   * Pulls from each gateway that is due, including this one, which so counts towards the quorum.
   */
  private void pullFromPeers() {
    GatewayQuorum quorum = getQuorum();
    for (GatewayMember member : quorum.membership().gateways()) {
      String peer = member.name();
      long startNanos = System.nanoTime();
      if (!pulls.hasPullSince(peer, startNanos - PULL_INTERVAL_NANOS) && pendingPulls.add(peer)) {
        var versions = new HashMap<String, Long>();
        documents.forEach(document -> versions.put(document.getName(), document.getVersion()));
        if (!pulls.hasPullSince(peer, startNanos - RECENT_PULL_NANOS)) {
          // Requests the keyring at any version, because equal versions can have different keys.
          versions.remove(keyring.getName());
        }
        quorum
            .caller()
            .callGateway(peer, PULL, new KnownVersions(versions))
            .thenAccept(newer -> applyPull(peer, startNanos, newer))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    conflictingPeers.remove(peer);
                  }
                  // A conflicting peer is never recorded in pulls, so this delay limits its rate.
                  long delayNanos = conflictingPeers.contains(peer) ? PULL_INTERVAL_NANOS : 0;
                  CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
                      .execute(() -> pendingPulls.remove(peer));
                });
      }
    }
  }

  private synchronized void applyPull(String peer, long startNanos, NewerValues newer) {
    if (timer.isShutdown()) {
      return;
    }
    byte[] peerKeyring = newer.values().get(keyring.getName());
    Integer requiredGeneration = newer.requiredGeneration();
    if ((peerKeyring != null && keyring.hasConflict(peerKeyring))
        || (requiredGeneration != null && keyring.get().hasRetired(requiredGeneration))) {
      conflictingPeers.add(peer);
      pulls.removePull(peer);
      return;
    }
    conflictingPeers.remove(peer);
    for (ReplicatedDocument<?> document : documents) {
      byte[] value = newer.values().get(document.getName());
      try {
        if (value != null) {
          document.commitValue(value);
        }
      } catch (IOException | RuntimeException e) {
        LOG.error("{} cannot store the new {}: {}", gatewayName, document.getName(), e.toString());
        pulls.removePull(peer);
        return;
      }
    }
    pulls.recordPull(peer, startNanos, membership.get());
  }

  @Override
  public synchronized void close() {
    timer.shutdownNow();
    catchUp.close();
    shardMapCatchUp.close();
    databasesCatchUp.close();
  }
}
