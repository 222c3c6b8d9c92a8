package com.vadelma.vault.simulation;

import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ReplicatedLog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a correct Raft group may do to its state machines, without Raft's messages.
 *
 * <p>There is one true log. A leader's log entries commit in order while it reaches a majority. An
 * election keeps a random prefix of the uncommitted log entries. A deposed leader is told late, and
 * not at all while it is cut off; its proposals vanish. Members apply log entries with a lag, take
 * checkpoints, restart from them, and install those of others.
 *
 * <p>Only the majority that elects a leader learns its term at once. The other members still answer
 * the heartbeats of the deposed leader, and an answer may arrive long after it has become outdated.
 */
public final class SimulatedRaftLog {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int ELECTION_ODDS = 4;
  private static final int CHECKPOINT_ODDS = 30;

  private final EventQueue events;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final List<Member> members = new ArrayList<>();
  private final List<Proposal> logEntries = new ArrayList<>();
  private int committedCount;
  private long term;
  private @Nullable Member leader;
  private @Nullable StoredCheckpoint latestCheckpoint;
  private @Nullable StoredCheckpoint initialCheckpoint;
  private double proposalFailureProbability;
  private double heartbeatLossProbability;
  private Listener listener = new Listener() {};

  /** Sees each log entry when a member proposes it, and once when it commits. */
  public interface Listener {
    default void onLogEntryProposed(String gateway, byte[] bytes) {}

    default void onLogEntryCommitted(long term, byte[] bytes) {}
  }

  private record Proposal(long term, byte[] bytes, Member proposer, long proposedEventNumber) {}

  private record StoredCheckpoint(int appliedCount, byte[] bytes) {}

