package com.vadelma.vault.gateway.routing;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Requester;
import com.vadelma.vault.shard.api.WriteDeadline;
import com.vadelma.vault.shard.api.WriteEffect;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The message headers of forwarded operations and outcomes. Record bodies travel beside them.
 *
 * <pre>
 * operation: [requester] | kind (1) | tag (12) | If-Match | If-None-Match | key (writes) | id, media type (stores)
 *            | index keys (stores of the kind INDEXED_STORE)
 *            | start time (writes with a deadline)
 * requester: kind (1) | id (8) | priority (1)
 * start time: clock id (8) | milliseconds (8)
 * versions:  count (1; -1 if absent) | count x version (8)
 * key:       present (1) | high (8) | low (4) | fingerprint (8)
 * id:        length (2) | bytes
 * media type: length (2) | ASCII text; in a metadata outcome, after present (1)
 * outcome:   kind (1) | the fields of the record, in order
 * </pre>
 */
final class OperationCodec {
  static final byte[] NO_BODY = {};

  private enum OperationKind {
    FETCH,
    FETCH_METADATA,
    STORE,
    DELETE,
    REQUESTER,
    INDEXED_STORE
  }

  private enum OutcomeKind {
    FOUND,
    METADATA,
    NOT_MODIFIED,
    NOT_FOUND,
    STORED,
    DELETED,
    PRECONDITION_FAILED,
    IDEMPOTENCY_CONFLICT,
    REFUSED,
    UNKNOWN
  }

  private static final OperationKind[] OPERATION_KINDS = OperationKind.values();
  private static final Requester.Priority[] PRIORITIES = Requester.Priority.values();
  private static final OutcomeKind[] OUTCOME_KINDS = OutcomeKind.values();

  private OperationCodec() {}

  static byte[] getBody(Operation operation) {
    return operation instanceof Operation.Store store ? store.body() : NO_BODY;
  }

  static byte[] getBody(Outcome outcome) {
    return outcome instanceof Outcome.Found found ? found.body() : NO_BODY;
  }

  static void writeOperation(ByteBuf output, Operation operation) {
    Requester requester = operation.requester();
    if (!requester.equals(Requester.DEFAULT)) {
      writeEnum(
          writeEnum(output, OperationKind.REQUESTER).writeLong(requester.id()),
          requester.priority());
    }
    switch (operation) {
      case Operation.Fetch fetch -> {
        writePrefix(
            output,
            fetch.metadataOnly() ? OperationKind.FETCH_METADATA : OperationKind.FETCH,
            fetch);
        // The last two fields are optional.
        if (fetch.maxBodyBytes() != Operation.MAX_BODY_BYTES || fetch.watchesAbsence()) {
          output.writeInt(fetch.maxBodyBytes());
        }

        if (fetch.watchesAbsence()) {
          output.writeBoolean(true);
        }
      }
      case Operation.Store store -> {
        writePrefix(
            output,
            store.indexKeys().isEmpty() ? OperationKind.STORE : OperationKind.INDEXED_STORE,
            store);
        writeKey(output, store.idempotencyKey());
        writeBytes(output, store.id());
        writeText(output, store.mediaType().getText());
        writeIndexKeys(output, store.indexKeys());
      }
      case Operation.Delete delete -> {
        writePrefix(output, OperationKind.DELETE, delete);
        writeKey(output, delete.idempotencyKey());
      }
    }
    if (operation instanceof Operation.Write write
        && write.deadline() instanceof ClusterDeadline deadline) {
      deadline.startTime().writeTo(output);
    }
  }

  static Operation readOperation(ByteBuf input, byte[] body, ClusterClock clock) {
    OperationKind kind = readEnum(input, OPERATION_KINDS);
    if (kind != OperationKind.REQUESTER) {
      return readFields(kind, input, body, clock);
    }
    var requester = new Requester(input.readLong(), readEnum(input, PRIORITIES));
    return readFields(readEnum(input, OPERATION_KINDS), input, body, clock)
        .withRequester(requester);
  }

