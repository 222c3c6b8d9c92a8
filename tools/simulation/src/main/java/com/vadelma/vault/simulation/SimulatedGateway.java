package com.vadelma.vault.simulation;

import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.ShardReplica;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordCache;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.Shard;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.split.SplitCodec;
import com.vadelma.vault.shard.split.SplitRequest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway that runs the production replica of one shard. */
final class SimulatedGateway implements SimulatedReplica {
  static final int SHARD = 0;

  /** No multiple of a leader's tick, so that checks fall at all times between two ticks. */
  private static final long STATE_CHECK_PERIOD_NANOS = 73_000_000;

  private final String name;
  private final SimulatedCluster cluster;
  private Incarnation current;

  private record Incarnation(
      SimulatedProcess process, ShardReplica replica, SimulatedRaftLog.Member member) {}

  /** Holds a fixed number of records, and leaves the shuffle pool its least memory. */
  private record FifoCache(int capacity, SequencedMap<RecordTag, Outcome.Found> records)
      implements RecordCache {
    @Override
    public Reservation createReservation() {
      return new SegmentedLruCache(0).createReservation();
    }

    @Override
    public Outcome.@Nullable Found get(RecordTag tag) {
      return records.get(tag);
    }

    @Override
    public void put(RecordTag tag, Outcome.Found record) {
      records.put(tag, record);
      if (records.size() > capacity) {
        records.pollFirstEntry();
      }
    }

    @Override
    public void remove(RecordTag tag) {
      records.remove(tag);
    }

    @Override
    public void clear() {
      records.clear();
    }
  }

  SimulatedGateway(String name, SimulatedCluster cluster) {
    this.name = name;
    this.cluster = cluster;
    current = createIncarnation(name, cluster);
  }

  private static Incarnation createIncarnation(String name, SimulatedCluster cluster) {
    SimulatedProcess process = cluster.createProcess();
    StorageTransport network = cluster.network.createTransport(name, process);
    StorageTransport transport =
        (node, request, timeoutNanos, callback) -> {
          cluster.logChecker.onRequestSent(name, node, request);
          long sentNanos = cluster.events.getNowNanos();
          network.send(
              node,
              request,
              timeoutNanos,
              response -> {
                cluster.logChecker.onResponseReceived(name, node, response);
                cluster.padChecker.onResponseReceived(name, node, sentNanos, response);
                cluster.traffic.onRequestEnded(node, request, sentNanos, response);
                callback.accept(response);
              });
        };
    var environment =
        new ShardEnvironment(
            SHARD,
            cluster.scenario.settings(),
            process,
            cluster.secureRandom,
            cluster::getKeyring,
            cluster::getMembership,
            cluster.transportDecorator.apply(transport),
            new FifoCache(cluster.scenario.cacheRecordCount(), new LinkedHashMap<>()),
            cluster.metrics,
            cluster.observer.equals(ShardObserver.NONE)
                ? new DelayChecker(cluster)
                : cluster.observer);
    var replica =
        new ShardReplica(
            environment.replaceMechanisms(cluster.mechanisms, environment.cache()),
            cluster.splitEnvironment);
    checkPeriodically(process, replica);
    return new Incarnation(process, replica, cluster.log.addMember(name, process, replica));
  }

  private static void checkPeriodically(SimulatedProcess process, ShardReplica replica) {
    replica.checkMaintainedState();
    process.schedule(STATE_CHECK_PERIOD_NANOS, () -> checkPeriodically(process, replica));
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

  ShardReplica getReplica() {
    return current.replica();
  }

  @Override
  public boolean believesItLeads() {
    return current.member().believesItLeads();
  }

  /** Returns the directory after applying every committed entry. */
  Directory catchUpDirectory() {
    current.member().applyCommittedLogEntries();
    return current.replica().getDirectory();
  }

  CompletableFuture<byte[]> handleSplitRequest(byte[] request) {
    long arrivalEventNumber = cluster.events.getEventNumber();
    SplitRequest.Body body = SplitCodec.decodeRequest(request).body();
    if (body instanceof SplitRequest.PutRecord put) {
      cluster.logChecker.onWriteArrived(name, put.tag(), arrivalEventNumber);
    } else if (body instanceof SplitRequest.FillPlaceholder fill) {
      cluster.logChecker.onWriteArrived(name, fill.put().tag(), arrivalEventNumber);
    } else if (body instanceof SplitRequest.PutCover cover) {
      cluster.logChecker.onWriteArrived(name, cover.put().tag(), arrivalEventNumber);
    } else if (body instanceof SplitRequest.RemoveRecord remove) {
      cluster.logChecker.onWriteArrived(name, remove.tag(), arrivalEventNumber);
    }
    return current.replica().handleSplitRequest(request);
  }

  CompletableFuture<Shard.TagListing> listTags(int partition) {
    return current.replica().listTags(partition);
  }

  @Override
  public void submitOperation(Operation operation, Consumer<Outcome> callback) {
    Incarnation serving = current;
    long arrivalEventNumber = cluster.events.getEventNumber();
    if (operation instanceof Operation.Write) {
      cluster.logChecker.onWriteArrived(name, operation.tag(), arrivalEventNumber);
    }
    serving
        .replica()
        .submit(
            operation,
            outcome -> {
              Invariant.ANSWER_FOLLOWS_BARRIER.check(
                  outcome instanceof Outcome.Refused
                      || outcome instanceof Outcome.Unknown
                      || (serving.member().hasCommittedSince(arrivalEventNumber)
                          && cluster.traffic.hasContactedAllProviders(name, arrivalEventNumber)),
                  () -> name + " answered " + outcome.getClass().getSimpleName());
              Invariant.NO_FALSE_RECOVERY_REQUEST.check(
                  !outcome.equals(new Outcome.Refused(Outcome.RefusalCause.RECOVERY_REQUIRED)),
                  () -> name + " answered " + outcome);
              cluster.recoveryChecker.onOperationAnswered(
                  operation, outcome, cluster.events.getNowNanos());
              if (operation instanceof Operation.Write && outcome instanceof Outcome.Refused) {
                cluster.logChecker.onWriteRefused(name, operation.tag(), arrivalEventNumber);
              }
              callback.accept(outcome);
            });
  }
}
