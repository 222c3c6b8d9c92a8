package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.consensus.WarmState;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.EngineEnvironment;
import com.vadelma.vault.engine.ShardReplica;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.LocalJobRunner;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.CacheMemory;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PostingListing;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway that runs the production replica of one shard, with two worker threads. */
final class SimulatedGateway implements SimulatedReplica {
  private static final int WORKER_COUNT = 2;
  private static final long MAX_WORKER_DELAY_NANOS = MILLISECONDS.toNanos(3);
  private static final long MAX_ENCRYPTION_DELAY_NANOS = MILLISECONDS.toNanos(30);

  private final String name;
  private final SeedCluster cluster;
  private Incarnation current;

  private record Incarnation(
      SimulatedProcess process, ShardReplica shard, SimulatedRaftLog.Member member) {}

  SimulatedGateway(String name, SeedCluster cluster) {
    this.name = name;
    this.cluster = cluster;
    current = createIncarnation(name, cluster);
  }

  private static Incarnation createIncarnation(String name, SeedCluster cluster) {
    SimulatedProcess process = cluster.createProcess();
    StorageTransport network =
        cluster.damager.decorateTransport(cluster.network.createTransport(name, process));
    StorageTransport shardTransport =
        (node, request, timeoutNanos, callback) -> {
          long sentEventNumber = cluster.events.getEventNumber();
          Consumer<Response.Extents> listingCheck =
              request instanceof Request.ListExtents
                  ? cluster.extents.prepareListingCheck(node)
                  : _ -> {};
          network.send(
              node,
              request,
              timeoutNanos,
              response -> {
                if (response instanceof Response.Reply) {
                  cluster.contacts.onReplyReceived(name, node.provider(), sentEventNumber);
                }
                if (response instanceof Response.Extents listing) {
                  listingCheck.accept(listing);
                }
                callback.accept(response);
              });
        };
    var keyring = new DelayedView<>(cluster::getKeyring, process, cluster.random);
    var membership = new DelayedView<>(cluster::getMembership, process, cluster.random);
    var shard =
        new ShardReplica(
            new EngineEnvironment(
                SeedCluster.SHARD,
                () -> 1,
                cluster.scenario.settings(),
                process,
                cluster.secureRandom,
                keyring,
                membership,
                cluster.decorator.decorateTransport(shardTransport, process),
                createJobRunner(cluster, process, network, keyring, membership),
                new CacheMemory(0),
                new ShardMetrics() {},
                StorageMetrics.NONE,
                new DelayedScheduler(process, cluster.random, MAX_ENCRYPTION_DELAY_NANOS),
                new DelayedScheduler(process, cluster.random, MAX_ENCRYPTION_DELAY_NANOS)),
            cluster.splitEnvironment);
    var stateMachine = new DecoratedStateMachine(shard, cluster.decorator);
    return new Incarnation(process, shard, cluster.log.addMember(name, process, stateMachine));
  }

