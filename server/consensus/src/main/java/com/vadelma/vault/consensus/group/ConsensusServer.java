package com.vadelma.vault.consensus.group;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.GroupStatus;
import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ReplicaHost;
import com.vadelma.vault.consensus.ratis.AppendMerger;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.transport.HeartbeatChannel;
import com.vadelma.vault.consensus.transport.PeerConnection;
import com.vadelma.vault.consensus.transport.PeerConnection.Frame;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import com.vadelma.vault.consensus.transport.SuccessorStream;
import com.vadelma.vault.consensus.transport.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's members of all Raft groups, behind one port. It follows the membership by itself: it
 * joins and leaves groups, and spreads leaders, as {@code Placement} says. Thread-safe.
 */
public final class ConsensusServer implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(50);
  private static final Duration OVERRIDE_TIMEOUT = Duration.ofSeconds(5);
  private static final String OVERRIDE_FILE = "override-vote-floor";
  private static final Comparator<MemberState> LOG_ORDER =
      Comparator.comparingLong(MemberState::lastTerm).thenComparingLong(MemberState::lastIndex);

  private final ConsensusConfig config;
  private final ReplicaHost host;
  private final PeerNetwork network;
  private final PeerMonitor monitor;
  private final Map<Integer, GroupMember> groups = new ConcurrentHashMap<>();

  /** The groups on disk that the shard map lacked at the start, until a newer map names them. */
  private final Set<Integer> unopenedGroups = ConcurrentHashMap.newKeySet();

  /** By shard, the leader's state that proved this gateway's removal. Older logs are outdated. */
  private final Map<Integer, MemberState> statesAtRemoval = new ConcurrentHashMap<>();

  private final List<Runnable> overrideListeners = new CopyOnWriteArrayList<>();
  private final @Nullable GatewayMonitor gatewayMonitor;
  private final Thread thread;
  private final Thread erasureThread;
  private volatile boolean isDraining;
  private volatile boolean isClosed;

  private ConsensusServer(ConsensusConfig config, ReplicaHost host) throws IOException {
    this.config = config;
    this.host = host;
    network = new PeerNetwork(config);
    monitor = new PeerMonitor(network, groups.keySet());
    DurableFiles.createDirectories(config.directory());
    gatewayMonitor =
        host.findProviderDelays()
            .map(providers -> new GatewayMonitor(config, host, providers, monitor, groups))
            .orElse(null);
    // Opens every group on disk before it listens, because peers treat a group that is missing from
    // a report as one with an empty log.
    unopenedGroups.addAll(
        GroupSeeder.listGroupsFrom(config.directory(), config.shardCount().getAsInt()));
    updateGroups();
    try {
      network.startListening(this::handleRequests);
    } catch (IOException e) {
      closeGatewayMonitor();
      groups.values().forEach(GroupMember::startClosing);
      throw e;
    }
    thread = Threads.startDaemon("raft-server", this::runLoop);
    erasureThread = Threads.startDaemon("raft-erase", this::eraseReplacedFiles);
  }

  /** Binds the Raft port and returns; the groups load and elect leaders in the background. */
  public static ConsensusServer start(ConsensusConfig config, ReplicaHost host) throws IOException {
    return new ConsensusServer(config, host);
  }

  /** Runs {@code listener} at each {@link #overrideVoteThreshold}. It must not block. */
  public void addOverrideListener(Runnable listener) {
    overrideListeners.add(listener);
  }

  /**
   * Lets the running server of {@code directory}, in any process, go on once without the peers that
   * it cannot reach. Writes that only those peers still hold are then lost.
   */
  public static void overrideVoteThreshold(Path directory)
      throws IOException, InterruptedException {
    Path request = directory.resolve(OVERRIDE_FILE);
    if (Files.isDirectory(directory)) {
      Files.writeString(request, "");
      long deadlineNanos = System.nanoTime() + OVERRIDE_TIMEOUT.toNanos();
      while (Files.exists(request) && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(TICK_INTERVAL);
      }
      // Withdraws a request that no server took, which would otherwise take effect at a later
      // start.
      if (!Files.deleteIfExists(request)) {
        return;
      }
    }
    throw new IOException("no gateway is running on " + directory + "; start it first");
  }

  /** Returns the status of each hosted group, in shard order. */
  public List<GroupStatus> getStatus() {
    return groups.values().stream()
        .map(GroupMember::getStatus)
        .sorted(Comparator.comparingInt(GroupStatus::shard))
        .toList();
  }

  /**
   * Hands every leadership to another member, and stands for no election from now on.
   *
   * @return whether this gateway led no group within {@code timeout}, which starts once the
   *     successors are warm
   */
  public boolean transferLeaderships(Duration timeout) throws InterruptedException {
    isDraining = true;
    groups.values().forEach(GroupMember::startDraining);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (getStatus().stream()
        .anyMatch(status -> status.role() == Role.LEADER || status.role() == Role.CANDIDATE)) {
      if (groups.values().stream().anyMatch(GroupMember::awaitsSuccessor)) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  /** Stops all groups. The executors of their state machines must still be running. */
  @Override
  public void close() {
    isClosed = true;
    erasureThread.interrupt();
    closeGatewayMonitor();
    try {
      thread.join();
      erasureThread.join();
      groups.values().forEach(GroupMember::startClosing);
      monitor.close();
      network.close();
      for (GroupMember group : groups.values()) {
        group.awaitClosed();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void closeGatewayMonitor() {
    if (gatewayMonitor != null) {
      gatewayMonitor.close();
    }
  }

  private void runLoop() throws InterruptedException {
    try {
      while (!isClosed) {
        monitor.setPeers(Set.copyOf(config.membership().get().listPeerNames(config.gatewayName())));
        network.closeExpiredConnections();
        updateGroups();
        if (Files.deleteIfExists(config.directory().resolve(OVERRIDE_FILE))) {
          groups.values().forEach(GroupMember::overrideVoteThreshold);
          overrideListeners.forEach(Runnable::run);
        }
        Thread.sleep(TICK_INTERVAL);
      }
    } catch (IOException | RuntimeException e) {
      host.onFatalError(e);
    }
  }

  /** Erases the state that a recovery replaced, half an erasure deadline later. */
  private void eraseReplacedFiles() throws InterruptedException {
    try {
      while (!isClosed) {
        GroupSeeder.eraseReplacedFiles(
            config.directory(), Instant.now().minus(config.erasureDeadline().dividedBy(2)));
        Thread.sleep(config.getErasurePeriod());
      }
    } catch (IOException e) {
      if (!isClosed) {
        host.onFatalError(e);
      }
    }
  }

  private MemberState findNewestState(int shard) {
    return monitor.getReports().values().stream()
        .map(report -> report.getState(shard))
        .max(LOG_ORDER)
        .orElse(MemberState.EMPTY);
  }

  /** Returns whether the newest log that a peer reports counts on this gateway's vote. */
  private boolean isReportedMember(int shard) {
    MemberState state = findNewestState(shard);
    return LOG_ORDER.compare(state, statesAtRemoval.getOrDefault(shard, MemberState.EMPTY)) > 0
        && (state.members().contains(config.gatewayName())
            || state.oldMembers().contains(config.gatewayName()));
  }

  private boolean isSelectedSubstitute(int shard) {
    return gatewayMonitor != null
        && monitor.getReports().values().stream()
            .flatMap(report -> report.findSubstitutedMembers(shard).stream())
            .anyMatch(members -> members.contains(config.gatewayName()));
  }

  private void updateGroups() throws IOException {
    groups.forEach(
        (shard, group) -> {
          if (group.isRemoved()) {
            statesAtRemoval.put(shard, group.getRemovalState());
            groups.remove(shard);
          }
        });
    for (int shard = 0; shard < config.shardCount().getAsInt(); shard++) {
      if (!groups.containsKey(shard)
          && (config.getDesiredMembers(shard).contains(config.gatewayName())
              || isReportedMember(shard)
              || isSelectedSubstitute(shard)
              || Files.exists(GroupStorage.locateGroup(config.directory(), shard).root()))) {
        groups.put(
            shard,
            new GroupMember(
                config,
                shard,
                network,
                monitor,
                host,
                gatewayMonitor == null ? null : gatewayMonitor.getComparison()));
        unopenedGroups.remove(shard);
      }
    }
  }

  private byte[] handleRequests(List<Frame> requests, PeerConnection connection)
      throws IOException {
    Frame request = requests.getFirst();
    byte[] payload = request.payload();
    return switch (request.type()) {
      case STATUS -> Json.MAPPER.writeValueAsBytes(createReport());
      case APPEND_ENTRIES ->
          getGroup(request.shard())
              .getRunningMember()
              .appendEntries(AppendMerger.mergeFrames(requests))
              .toByteArray();
      // A member runs only once it has its term from its peers, so a restored disk hides no vote.
      case HEARTBEAT ->
          HeartbeatChannel.answerHeartbeat(
              payload, getGroup(request.shard()).getRunningMember().getTerm());
      case REQUEST_VOTE ->
          getGroup(request.shard())
              .getRunningMember()
              .requestVote(RequestVoteRequestProto.parseFrom(payload))
              .toByteArray();
      case START_ELECTION ->
          getGroup(request.shard())
              .getRunningMember()
              .startElection(StartLeaderElectionRequestProto.parseFrom(payload))
              .toByteArray();
      case OFFER_CHECKPOINT -> {
        // | required index (8) | the leader's name |
        ByteBuffer offer = ByteBuffer.wrap(payload);
        long requiredIndex = offer.getLong();
        getGroup(request.shard())
            .offerCheckpoint(StandardCharsets.UTF_8.decode(offer).toString(), requiredIndex);
        yield new byte[0];
      }
      case FETCH_CHECKPOINT -> {
        getGroup(request.shard()).sendCheckpoint(connection);
        yield new byte[0];
      }
      case WARM_UPDATE -> {
        SuccessorStream.awaitResult(
            getGroup(request.shard()).getWarmState().receiveUpdate(payload));
        yield new byte[0];
      }
      case RESERVE_MOVE -> {
        boolean isGranted =
            gatewayMonitor != null
                && gatewayMonitor.tryReserve(request.shard(), Reservation.values()[payload[0]]);
        yield new byte[] {(byte) (isGranted ? 1 : 0)};
      }
      case EXCHANGE_REVOCATIONS -> connection.answerRevocations(payload);
      case REPLY, ERROR -> throw new ProtocolException(request.type() + " is not a request");
    };
  }

  GroupMember getGroup(int shard) throws IOException {
    GroupMember group = groups.get(shard);
    if (group == null) {
      throw new IOException(config.gatewayName() + " does not host shard " + shard);
    }
    return group;
  }

  private PeerReport createReport() {
    Map<Integer, MemberState> states = new HashMap<>();
    Set<Integer> warmShards = new HashSet<>();
    Map<Integer, MemberHealth> health = new HashMap<>();
    Map<Integer, List<String>> pendingMembers = new HashMap<>();
    Map<Integer, Long> startTerms = new HashMap<>();
    unopenedGroups.forEach(shard -> states.put(shard, MemberState.UNKNOWN));
    groups.forEach(
        (shard, group) -> {
          // Reads the pending members first, so that a change that ends meanwhile is in the state.
          pendingMembers.put(shard, group.getPendingMembers());
          states.put(shard, group.getState());
          startTerms.put(shard, group.getStartTerm());
          health.put(shard, group.getHealth());
          if (group.getWarmState().isWarm()) {
            warmShards.add(shard);
          }
        });
    return new PeerReport(
        config.membership().get().version(),
        isDraining,
        monitor.getStoppedPeers(),
        states,
        warmShards,
        host.isWarmingUp(),
        new ServiceReport(health, pendingMembers, startTerms, host.getUnroutableGateways()),
        gatewayMonitor == null ? null : gatewayMonitor.createReport());
  }
}
