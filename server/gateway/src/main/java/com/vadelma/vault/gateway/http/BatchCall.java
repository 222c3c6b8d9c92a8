package com.vadelma.vault.gateway.http;

import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request to {@code /v1/batch/get}. Each id is a fetch of its own: it is counted against the rate
 * limit, authorized, routed and audited like a {@link RecordCall}.
 */
class BatchCall extends ApiCall {
  static final String PATH = "/v1/batch/get";

  /** Holds the longest ids even if each of their bytes is written as a six-byte escape. */
  private static final int MAX_REQUEST_BYTES = 2 << 20;

  /** The sum of the record bodies in one reply, before base64. */
  private static final int MAX_RECORD_BYTES = 8 << 20;

  /** Bounds a request's share of the shards' queues, and the records that are read but omitted. */
  private static final int MAX_RUNNING_FETCHES = 64;

  /** A larger record is read only once its size is known to fit in the reply. */
  private static final int FIRST_FETCH_MAX_BYTES = MAX_RECORD_BYTES / MAX_RUNNING_FETCHES;

  /** Reserved for each result besides its id, body and media type. */
  static final int RESULT_OVERHEAD_BYTES = 512;

  private static final Reply REQUEST_TOO_LARGE =
      Reply.ofProblem(
          Problem.BODY_TOO_LARGE,
          "The body of a batch request exceeds "
              + MAX_REQUEST_BYTES
              + " bytes. Send at most "
              + BatchIds.MAX_ID_COUNT
              + " ids.");

  /** Encodes the results of a batch, which arrive in any order. */
  interface ReplyEncoder {
    /** May run on any thread, beside calls for other indexes. */
    void setRecord(int index, Outcome.Found record);

    void setProblem(int index, Problem problem);

    CharSequence getContentType();

    /** Returns the body, once every result is set. */
    ByteBuf getContent();
  }

  private final long startNanos = System.nanoTime();
  private @Nullable Caller admittedCaller;

  BatchCall(LoopContext context, RequestHead head) {
    super(context, head);
  }

  /** Returns the requested ids, or throws {@link ProblemException}. */
  List<byte[]> parseIds(byte[] body) {
    return BatchIds.parseBody(body);
  }

  ReplyEncoder createEncoder(List<byte[]> ids) {
    return new BatchReply(ids);
  }

  @Override
  boolean isReadOnly() {
    return true;
  }

  @Override
  void admitRequest() {
    checkAvailability();
    admittedCaller = authenticateCaller();
    if (!head.method.equals("POST")) {
      throw new ProblemException(Reply.ofWrongMethod("POST"));
    }
    checkRight(admittedCaller, Right.READ);
    refuseUnsupportedOptions();
  }

  @Override
  void checkBodyLength(long length) {
    if (length > MAX_REQUEST_BYTES) {
      throw new ProblemException(REQUEST_TOO_LARGE);
    }
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    parseRequest(body, exchange, this::parseIds, ids -> fetchRecords(ids, body.length, exchange));
  }

  private void fetchRecords(List<byte[]> ids, int requestBytes, Exchange exchange) {
    if (exchange.tryReserveMore(requestBytes + ids.size() * RESULT_OVERHEAD_BYTES)) {
      new Fetches(ids, Objects.requireNonNull(admittedCaller), exchange).startFetchesOrReply();
    } else {
      exchange.sendReply(Reply.ofProblem(Problem.OVERLOADED));
    }
  }

  @Override
  void recordReply(Reply reply) {
    if (reply.problem() != null) {
      appendAuditEvent(Action.FETCH, NO_ID, reply);
    }
    context.getEnvironment().metrics().recordBatch(reply.problem(), System.nanoTime() - startNanos);
  }

  /** The fetches of one request. */
  private final class Fetches {
    private final List<byte[]> ids;
    private final Caller caller;
    private final Exchange exchange;
    private final ReplyEncoder reply;
    private int startedCount;
    private int finishedCount;
    private int recordBytes;

    /** Set once a record has found no memory. It answers the fetches that have not started. */
    private @Nullable Problem omissionCause;

    /** The shards for which a fetch has waited in vain. Their remaining ids do not wait again. */
    private final BitSet leaderlessShards = new BitSet();

    /** Guards {@link #startFetchesOrReply} against a fetch that finishes while it is started. */
    private boolean isStarting;