  private static JobRunner createJobRunner(
      SeedCluster cluster,
      SimulatedProcess process,
      StorageTransport network,
      Supplier<Keyring> keyring,
      Supplier<Membership> membership) {
    var workers = new ArrayList<StorageEnvironment>();
    while (workers.size() < WORKER_COUNT) {
      workers.add(
          new StorageEnvironment(
              SeedCluster.SHARD,
              () -> 1,
              new DelayedScheduler(process, cluster.random, MAX_WORKER_DELAY_NANOS),
              cluster.random.split(),
              keyring,
              membership,
              new PutCopier(cluster.decorator.decorateTransport(network, process)),
              StorageMetrics.NONE));
    }
    return cluster.decorator.decorateJobRunner(new LocalJobRunner(workers));
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public SimulatedProcess getProcess() {
    return current.process();
  }

  @Override
  public void crash() {
    current.process().kill();
  }

  @Override
  public void start() {
    if (!current.process().isAlive()) {
      current = createIncarnation(name, cluster);
    }
  }

  @Override
  public boolean believesItLeads() {
    return current.member().believesItLeads();
  }

  ShardReplica getShard() {
    return current.shard();
  }

  WarmState getWarmState() {
    return current.shard().getWarmState();
  }

  /** Returns the directory after applying every committed entry. */
  ShardDirectory catchUpDirectory() {
    current.member().applyCommittedLogEntries();
    return current.shard().getDirectory();
  }

  @Override
  public void submitOperation(Operation operation, Consumer<Outcome> callback) {
    Incarnation serving = current;
    long arrivalEventNumber = cluster.events.getEventNumber();
    if (operation instanceof Operation.Write) {
      cluster.contacts.onWriteArrived(name, operation.tag(), arrivalEventNumber);
    }
    cluster.decorator.submitOperation(
        serving.shard(),
        serving.process(),
        operation,
        outcome -> {
          checkAnswer(serving.member(), arrivalEventNumber, outcome);
          if (operation instanceof Operation.Write && outcome instanceof Outcome.Refused) {
            cluster.contacts.onWriteRefused(name, operation.tag(), arrivalEventNumber);
          }
          cluster.commands.recovery.onOperationAnswered(
              operation, outcome, cluster.events.getNowNanos());
          callback.accept(outcome);
        });
  }

  @Override
  public void listPostings(PostingRequest request, Consumer<PostingListing> callback) {
    Incarnation serving = current;
    long arrivalEventNumber = cluster.events.getEventNumber();
    // Continues in an event, since a dependent stage of the future would swallow a violation.
    var _ =
        cluster
            .decorator
            .listPostings(serving.shard(), request)
            .thenAccept(
                listing ->
                    serving
                        .process()
                        .execute(
                            () -> {
                              checkAnswer(
                                  serving.member(),
                                  arrivalEventNumber,
                                  listing.refusal() == null
                                      ? new Outcome.NotFound()
                                      : new Outcome.Refused(listing.refusal()));
                              callback.accept(listing);
                            }));
  }

  private void checkAnswer(
      SimulatedRaftLog.Member member, long arrivalEventNumber, Outcome outcome) {
    if (outcome instanceof Outcome.Refused(Outcome.RefusalCause cause)) {
      Invariant.NO_FALSE_RECOVERY_REQUEST.check(
          cause != Outcome.RefusalCause.RECOVERY_REQUIRED, () -> name + " answered " + outcome);
    } else if (!(outcome instanceof Outcome.Unknown)) {
      String answer = outcome.getClass().getSimpleName();
      Invariant.ANSWER_FOLLOWS_BARRIER.check(
          member.hasCommittedSince(arrivalEventNumber)
              || member.hasConfirmedSince(arrivalEventNumber),
          () -> name + " answered " + answer + " without a confirmation of its term");
      Invariant.ANSWER_FOLLOWS_BARRIER.check(
          cluster.contacts.hasContactedAllProviders(name, arrivalEventNumber),
          () -> name + " answered " + answer + " without a reply of each provider");
    }
  }

  /** Copies a put to the heap once, however many nodes receive it. */
  private static final class PutCopier implements StorageTransport {
    private final StorageTransport transport;
    private @Nullable BufferPut lastPut;
    private Request.@Nullable Put lastCopy;

    PutCopier(StorageTransport transport) {
      this.transport = transport;
    }

    @Override
    public void send(
        StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
      transport.send(node, request, timeoutNanos, callback);
    }

    // A put is immutable, and equals would compare the bytes of a released buffer.
    @SuppressWarnings("ReferenceEquality")
    @Override
    public void sendPut(
        StorageMember node, BufferPut put, long timeoutNanos, Consumer<Response> callback) {
      if (put != lastPut || lastCopy == null) {
        lastPut = put;
        lastCopy = put.copyToHeap();
      }
      send(node, lastCopy, timeoutNanos, callback);
    }
  }

  private static final class DecoratedStateMachine implements LogStateMachine {
    private final ShardReplica shard;
    private final EngineDecorator decorator;
    private boolean isLeader;

    DecoratedStateMachine(ShardReplica shard, EngineDecorator decorator) {
      this.shard = shard;
      this.decorator = decorator;
    }

    @Override
    public Executor getExecutor() {
      return shard.getExecutor();
    }

    @Override
    public void applyLogEntry(long term, byte[] logEntry) {
      shard.applyLogEntry(term, decorator.decorateLogEntry(logEntry, isLeader));
    }

    @Override
    public void startLeading(ReplicatedLog log, long term) {
      isLeader = true;
      shard.startLeading(decorator.decorateLog(log), term);
    }

    @Override
    public void stopLeading() {
      isLeader = false;
      shard.stopLeading();
    }

    @Override
    public Checkpoint captureCheckpoint() {
      return shard.captureCheckpoint();
    }

    @Override
    public Runnable readCheckpoint(InputStream input) throws IOException {
      return shard.readCheckpoint(input);
    }
  }
}
