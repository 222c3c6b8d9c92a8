package com.vadelma.vault.engine.split;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.records.SavedResult;
import com.vadelma.vault.directory.tables.Streams;
import com.vadelma.vault.engine.split.SplitReply.Status;
import com.vadelma.vault.engine.split.SplitRequest.Activate;
import com.vadelma.vault.engine.split.SplitRequest.FillPlaceholder;
import com.vadelma.vault.engine.split.SplitRequest.ListPlaceholders;
import com.vadelma.vault.engine.split.SplitRequest.ListVersions;
import com.vadelma.vault.engine.split.SplitRequest.OpenSession;
import com.vadelma.vault.engine.split.SplitRequest.PutPlaceholder;
import com.vadelma.vault.engine.split.SplitRequest.PutRecord;
import com.vadelma.vault.engine.split.SplitRequest.PutResults;
import com.vadelma.vault.engine.split.SplitRequest.RemoveRecord;
import com.vadelma.vault.shard.api.Outcome;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Serializes the messages between a parent and a child. A body's fields follow its type in
 * declaration order, and an array or a list starts with its length (4).
 *
 * <pre>
 * request: format version (1) | session (8) | generation (8) | type (1) | fields
 * reply:   format version (1) | status (1) | session (8) | record count (8)
 *          | count (4) | [tag (12) | version (8)]...
 * </pre>
 */
public final class SplitCodec {
  /** Differs from the paged engine's versions, which are below 16. */
  private static final byte FORMAT_VERSION = 16;

  private static final byte OPEN_SESSION = 1;
  private static final byte LIST_VERSIONS = 2;
  private static final byte PUT_RECORD = 3;
  private static final byte REMOVE_RECORD = 4;
  private static final byte PUT_RESULTS = 5;
  private static final byte ACTIVATE = 6;
  private static final byte PUT_PLACEHOLDER = 7;
  private static final byte LIST_PLACEHOLDERS = 8;
  private static final byte FILL_PLACEHOLDER = 9;
  private static final byte PUT_COVER = 10;

  private interface FieldWriter {
    void writeFields(DataOutputStream output) throws IOException;
  }

  private interface FieldReader<T> {
    T readFields(DataInputStream input) throws IOException;
  }

  private SplitCodec() {}

  public static byte[] encodeRequest(SplitRequest request) {
    return encodeMessage(
        output -> {
          output.writeLong(request.session());
          output.writeLong(request.generation());
          writeBody(output, request.body());
        });
  }

  /** Throws IllegalArgumentException if {@code bytes} is truncated or has an unknown format. */
  public static SplitRequest decodeRequest(byte[] bytes) {
    return decodeMessage(
        bytes, input -> new SplitRequest(input.readLong(), input.readLong(), readBody(input)));
  }

  public static byte[] encodeReply(SplitReply reply) {
    return encodeMessage(
        output -> {
          output.writeByte(reply.status().ordinal());
          output.writeLong(reply.session());
          output.writeLong(reply.recordCount());
          output.writeInt(reply.versions().size());
          for (Map.Entry<RecordTag, Long> entry : reply.versions().entrySet()) {
            writeTag(output, entry.getKey());
            output.writeLong(entry.getValue());
          }
        });
  }

  /** Throws IllegalArgumentException if {@code bytes} is truncated or has an unknown format. */
  public static SplitReply decodeReply(byte[] bytes) {
    return decodeMessage(
        bytes,
        input ->
            new SplitReply(
                Status.values()[input.readByte()],
                input.readLong(),
                input.readLong(),
                readVersions(input)));
  }

