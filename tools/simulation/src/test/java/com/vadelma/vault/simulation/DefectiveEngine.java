package com.vadelma.vault.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.engine.jobs.JobRunner;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PostingListing;
import com.vadelma.vault.shard.api.Shard;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Gives all replicas of one run one {@link Defect}. */
final class DefectiveEngine implements EngineDecorator {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final Defect defect;
  private final Map<Integer, Response.NodeState> statesByNodeId = new HashMap<>();
  private final Map<RecordTag, Outcome> earlierAnswers = new HashMap<>();
  private final Map<Long, List<Posting>> firstPostings = new HashMap<>();
  private boolean isRepeatingPut;
  private boolean hasFetched;

  DefectiveEngine(Defect defect) {
    this.defect = defect;
  }

  @Override
  public StorageTransport decorateTransport(StorageTransport transport, Scheduler scheduler) {
    return (node, request, timeoutNanos, callback) -> {
      Response.NodeState state = statesByNodeId.get(node.id());
      if (state != null && isAnsweredLocally(request)) {
        scheduler.execute(() -> callback.accept(new Response.Done(state)));
        return;
      }
      transport.send(
          node,
          replaceRequest(request),
          timeoutNanos,
          response -> {
            if (response instanceof Response.Reply reply) {
              statesByNodeId.put(node.id(), reply.state());
            }
            callback.accept(response);
          });
      sendExtraRequests(
          request, scheduler, extra -> transport.send(node, extra, TIMEOUT_NANOS, _ -> {}));
    };
  }

  private Request replaceRequest(Request request) {
    boolean isDelete = request instanceof Request.Delete;
    boolean isBackupPut =
        request instanceof Request.Put put && put.stream() == Request.Put.Stream.BACKUP;
    // Without deletions, the earlier backup stays intact.
    if (defect.losesBackup() && hasFetched && (isDelete || isBackupPut)) {
      return new Request.Probe();
    }
    return defect == Defect.OMITS_DELETIONS_OF_EXTENTS && isDelete
        ? new Request.Delete(List.of())
        : request;
  }

  private boolean isAnsweredLocally(Request request) {
    Request.Put.Stream stream = request instanceof Request.Put put ? put.stream() : null;
    return switch (defect) {
      case STORES_WITHOUT_PROBES -> request instanceof Request.Probe;
      case FETCHES_WITHOUT_PROBES -> request instanceof Request.Probe && hasFetched;
      case ACKNOWLEDGES_LOG_BATCHES_EARLY -> stream == Request.Put.Stream.LOG;
      case ACKNOWLEDGES_LOG_PADS_EARLY -> stream == Request.Put.Stream.LOG_PADS;
      case ACKNOWLEDGES_ARRAYS_EARLY -> stream == Request.Put.Stream.PADS;
      default -> false;
    };
  }

  private void sendExtraRequests(Request request, Scheduler scheduler, Consumer<Request> send) {
    if (request instanceof Request.GetSlots get && defect == Defect.READS_WHOLE_ITEMS) {
      long[] labelWords = Arrays.copyOf(get.labelWords(), 2);
      send.accept(
          new Request.GetSlots(labelWords, new short[] {-1}, get.slotBytes(), get.trafficClass()));
    }
    if (request instanceof Request.Put put && put.stream() == Request.Put.Stream.LOG) {
      switch (defect) {
        case DELETES_WRITTEN_EXTENTS -> send.accept(new Request.Delete(List.of(put.extent())));
        case REWRITES_ITEMS ->
            send.accept(put.withShares(put.labels(), new byte[put.shares().length]));
        case WRITES_WITHOUT_END -> repeatPut(put, scheduler, send);
        default -> {}
      }
    }
  }

  private void repeatPut(Request.Put put, Scheduler scheduler, Consumer<Request> send) {
    if (!isRepeatingPut) {
      isRepeatingPut = true;
      sendPeriodically(put, scheduler, send);
    }
  }

  private static void sendPeriodically(Request put, Scheduler scheduler, Consumer<Request> send) {
    send.accept(put);
    scheduler.schedule(SECONDS.toNanos(10), () -> sendPeriodically(put, scheduler, send));
  }

  @Override
  public ReplicatedLog decorateLog(ReplicatedLog log) {
    return new ReplicatedLog() {
      @Override
      public void propose(long term, byte[] entry, Runnable onFailure) {
        log.propose(term, entry, onFailure);
      }

      @Override
      public void confirmLeadership(long term, Runnable onConfirmed) {
        if (defect == Defect.CONFIRMS_TERM_WITHOUT_HEARTBEAT) {
          onConfirmed.run();
        } else {
          log.confirmLeadership(term, onConfirmed);
        }
      }
    };
  }

  @Override
  public JobRunner decorateJobRunner(JobRunner runner) {
    return (job, bytesPerSecond, badSlotHandler, onComplete) -> {
      boolean evicts = job.outputs().getFirst().evictions().getCount() > 0;
      return runner.startJob(
          defect == Defect.PUTS_UNCOMMITTED_NAMES ? renameOutput(job) : job,
          bytesPerSecond,
          badSlotHandler,
          defect == Defect.NEVER_FINISHES_EVICTIONS && evicts ? _ -> {} : onComplete);
    };
  }