  SimulatedRaftLog(EventQueue events, RandomGenerator random, SimulatedNetwork network) {
    this.events = events;
    this.random = random;
    this.network = network;
    events.schedule(0, this::runTick);
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public void setHeartbeatLossProbability(double probability) {
    heartbeatLossProbability = probability;
  }

  /** Makes each proposal, with {@code probability}, report a failure, lost or not. */
  void setProposalFailureProbability(double probability) {
    proposalFailureProbability = probability;
  }

  /** Joins a gateway's new process, in place of its previous one if {@code name} is known. */
  public Member addMember(String name, SimulatedProcess process, LogStateMachine stateMachine) {
    var member = new Member(name, process, stateMachine);
    for (Member previous : List.copyOf(members)) {
      if (previous.name.equals(name)) {
        members.remove(previous);
        member.knownTerm = previous.knownTerm;
        boolean isWiped = previous.checkpoint == null || random.nextInt(4) == 0;
        member.installCheckpoint(isWiped ? initialCheckpoint : previous.checkpoint);
      }
    }
    members.add(member);
    return member;
  }

  /** Discards the log. All members must be dead; their successors start from {@code state}. */
  public void restartFrom(byte[] state) {
    logEntries.clear();
    committedCount = 0;
    leader = null;
    initialCheckpoint = new StoredCheckpoint(0, state);
    latestCheckpoint = initialCheckpoint;
    members.forEach(member -> member.checkpoint = null);
  }

  /** Starts a new term, led by any member that reaches a majority. */
  public void electLeader() {
    List<Member> candidates = members.stream().filter(this::reachesMajority).toList();
    if (candidates.isEmpty()) {
      return;
    }
    logEntries
        .subList(random.nextInt(committedCount, logEntries.size() + 1), logEntries.size())
        .clear();
    Member elected = candidates.get(random.nextInt(candidates.size()));
    long electedTerm = ++term;
    // The previous leader votes last, so that it usually does not know that it is deposed.
    members.stream()
        .filter(other -> !other.equals(elected) && areConnected(elected, other))
        .sorted(Comparator.comparing(other -> other.equals(leader)))
        .limit(members.size() / 2)
        .forEach(voter -> voter.knownTerm = electedTerm);
    elected.knownTerm = electedTerm;
    leader = elected;
    elected.process.schedule(network.drawLatency(), () -> elected.startLeading(electedTerm));
  }

  private boolean reachesMajority(Member member) {
    long reachableCount = members.stream().filter(other -> areConnected(member, other)).count();
    return reachableCount * 2 > members.size();
  }

  private boolean areConnected(Member first, Member second) {
    return first.process.isRunning()
        && second.process.isRunning()
        && network.areConnected(first.name, second.name);
  }

  private void runTick() {
    if (leader != null && reachesMajority(leader)) {
      commitLogEntries(term, logEntries.size());
    } else if (random.nextInt(ELECTION_ODDS) == 0 || term == 0) {
      electLeader();
    }
    for (Member member : members) {
      if (leader != null && areConnected(member, leader) && random.nextBoolean()) {
        member.followLeader();
      }
      if (member.process.isRunning() && random.nextInt(CHECKPOINT_ODDS) == 0) {
        member.takeCheckpoint();
      }
    }
    events.schedule(TICK_NANOS, this::runTick);
  }

  private void commitLogEntries(long expectedTerm, int count) {
    Member current = leader;
    if (expectedTerm != term || current == null || !reachesMajority(current)) {
      return;
    }
    for (; committedCount < count; committedCount++) {
      Proposal logEntry = logEntries.get(committedCount);
      logEntry.proposer().lastCommittedEventNumber = logEntry.proposedEventNumber();
      listener.onLogEntryCommitted(logEntry.term(), logEntry.bytes());
    }
    int applicableCount = committedCount;
    current.process.execute(() -> current.applyLogEntries(applicableCount));
  }

  /** One process's membership. */
  public final class Member implements ReplicatedLog {
    private final String name;
    private final SimulatedProcess process;
    private final LogStateMachine stateMachine;
    private @Nullable StoredCheckpoint checkpoint;
    private int appliedCount;
    private long lastCommittedEventNumber;
    private long lastConfirmedEventNumber;

    /** The highest term in which this member has voted or heard from a leader. */
    private long knownTerm;

    /** The term in which this member believes that it leads, or 0. */
    private long leadingTerm;

    private Member(String name, SimulatedProcess process, LogStateMachine stateMachine) {
      this.name = name;
      this.process = process;
      this.stateMachine = stateMachine;
    }

    public boolean believesItLeads() {
      return process.isAlive() && leadingTerm != 0;
    }

    /**
     * Returns whether a log entry that this member proposed since {@code eventNumber} committed.
     */
    public boolean hasCommittedSince(long eventNumber) {
      return lastCommittedEventNumber >= eventNumber;
    }

    /** Returns whether a majority has answered a heartbeat that left since {@code eventNumber}. */
    public boolean hasConfirmedSince(long eventNumber) {
      return lastConfirmedEventNumber >= eventNumber;
    }

    public void applyCommittedLogEntries() {
      applyLogEntries(committedCount);
    }

    @Override
    public void propose(long proposalTerm, byte[] logEntry, Runnable onFailure) {
      Invariant.LOG_ENTRY_FITS_THE_LOG.check(
          logEntry.length <= MAX_ENTRY_BYTES, () -> "logEntry.length is " + logEntry.length);
      listener.onLogEntryProposed(name, logEntry);
      boolean fails = random.nextDouble() < proposalFailureProbability;
      if (fails || proposalTerm != leadingTerm) {
        events.schedule(network.drawLatency(), onFailure);
      }
      if (proposalTerm == term && !(fails && random.nextBoolean())) {
        logEntries.add(new Proposal(term, logEntry, this, events.getEventNumber()));
        int count = logEntries.size();
        events.schedule(2 * network.drawLatency(), () -> commitLogEntries(proposalTerm, count));
      }
    }

    @Override
    public void confirmLeadership(long heartbeatTerm, Runnable onConfirmed) {
      if (heartbeatTerm != leadingTerm || heartbeatTerm < knownTerm) {
        return;
      }
      long sentEventNumber = events.getEventNumber();
      var missingCount = new AtomicInteger(members.size() / 2);
      Runnable countAnswer =
          () -> {
            if (missingCount.decrementAndGet() == 0) {
              lastConfirmedEventNumber = Math.max(lastConfirmedEventNumber, sentEventNumber);
              onConfirmed.run();
            }
          };
      for (Member peer : members) {
        if (!peer.equals(this) && random.nextDouble() >= heartbeatLossProbability) {
          sendMessage(peer, () -> peer.answerHeartbeat(this, heartbeatTerm, countAnswer));
        }
      }
    }

    private void answerHeartbeat(Member sender, long heartbeatTerm, Runnable onAnswered) {
      if (heartbeatTerm >= knownTerm) {
        sendMessage(sender, onAnswered);
      }
    }

    private void sendMessage(Member receiver, Runnable handler) {
      network.sendMessage(name, receiver.name, 0, () -> receiver.process.runTask(handler));
    }

    private void startLeading(long electedTerm) {
      if (electedTerm > leadingTerm) {
        leadingTerm = electedTerm;
        stateMachine.startLeading(this, electedTerm);
      }
    }

    private void followLeader() {
      // The notice that a leader is deposed may come after its successor's log entries.
      if (leadingTerm != 0 && leadingTerm != term && random.nextBoolean()) {
        leadingTerm = 0;
        stateMachine.stopLeading();
      }
      knownTerm = leadingTerm == 0 ? term : knownTerm;
      if (leadingTerm == 0 && !equals(leader) && random.nextInt(CHECKPOINT_ODDS) == 0) {
        installCheckpoint(latestCheckpoint);
      }
      applyCommittedLogEntries();
    }

    private void applyLogEntries(int count) {
      while (appliedCount < count) {
        Proposal logEntry = logEntries.get(appliedCount++);
        stateMachine.applyLogEntry(logEntry.term(), logEntry.bytes());
      }
    }

    /** Writes the checkpoint later, while the state machine goes on. */
    private void takeCheckpoint() {
      LogStateMachine.Checkpoint captured = stateMachine.captureCheckpoint();
      int capturedCount = appliedCount;
      process.schedule(
          random.nextLong(5 * TICK_NANOS),
          () -> {
            var output = new ByteArrayOutputStream();
            try {
              captured.writeTo(output);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            checkpoint = new StoredCheckpoint(capturedCount, output.toByteArray());
            latestCheckpoint = checkpoint;
          });
    }

    private void installCheckpoint(@Nullable StoredCheckpoint stored) {
      if (stored == null) {
        return;
      }
      try {
        stateMachine.readCheckpoint(new ByteArrayInputStream(stored.bytes())).run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      checkpoint = stored;
      appliedCount = stored.appliedCount();
    }
  }
}
