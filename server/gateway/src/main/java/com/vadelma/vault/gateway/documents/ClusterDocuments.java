package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.EventLoopScheduler;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.PeerCaller;
import com.vadelma.vault.gateway.routing.PeerMethod;
import com.vadelma.vault.network.PeriodicTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The documents that all gateways share. Each gateway keeps asking the others for newer versions,
 * which brings up to date one that was down or cut off. Thread-safe.
 */
public final class ClusterDocuments implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterDocuments.class);
  private static final int TICK_MILLIS = 50;
  private static final long PULL_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private record KnownVersions(Map<String, Long> versions) {}

  private record NewerValues(Map<String, byte[]> values) {}

  private static final PeerMethod<KnownVersions, NewerValues> PULL =
      new PeerMethod<>("documents.pull", KnownVersions.class, NewerValues.class);

  private final String gatewayName;
  private final KeyWrapping keyWrapping;
  private final ReplicatedDocument<Membership> membership;
  private final ReplicatedDocument<Credentials> credentials;
  private final ReplicatedDocument<Keyring> keyring;
  private final List<ReplicatedDocument<?>> documents;
  private final PullHistory pulls = new PullHistory(System.nanoTime());
  private final Set<String> pendingPulls = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("documents").daemon().factory());
  private final AcceptorCatchUp catchUp;
  private volatile @Nullable PeerCaller caller;

  /** Reads the documents from the bundle and serves them to other gateways. */
  public ClusterDocuments(GatewayConfig config, CallHandlers handlers) throws IOException {
    gatewayName = config.name();
    keyWrapping = config.keyWrapping();
    var membershipFormat =
        new JsonFormat<>(
            "membership",
            Membership.class,
            Membership::version,
            config.membershipFile(),
            MembershipFile::read,
            (value, file) -> MembershipFile.writeDurably(file, value));
    var credentialsFormat =
        new JsonFormat<>(
            "credentials",
            Credentials.class,
            Credentials::version,
            config.credentialsFile(),
            Credentials::read,
            Credentials::writeDurably);
    var keyringFormat = new KeyringFormat(config.keyringFile(), config.keyWrapping());
    membership = new ReplicatedDocument<>(membershipFormat, handlers, this::getQuorum);
    credentials = new ReplicatedDocument<>(credentialsFormat, handlers, this::getQuorum);
    keyring = new ReplicatedDocument<>(keyringFormat, handlers, this::getQuorum);
    documents = List.of(membership, credentials, keyring);
    catchUp =
        new AcceptorCatchUp(
            documents,
            this::getQuorum,
            peer -> pulls.hasPullSince(peer, System.nanoTime() - 4 * PULL_INTERVAL_NANOS));
    handlers.addHandler(PULL, this::collectNewerValues);
  }

  public void startReplication(PeerCaller peerCaller) {
    caller = peerCaller;
    catchUp.start();
    PeriodicTasks.scheduleRepeating(
        timer, TICK_MILLIS, this::pullFromPeers, EventLoopScheduler::haltProcess);
  }

  /** Writes each committed value again whose file is missing or outdated. */
  public void restoreLostFiles() {
    documents.forEach(ReplicatedDocument::restoreLostFile);
  }

  /** Lets this gateway vote on changes although it has heard from only a majority. */
  public void overrideVoteThreshold() {
    catchUp.overrideQuorum();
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

  public ReplicatedDocument<Keyring> getKeyring() {
    return keyring;
  }

  /** Opens a copy of a gateway's keyring file; see {@link KeyWrapping#unwrapSecret}. */
  public Keyring unwrapKeyring(byte[] wrapped) throws IOException {
    return Keyring.fromBytes(keyWrapping.unwrapSecret(wrapped, "the saved keyring"));
  }

  /** Returns whether this gateway holds every change that was acknowledged over 5 s ago. */
  public boolean isCurrent() {
    return pulls.isCurrent(System.nanoTime());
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
    return new NewerValues(values);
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
        quorum
            .caller()
            .callGateway(peer, PULL, new KnownVersions(versions))
            .thenAccept(newer -> applyPull(peer, startNanos, newer))
            .whenComplete((_, _) -> pendingPulls.remove(peer));
      }
    }
  }

  private synchronized void applyPull(String peer, long startNanos, NewerValues newer) {
    if (timer.isShutdown()) {
      return;
    }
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
  }
}
