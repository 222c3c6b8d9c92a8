package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.transport.PeerConnection;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** Plugs {@link PeerNetwork} into one Ratis server, for the requests that it sends. Thread-safe. */
public final class RatisTransport implements ServerFactory, RaftServerRpc {
  private static final String PARAMETER_KEY = "transport";

  /** A starting member of a larger group may not hear from a candidate for which it has voted. */
  private static final int MAX_UNCONFIRMED_GROUP_SIZE = 3;

  /** The entry point, which Ratis instantiates by class name. */
  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return Objects.requireNonNull(parameters.get(PARAMETER_KEY, RatisTransport.class));
    }
  }

  private final int shard;
  private final PeerNetwork network;
  private final VoteThreshold threshold;
  private final TermFile termFile;
  private final VoteTally tally = new VoteTally();
  private final VoteTally unconfirmedTally = new VoteTally();
  private final BooleanSupplier mayBeCandidate;
  private final Set<FollowerAppender> appenders = ConcurrentHashMap.newKeySet();
  private volatile long lastVoteRequestNanos = System.nanoTime();
  private volatile RaftServer.@Nullable Division ownDivision;

  public RatisTransport(
      int shard,
      PeerNetwork network,
      VoteThreshold threshold,
      TermFile termFile,
      BooleanSupplier mayBeCandidate) {
    this.mayBeCandidate = mayBeCandidate;
    this.shard = shard;
    this.network = network;
    this.threshold = threshold;
    this.termFile = termFile;
  }

  void setDivision(RaftServer.Division division) {
    ownDivision = division;
  }

  Parameters toParameters() {
    var parameters = new Parameters();
    parameters.put(PARAMETER_KEY, this, RatisTransport.class);
    return parameters;
  }

  /** Returns the appenders of this member's leadership; empty if it does not lead. */
  List<FollowerAppender> getAppenders() {
    return appenders.stream().filter(appender -> !appender.isStopped()).toList();
  }

  LeadershipConfirmer createConfirmer(long term, BooleanSupplier isLeading) {
    return new LeadershipConfirmer(
        Objects.requireNonNull(ownDivision), network, shard, term, isLeading);
  }

  TermIndex getVoteThreshold() {
    return threshold.getEntry();
  }

  TermFile getTermFile() {
    return termFile;
  }

  /** Returns whether Ratis has tried to lead in a term that this member did not win. */
  boolean hasInvalidElection() {
    return tally.hasFailed();
  }

  long getLastVoteRequestNanos() {
    return lastVoteRequestNanos;
  }

  /** Refuses a request, sent or received, of a candidate below the vote threshold. */
  void checkVoteThreshold(RequestVoteRequestProto request) throws IOException {
    TermIndex lastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
    if (!threshold.admitsCandidate(lastEntry)) {
      throw new IOException(
          "the candidate's last entry " + lastEntry + " is below the vote threshold " + threshold);
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    lastVoteRequestNanos = System.nanoTime();
    checkVoteThreshold(request);
    if (!mayBeCandidate.getAsBoolean()) {
      throw new IOException("this gateway is draining, or leaves the election to another");
    }
    String peer = request.getServerRequest().getReplyId().toStringUtf8();
    termFile.raiseDurably(request.getCandidateTerm());
    RequestVoteReplyProto reply = sendVoteRequest(peer, request);
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      reply = confirmVote(peer, request, reply);
    }
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      tally.recordVote(request.getCandidateTerm(), RaftPeerId.valueOf(peer));
    }
    // Clears the voter's last entry, so that Ratis counts the vote of a member that is still
    // catching up; the vote threshold makes that safe. Clears the shutdown flag, because
    // GroupMember decides when a removed member stops.
    return reply.toBuilder().clearLastEntry().clearShouldShutdown().build();
  }

  private RequestVoteReplyProto sendVoteRequest(String peer, RequestVoteRequestProto request)
      throws IOException {
    return RequestVoteReplyProto.parseFrom(
        network.sendRequest(
            peer, PeerConnection.FrameType.REQUEST_VOTE, shard, request.toByteArray()));
  }

  /**
   * Asks {@code peer} again once a majority has voted. A voter that loses its disk after the second
   * answer learns the term from that majority, and so casts no other vote in it.
   */
  private RequestVoteReplyProto confirmVote(
      String peer, RequestVoteRequestProto request, RequestVoteReplyProto vote) throws IOException {
    RaftServer.Division division = Objects.requireNonNull(ownDivision);
    RaftConfiguration configuration = division.getRaftConf();
    if (configuration.getAllPeers().size() <= MAX_UNCONFIRMED_GROUP_SIZE) {
      return vote;
    }
    long term = request.getCandidateTerm();
    unconfirmedTally.recordVote(term, division.getId());
    unconfirmedTally.recordVote(term, RaftPeerId.valueOf(peer));
    unconfirmedTally.awaitMajority(term, configuration, PeerNetwork.REQUEST_TIMEOUT);
    return sendVoteRequest(peer, request);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    String peer = request.getServerRequest().getReplyId().toStringUtf8();
    return StartLeaderElectionReplyProto.parseFrom(
        network.sendRequest(
            peer, PeerConnection.FrameType.START_ELECTION, shard, request.toByteArray()));
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    tally.checkElection(
        division.getInfo().getCurrentTerm(), division.getId(), division.getRaftConf());
    var appender = new FollowerAppender(division, leader, follower, shard, network);
    appenders.removeIf(FollowerAppender::isStopped);
    appenders.add(appender);
    return appender;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("FollowerAppender sends entries on its own connection");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("followers download checkpoints themselves");
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  /** Returns a placeholder: addresses come from the membership, by gateway name. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return InetSocketAddress.createUnresolved("unused", 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean shouldReconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