  private static JobSpecification renameOutput(JobSpecification job) {
    JobSpecification.Output output = job.outputs().getFirst();
    StoredArray array = output.array();
    ExtentName name = array.name();
    var renamed =
        new StoredArray(
            new ExtentName(name.epoch(), name.counter() + 1000, name.keyGeneration()),
            array.provider(),
            array.layout(),
            array.slotCount(),
            array.valueBytes());
    return new JobSpecification(
        job.provider(),
        job.inputs(),
        List.of(
            new JobSpecification.Output(
                renamed,
                output.padSeed(),
                output.sources(),
                output.evictions(),
                output.blocks(),
                output.corrections())),
        job.padBytes(),
        job.lifetime());
  }

  @Override
  public byte[] decorateLogEntry(byte[] logEntry, boolean isLeader) {
    if (defect != Defect.FOLLOWERS_SKIP_TIME || isLeader) {
      return logEntry;
    }
    LogEntry entry = LogEntryCodec.decodeLogEntry(logEntry);
    return LogEntryCodec.encodeLogEntry(
        new LogEntry(entry.term(), entry.epoch(), entry.sequence(), 0, entry.commands()));
  }

  @Override
  public void submitOperation(
      Shard shard, Scheduler scheduler, Operation operation, Consumer<Outcome> callback) {
    hasFetched |= operation instanceof Operation.Fetch;
    if (hasFetched && isRefused(operation)) {
      // The other type of operation could break its own rule first.
      callback.accept(new Outcome.Refused(Outcome.RefusalCause.OVERLOADED));
      return;
    }
    Operation submitted =
        defect == Defect.IGNORES_IDEMPOTENCY_KEYS && operation instanceof Operation.Store store
            ? new Operation.Store(store.tag(), store.precondition(), null, store.id(), store.body())
                .withIndexKeys(store.indexKeys())
            : operation;
    shard.submit(
        submitted,
        outcome -> {
          callback.accept(alterOutcome(operation, outcome));
          if (defect == Defect.ANSWERS_TWICE) {
            callback.accept(outcome);
          }
        },
        scheduler.nanoTime());
  }

  @Override
  public CompletableFuture<PostingListing> listPostings(Shard shard, PostingRequest request) {
    return shard
        .listPostings(request)
        .thenApply(
            listing ->
                listing.refusal() == null
                    ? new PostingListing(
                        alterPostings(request, listing.postings()), listing.children(), null)
                    : listing);
  }

  private List<Posting> alterPostings(PostingRequest request, List<Posting> postings) {
    boolean isFirstPage = request.after().equals(Posting.START);
    return switch (defect) {
      case OMITS_POSTINGS ->
          postings.stream().filter(posting -> posting.tag().high() % 8 != 0).toList();
      case KEEPS_POSTINGS_OF_FIRST_LISTING ->
          isFirstPage && postings.size() < request.limit()
              ? firstPostings.computeIfAbsent(request.keyHashes().getFirst(), _ -> postings)
              : postings;
      case REPEATS_POSTING_AT_CURSOR ->
          isFirstPage
              ? postings
              : Stream.concat(Stream.of(request.after()), postings.stream()).toList();
      default -> postings;
    };
  }

  private boolean isRefused(Operation operation) {
    return switch (defect) {
      case FETCHES_WITHOUT_PROBES -> operation instanceof Operation.Write;
      case STORES_WITHOUT_PROBES -> operation instanceof Operation.Fetch;
      case LOSES_THE_BACKUP_OF_STORES -> operation instanceof Operation.Delete;
      // A recovery's checker follows only the writes that have a key.
      case LOSES_THE_BACKUP_OF_DELETES ->
          operation instanceof Operation.Store store && store.idempotencyKey() != null;
      default -> false;
    };
  }

  private Outcome alterOutcome(Operation operation, Outcome outcome) {
    if (defect == Defect.ALTERS_BODIES && outcome instanceof Outcome.Found found) {
      return new Outcome.Found(
          found.version(), found.id(), Arrays.copyOf(found.body(), found.body().length + 1));
    }
    // An answer from before a delete would break DELETED_STAYS_DELETED, which is checked first.
    if (operation instanceof Operation.Delete) {
      earlierAnswers.remove(operation.tag());
    }
    if (defect == Defect.REPEATS_EARLIER_ANSWERS && outcome instanceof Outcome.Found) {
      return earlierAnswers.computeIfAbsent(operation.tag(), _ -> outcome);
    }
    return defect == Defect.REFUSES_APPLIED_STORES
            && outcome instanceof Outcome.Stored stored
            && stored.version() % 8 == 0
        ? new Outcome.Refused(Outcome.RefusalCause.OVERLOADED)
        : outcome;
  }
}