  private static Operation readFields(
      OperationKind kind, ByteBuf input, byte[] body, ClusterClock clock) {
    var tag = new RecordTag(input.readLong(), input.readInt());
    var precondition = new Precondition(readVersions(input), readVersions(input));
    return switch (kind) {
      case FETCH, FETCH_METADATA ->
          new Operation.Fetch(
              tag,
              precondition,
              kind == OperationKind.FETCH_METADATA,
              input.isReadable() ? input.readInt() : Operation.MAX_BODY_BYTES,
              input.isReadable() && input.readBoolean());
      case STORE, INDEXED_STORE ->
          new Operation.Store(
              tag,
              precondition,
              readKey(input),
              readBytes(input),
              body,
              readMediaType(input),
              kind == OperationKind.STORE ? IndexKeys.NONE : readIndexKeys(input),
              readDeadline(input, clock),
              Requester.DEFAULT);
      case DELETE ->
          new Operation.Delete(tag, precondition, readKey(input), readDeadline(input, clock));
      case REQUESTER -> throw new CorruptedFrameException("the operation has two requesters");
    };
  }

  private static WriteDeadline readDeadline(ByteBuf input, ClusterClock clock) {
    return input.isReadable()
        ? new ClusterDeadline(clock, ClusterTime.readFrom(input))
        : WriteDeadline.NONE;
  }

  static void writeOutcome(ByteBuf output, Outcome outcome) {
    switch (outcome) {
      case Outcome.Found(long version, byte[] id, _, MediaType mediaType, IndexKeys indexKeys) -> {
        writeBytes(writeEnum(output, OutcomeKind.FOUND).writeLong(version), id);
        writeText(output, mediaType.getText());
        writeIndexKeys(output, indexKeys);
      }
      case Outcome.Metadata(long version, int size, var mediaType) -> {
        writeEnum(output, OutcomeKind.METADATA).writeLong(version).writeInt(size);
        output.writeBoolean(mediaType != null);
        if (mediaType != null) {
          writeText(output, mediaType.getText());
        }
      }
      case Outcome.NotModified(long version) ->
          writeEnum(output, OutcomeKind.NOT_MODIFIED).writeLong(version);
      case Outcome.NotFound(long absenceVersion) -> {
        writeEnum(output, OutcomeKind.NOT_FOUND);
        if (absenceVersion != 0) {
          output.writeLong(absenceVersion);
        }
      }
      case Outcome.Stored(long version, boolean created, var effect) ->
          writeEffect(
              writeEnum(output, OutcomeKind.STORED).writeLong(version).writeBoolean(created),
              effect);
      case Outcome.Deleted(var effect) ->
          writeEffect(writeEnum(output, OutcomeKind.DELETED), effect);
      case Outcome.PreconditionFailed() -> writeEnum(output, OutcomeKind.PRECONDITION_FAILED);
      case Outcome.IdempotencyConflict() -> writeEnum(output, OutcomeKind.IDEMPOTENCY_CONFLICT);
      case Outcome.Refused(var cause) -> writeEnum(writeEnum(output, OutcomeKind.REFUSED), cause);
      case Outcome.Unknown() -> writeEnum(output, OutcomeKind.UNKNOWN);
    }
  }

