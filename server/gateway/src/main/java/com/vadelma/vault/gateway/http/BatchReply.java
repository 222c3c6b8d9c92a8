package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.shard.api.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON body of a batch reply. Each result is encoded when it arrives, in any order, so the
 * records need not be kept and the reply is never copied as a whole.
 */
final class BatchReply implements BatchCall.ReplyEncoder {
  private static final JsonStringEncoder STRINGS = JsonStringEncoder.getInstance();
  private static final byte[] REPLY_START = encodeText("{\"records\":[");
  private static final byte[] REPLY_END = encodeText("]}");
  private static final byte[] RESULT_END = encodeText("\"}");

  /** A result is the text before its last string value, that value, and {@link #RESULT_END}. */
  private static final int PARTS_PER_RESULT = 3;

  private static final int MAX_ESCAPE_BYTES = 6;

  private final List<byte[]> ids;
  private final byte[][] parts;

  BatchReply(List<byte[]> ids) {
    this.ids = ids;
    parts = new byte[PARTS_PER_RESULT * ids.size() + 2][];
    parts[0] = REPLY_START;
    parts[parts.length - 1] = REPLY_END;
  }

  /** Returns the reply to a query. {@code cursor} needs no escapes. */
  static BatchReply ofPage(List<Outcome.Found> records, @Nullable String cursor) {
    var reply = new BatchReply(records.stream().map(Outcome.Found::id).toList());
    for (int index = 0; index < records.size(); index++) {
      reply.setRecord(index, records.get(index));
    }
    reply.parts[reply.parts.length - 1] =
        encodeText("],\"cursor\":" + (cursor == null ? "null" : '"' + cursor + '"') + "}");
    return reply;
  }

  /** Returns an upper bound of the encoded body, media type and index keys of {@code record}. */
  static int computeEncodedBytes(Outcome.Found record) {
    int keyBytes =
        record.indexKeys().isEmpty() ? 0 : MAX_ESCAPE_BYTES * record.indexKeys().toBytes().length;
    return keyBytes
        + 4 * Math.ceilDiv(record.body().length, 3)
        + 2 * record.mediaType().getText().length();
  }

  @Override
  public void setRecord(int index, Outcome.Found record) {
    StringBuilder text = startResult(index, 200);
    appendField(text, "etag", EntityTags.formatTag(record.version()));
    appendField(text, "media_type", ContentTypes.formatHeader(record.mediaType()));
    List<String> clientKeys = record.indexKeys().withoutDerivedKeys().getKeys();
    if (!clientKeys.isEmpty()) {
      text.append("\"index_keys\":")
          .append(new String(Json.toBytes(clientKeys), StandardCharsets.UTF_8))
          .append(',');
    }
    finishResult(index, text, "body_base64", Base64.getEncoder().encode(record.body()));
  }

  @Override
  public void setProblem(int index, Problem problem) {
    StringBuilder text = startResult(index, problem.getStatus());
    appendField(text, "code", problem.getCode());
    finishResult(index, text, "detail", STRINGS.quoteAsUTF8(problem.getDetail()));
  }

  @Override
  public CharSequence getContentType() {
    return HttpHeaderValues.APPLICATION_JSON;
  }

  @Override
  public ByteBuf getContent() {
    return Unpooled.wrappedBuffer(parts);
  }

  private StringBuilder startResult(int index, int status) {
    var text = new StringBuilder(192).append(index == 0 ? "{" : ",{");
    appendField(text, "id", new String(ids.get(index), StandardCharsets.UTF_8));
    return text.append("\"status\":").append(status).append(',');
  }

  private static void appendField(StringBuilder text, String key, CharSequence value) {
    STRINGS.quoteAsString(value, text.append('"').append(key).append("\":\""));
    text.append("\",");
  }

  private void finishResult(int index, StringBuilder text, String lastKey, byte[] escapedValue) {
    int partIndex = 1 + PARTS_PER_RESULT * index;
    parts[partIndex] = encodeText(text.append('"').append(lastKey).append("\":\"").toString());
    parts[partIndex + 1] = escapedValue;
    parts[partIndex + 2] = RESULT_END;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