    Fetches(List<byte[]> ids, Caller caller, Exchange exchange) {
      this.ids = ids;
      this.caller = caller;
      this.exchange = exchange;
      reply = createEncoder(ids);
    }

    void startFetchesOrReply() {
      if (isStarting) {
        return;
      }
      isStarting = true;
      while (startedCount < ids.size() && startedCount - finishedCount < MAX_RUNNING_FETCHES) {
        startFetch(startedCount++);
      }
      isStarting = false;
      if (finishedCount == ids.size()) {
        exchange.sendBuffer(reply.getContentType(), reply.getContent());
      }
    }

    private void startFetch(int index) {

      Problem refusal = findRefusal(index);
      if (refusal != null) {
        failFetch(index, refusal);
      } else {
        int maxBodyBytes = Math.min(FIRST_FETCH_MAX_BYTES, MAX_RECORD_BYTES - recordBytes);
        routeFetch(index, maxBodyBytes, outcome -> handleOutcome(index, outcome));
      }
    }

    private void routeFetch(int index, int maxBodyBytes, Consumer<Outcome> callback) {
      routeOperation(
          new Operation.Fetch(computeTag(index), Precondition.NONE, false, maxBodyBytes), callback);
    }

    private RecordTag computeTag(int index) {
      return context.getLocator().computeTag(ids.get(index));
    }

    private int selectShard(int index) {
      return context.getRouter().selectShard(computeTag(index));
    }

    /** Holds {@code size} bytes of the reply while the record is read. */
    private void fetchLargeRecord(int index, int size) {
      if (recordBytes + size > MAX_RECORD_BYTES) {
        failFetch(index, Problem.REPLY_TOO_LARGE);
        return;
      }
      recordBytes += size;
      routeFetch(
          index,
          Operation.MAX_BODY_BYTES,
          outcome -> {
            recordBytes -= size;
            handleOutcome(index, outcome);
          });
    }

    private @Nullable Problem findRefusal(int index) {
      Problem accessProblem = findAccessProblem();
      if (accessProblem != null) {
        return accessProblem;
      }
      // The admission of the request has counted its first id.
      if (index > 0 && !caller.tryCountRequest()) {
        return Problem.RATE_LIMITED;
      }
      if (!caller.mayUseId(RecordAccess.READ, ids.get(index))) {
        return Problem.FORBIDDEN;
      }
      if (!leaderlessShards.isEmpty() && leaderlessShards.get(selectShard(index))) {
        return Problem.NO_LEADER;
      }
      return omissionCause;
    }

    private void handleOutcome(int index, Outcome outcome) {
      switch (outcome) {
        case Outcome.Found record -> addRecord(index, record);
        case Outcome.Metadata metadata -> fetchLargeRecord(index, metadata.size());
        case Outcome.NotFound _ -> failFetch(index, Problem.RECORD_NOT_FOUND);
        case Outcome.Refused(var cause) -> {
          if (cause == Outcome.RefusalCause.NOT_LEADER) {
            leaderlessShards.set(selectShard(index));
          }
          failFetch(index, Problem.fromRefusal(cause));
        }
        default ->
            throw new IllegalStateException(
                "an unconditional fetch ended as " + outcome.getClass().getSimpleName());
      }
    }

    private void addRecord(int index, Outcome.Found record) {
      if (recordBytes + record.body().length > MAX_RECORD_BYTES) {
        failFetch(index, Problem.REPLY_TOO_LARGE);
      } else if (!exchange.tryReserveMore(BatchReply.computeEncodedBytes(record))) {
        omissionCause = Problem.OVERLOADED;
        failFetch(index, omissionCause);
      } else {
        recordBytes += record.body().length;
        context
            .getBodyParser()
            .parseBody(
                record.body().length,
                () -> {
                  reply.setRecord(index, record);
                  return Reply.ofVersion(200, record.version());
                },
                result -> finishFetch(index, result),
                _ -> failFetch(index, Problem.INTERNAL_ERROR));
      }
    }

    private void failFetch(int index, Problem problem) {
      reply.setProblem(index, problem);
      context.getEnvironment().metrics().countError(problem);
      finishFetch(index, Reply.ofProblem(problem));
    }

    private void finishFetch(int index, Reply result) {
      appendAuditEvent(Action.FETCH, ids.get(index), result);
      finishedCount++;
      startFetchesOrReply();
    }
  }
}