  static Outcome readOutcome(ByteBuf input, byte[] body) {
    return switch (readEnum(input, OUTCOME_KINDS)) {
      case FOUND ->
          new Outcome.Found(
              input.readLong(),
              readBytes(input),
              body,
              readMediaType(input),
              input.isReadable() ? readIndexKeys(input) : IndexKeys.NONE);
      case METADATA ->
          new Outcome.Metadata(
              input.readLong(), input.readInt(), input.readBoolean() ? readMediaType(input) : null);
      case NOT_MODIFIED -> new Outcome.NotModified(input.readLong());
      case NOT_FOUND -> new Outcome.NotFound(input.isReadable() ? input.readLong() : 0);
      case STORED -> new Outcome.Stored(input.readLong(), input.readBoolean(), readEffect(input));
      case DELETED -> new Outcome.Deleted(readEffect(input));
      case PRECONDITION_FAILED -> new Outcome.PreconditionFailed();
      case IDEMPOTENCY_CONFLICT -> new Outcome.IdempotencyConflict();
      case REFUSED -> new Outcome.Refused(readEnum(input, Outcome.RefusalCause.values()));
      case UNKNOWN -> new Outcome.Unknown();
    };
  }

  /** Writes an optional last field. */
  private static void writeEffect(ByteBuf output, @Nullable WriteEffect effect) {
    if (effect != null) {
      output.writeBytes(effect.toBytes());
    }
  }

  private static @Nullable WriteEffect readEffect(ByteBuf input) {
    return input.isReadable()
        ? WriteEffect.readFrom(input.readSlice(WriteEffect.BYTES).nioBuffer())
        : null;
  }

  static void writeBytes(ByteBuf output, byte[] bytes) {
    output.writeShort(bytes.length).writeBytes(bytes);
  }

  static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[input.readUnsignedShort()];
    input.readBytes(bytes);
    return bytes;
  }

  static void writeText(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(StandardCharsets.UTF_8));
  }

  static String readText(ByteBuf input) {
    return new String(readBytes(input), StandardCharsets.UTF_8);
  }

  static ByteBuf writeEnum(ByteBuf output, Enum<?> value) {
    return output.writeByte(value.ordinal());
  }

  static <E extends Enum<E>> E readEnum(ByteBuf input, E[] values) {
    int ordinal = input.readUnsignedByte();
    if (ordinal >= values.length) {
      throw new CorruptedFrameException(
          "unknown " + values.getClass().getComponentType().getSimpleName() + " " + ordinal);
    }
    return values[ordinal];
  }

  /** Writes nothing for a record without keys, which so has the format of release 0.4.0. */
  private static void writeIndexKeys(ByteBuf output, IndexKeys indexKeys) {
    if (!indexKeys.isEmpty()) {
      writeBytes(output, indexKeys.toBytes());
    }
  }

  private static IndexKeys readIndexKeys(ByteBuf input) {
    return IndexKeys.readFrom(input.readSlice(input.readUnsignedShort()).nioBuffer());
  }

  private static MediaType readMediaType(ByteBuf input) {
    return MediaType.fromText(readText(input));
  }

  private static void writePrefix(ByteBuf output, OperationKind kind, Operation operation) {
    writeEnum(output, kind).writeLong(operation.tag().high()).writeInt(operation.tag().low());
    writeVersions(output, operation.precondition().ifMatch());
    writeVersions(output, operation.precondition().ifNoneMatch());
  }

  private static void writeVersions(ByteBuf output, long @Nullable [] versions) {
    if (versions == null) {
      output.writeByte(-1);
      return;
    }
    output.writeByte(versions.length);
    for (long version : versions) {
      output.writeLong(version);
    }
  }

  private static long @Nullable [] readVersions(ByteBuf input) {
    int count = input.readByte();
    if (count < 0) {
      return null;
    }
    long[] versions = new long[count];
    for (int index = 0; index < count; index++) {
      versions[index] = input.readLong();
    }
    return versions;
  }

  private static void writeKey(ByteBuf output, @Nullable IdempotencyKey key) {
    output.writeBoolean(key != null);
    if (key != null) {
      output.writeLong(key.high()).writeInt(key.low()).writeLong(key.fingerprint());
    }
  }

  private static @Nullable IdempotencyKey readKey(ByteBuf input) {
    return input.readBoolean()
        ? new IdempotencyKey(input.readLong(), input.readInt(), input.readLong())
        : null;
  }
}