  private static byte[] encodeMessage(FieldWriter writer) {
    var bytes = new ByteArrayOutputStream();
    bytes.write(FORMAT_VERSION);
    try {
      writer.writeFields(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static <T> T decodeMessage(byte[] bytes, FieldReader<T> reader) {
    var input = new DataInputStream(new ByteArrayInputStream(bytes));
    try {
      byte formatVersion = input.readByte();
      if (formatVersion != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "split message format version " + formatVersion + " is unsupported");
      }
      return reader.readFields(input);
    } catch (IOException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException(
          "the split message of " + bytes.length + " bytes is malformed", e);
    }
  }

  private static void writeBody(DataOutputStream output, SplitRequest.Body body)
      throws IOException {
    switch (body) {
      case OpenSession(int expectedBlockCount) -> {
        output.writeByte(OPEN_SESSION);
        output.writeInt(expectedBlockCount);
      }
      case ListVersions(TableSlice slice) -> {
        output.writeByte(LIST_VERSIONS);
        output.writeInt(slice.index());
        output.writeInt(slice.count());
      }
      case PutRecord(RecordTag tag, Outcome.Found record) -> {
        output.writeByte(PUT_RECORD);
        writeRecord(output, tag, record);
      }
      case FillPlaceholder(PutRecord put) -> {
        output.writeByte(FILL_PLACEHOLDER);
        writeRecord(output, put.tag(), put.record());
      }
      case SplitRequest.PutCover(PutRecord put) -> {
        output.writeByte(PUT_COVER);
        writeRecord(output, put.tag(), put.record());
      }
      case PutPlaceholder(
              Command.ImportPlaceholder(
                  RecordTag tag,
                  long version,
                  int size,
                  IndexEntry entry)) -> {
        output.writeByte(PUT_PLACEHOLDER);
        writeTag(output, tag);
        output.writeLong(version);
        output.writeInt(size);
        output.writeInt(entry.scope());
        Streams.writeLongs(output, entry.keyHashes());
      }
      case ListPlaceholders(List<RecordTag> tags) -> {
        output.writeByte(LIST_PLACEHOLDERS);
        output.writeInt(tags.size());
        for (RecordTag tag : tags) {
          writeTag(output, tag);
        }
      }
      case RemoveRecord(RecordTag tag) -> {
        output.writeByte(REMOVE_RECORD);
        writeTag(output, tag);
      }
      case PutResults(List<SavedResult> results) -> {
        output.writeByte(PUT_RESULTS);
        writeResults(output, results);
      }
      case Activate _ -> output.writeByte(ACTIVATE);
    }
  }

  private static SplitRequest.Body readBody(DataInputStream input) throws IOException {
    byte type = input.readByte();
    return switch (type) {
      case OPEN_SESSION -> new OpenSession(input.readInt());
      case LIST_VERSIONS -> new ListVersions(new TableSlice(input.readInt(), input.readInt()));
      case PUT_RECORD -> readRecord(input);
      case FILL_PLACEHOLDER -> new FillPlaceholder(readRecord(input));
      case PUT_COVER -> new SplitRequest.PutCover(readRecord(input));
      case PUT_PLACEHOLDER ->
          new PutPlaceholder(
              new Command.ImportPlaceholder(
                  readTag(input),
                  input.readLong(),
                  input.readInt(),
                  new IndexEntry(input.readInt(), Streams.readLongs(input))));
      case LIST_PLACEHOLDERS -> new ListPlaceholders(readTags(input));
      case REMOVE_RECORD -> new RemoveRecord(readTag(input));
      case PUT_RESULTS -> new PutResults(readResults(input));
      case ACTIVATE -> new Activate();
      default -> throw new IllegalArgumentException("split request type " + type + " is unknown");
    };
  }

  private static void writeRecord(DataOutputStream output, RecordTag tag, Outcome.Found record)
      throws IOException {
    writeTag(output, tag);
    output.writeLong(record.version());
    writeArray(output, record.id());
    writeArray(output, record.body());
    output.writeUTF(record.mediaType().getText());
    writeArray(output, record.indexKeys().toBytes());
  }

  private static PutRecord readRecord(DataInputStream input) throws IOException {
    return new PutRecord(
        readTag(input),
        new Outcome.Found(
            input.readLong(),
            readArray(input),
            readArray(input),
            MediaType.fromText(input.readUTF()),
            IndexKeys.readFrom(ByteBuffer.wrap(readArray(input)))));
  }

  private static void writeResults(DataOutputStream output, List<SavedResult> results)
      throws IOException {
    output.writeInt(results.size());
    for (SavedResult result : results) {
      output.writeLong(result.key().high());
      output.writeInt(result.key().low());
      output.writeLong(result.key().fingerprint());
      output.writeByte(result.status().ordinal());
      output.writeLong(result.version());
    }
  }

  private static List<SavedResult> readResults(DataInputStream input) throws IOException {
    var results = new ArrayList<SavedResult>();
    for (int count = input.readInt(); count > 0; count--) {
      var key = new IdempotencyKey(input.readLong(), input.readInt(), input.readLong());
      results.add(new SavedResult(key, Result.Status.values()[input.readByte()], input.readLong()));
    }
    return results;
  }

  private static List<RecordTag> readTags(DataInputStream input) throws IOException {
    var tags = new ArrayList<RecordTag>();
    for (int count = input.readInt(); count > 0; count--) {
      tags.add(readTag(input));
    }
    return tags;
  }

  private static Map<RecordTag, Long> readVersions(DataInputStream input) throws IOException {
    var versions = new LinkedHashMap<RecordTag, Long>();
    for (int count = input.readInt(); count > 0; count--) {
      versions.put(readTag(input), input.readLong());
    }
    return versions;
  }

  private static void writeTag(DataOutputStream output, RecordTag tag) throws IOException {
    output.writeLong(tag.high());
    output.writeInt(tag.low());
  }

  private static RecordTag readTag(DataInputStream input) throws IOException {
    return new RecordTag(input.readLong(), input.readInt());
  }

  private static void writeArray(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readArray(DataInputStream input) throws IOException {
    int length = input.readInt();
    Objects.checkFromIndexSize(0, length, input.available());
    return input.readNBytes(length);
  }
}
