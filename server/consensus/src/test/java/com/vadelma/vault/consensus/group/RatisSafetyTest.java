package com.vadelma.vault.consensus.group;

import static com.vadelma.vault.consensus.group.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.vadelma.vault.consensus.group.TestCluster.Node;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.consensus.ratis.RatisMember;
import com.vadelma.vault.consensus.ratis.VoteThreshold;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends requests in the name of g0 and g2, which are stopped, to the follower g1. */
class RatisSafetyTest {
  @TempDir Path root;
  private TestCluster cluster;
  private Node follower;
  private RatisMember member;
  private RaftServer.Division division;
  private TermIndex lastEntry;
  private long term;

  @BeforeEach
  void isolateFollower() throws Exception {
    cluster = new TestCluster(root, 3, 3, 1);
    cluster.startAll();
    waitUntil("g0 leads", () -> cluster.nodes.get(0).isLeading(0));
    assertThat(cluster.findLostValues()).isEmpty();
    cluster.nodes.get(2).stop();
    cluster.nodes.get(0).stop();
    follower = cluster.nodes.get(1);
    member = follower.server.getGroup(0).getRunningMember();
    division =
        member.getStateMachine().getServer().get().getDivision(follower.getStorage().getGroupId());
    lastEntry = member.getState().getLastEntry();
    term = member.getState().term();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void followerNeverBothAcknowledgesAnEntryAndVotesForACandidateWithoutIt() throws Exception {
    var append = new FutureTask<>(() -> appendEntry(term, lastEntry));
    boolean isGranted = false;
    // The read lock holds the append between its term check and its change of the log.
    try (var _ = ((RaftLogBase) member.getLog()).readLock()) {
      Thread appender = Thread.ofPlatform().start(append);
      waitUntil("the append is blocked", RatisSafetyTest::isAnAppendBlocked);
      assertThat(appender.isAlive()).isTrue();
      if (isMonitorFree()) {
        isGranted = requestVote();
      }
    }
    isGranted = isGranted || requestVote();

    assertThat(append.get()).isEqualTo(AppendResult.SUCCESS);
    assertThat(isGranted).isFalse();
  }

  @Test
  void acknowledgedTermSurvivesAFailedWriteOfTheRatisMetadata() throws Exception {
    GroupStorage storage = follower.getStorage();
    Files.createDirectories(storage.getLogDirectory().resolve("raft-meta.tmp/obstacle"));
    AppendEntriesRequestProto heartbeat = createAppend(term + 5, lastEntry).build();
    assertThatIOException().isThrownBy(() -> member.appendEntries(heartbeat));

    assertThat(member.appendEntries(heartbeat).getResult()).isEqualTo(AppendResult.SUCCESS);
    follower.stop();

    assertThat(
            storage.repairDurably(new VoteThreshold(storage.getVoteThresholdFile())).state().term())
        .isEqualTo(term + 5);
  }

  @Test
  void electionThreadOfAnEarlierTermMakesNoLeader() throws Exception {
    Method changeToLeader = division.getClass().getDeclaredMethod("changeToLeader");
    changeToLeader.setAccessible(true);
    assertThat(member.appendEntries(createAppend(term, lastEntry).build()).getResult())
        .isEqualTo(AppendResult.SUCCESS);

    synchronized (division) {
      member.replaceLeader("g0");
      assertThat(division.getInfo().isCandidate()).isTrue();
      // The last step of an election thread that was paused after it had won an earlier term.
      assertThat(catchThrowable(() -> changeToLeader.invoke(division)))
          .hasStackTraceContaining("no majority");
    }

    cluster.nodes.get(0).start();
    cluster.nodes.get(2).start();
    assertThat(cluster.findLostValues()).isEmpty();
  }

  @Test
  void newAndTruncatedSegmentsAreDurableBeforeTheAcknowledgement() throws Exception {
    Path logDirectory = follower.getStorage().getLogDirectory();
    assertThat(appendEntry(term, lastEntry)).isEqualTo(AppendResult.SUCCESS);

    // Each later term replaces that entry: first by a truncation, then by a segment of one name.
    assertThat(recordSyncedFiles(term + 1))
        .contains(logDirectory, logDirectory.resolve("log_0-" + lastEntry.getIndex()));
    assertThat(recordSyncedFiles(term + 2)).contains(logDirectory);
  }

  private List<Path> recordSyncedFiles(long leaderTerm) throws Exception {
    Path dump = root.resolve(leaderTerm + ".jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      waitUntil(
          "the entry is acknowledged",
          () -> catchThrowable(() -> appendEntry(leaderTerm, lastEntry)) == null);
      recording.dump(dump);
    }
    assertThat(member.getState().lastTerm()).isEqualTo(leaderTerm);
    return RecordingFile.readAllEvents(dump).stream()
        .map((RecordedEvent event) -> Path.of(event.getString("path")))
        .toList();
  }

  private static boolean isAnAppendBlocked() {
    return Thread.getAllStackTraces().values().stream()
        .map(List::of)
        .map(Object::toString)
        .anyMatch(stack -> stack.matches(".*writeLock.*SegmentedRaftLog.appendImpl.*"));
  }

  private boolean isMonitorFree() throws InterruptedException {
    return Thread.ofPlatform()
        .start(
            () -> {
              synchronized (division) {
                division.getInfo();
              }
            })
        .join(Duration.ofMillis(500));
  }

  private boolean requestVote() throws IOException {
    return member
        .requestVote(
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader("g2"))
                .setCandidateTerm(term + 1)
                .setCandidateLastEntry(lastEntry.toProto())
                .build())
        .getServerReply()
        .getSuccess();
  }

  private AppendResult appendEntry(long leaderTerm, TermIndex previous) throws IOException {
    LogEntryProto.Builder entry =
        LogEntryProto.newBuilder()
            .setTerm(leaderTerm)
            .setIndex(previous.getIndex() + 1)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder()
                    .setClientId(ClientId.randomId().toByteString()));
    return member
        .appendEntries(createAppend(leaderTerm, previous).addEntries(entry).build())
        .getResult();
  }

  private AppendEntriesRequestProto.Builder createAppend(long leaderTerm, TermIndex previous) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(createHeader("g0"))
        .setLeaderTerm(leaderTerm)
        .setLeaderCommit(-1)
        .setPreviousLog(previous.toProto());
  }

  private RaftRpcRequestProto.Builder createHeader(String sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf(sender).toByteString())
        .setReplyId(RaftPeerId.valueOf(follower.name).toByteString())
        .setRaftGroupId(
            RaftGroupIdProto.newBuilder().setId(follower.getStorage().getGroupId().toByteString()));
  }
}
