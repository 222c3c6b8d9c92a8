package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.shard.api.Operation;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * A store whose bytes and media type arrive as JSON. Generated clients send that correctly, whereas
 * several of them serialize a binary body, or fail on one that has a JSON media type.
 */
final class EnvelopeCall extends RecordCall {
  static final String ENVELOPE_PATH_PREFIX = "/v1/envelopes/";

  /** Holds the largest record in Base64, even if the encoder escapes each slash of random data. */
  static final int MAX_ENVELOPE_BYTES = 23 << 20;

  private static final Reply INVALID_ENVELOPE =
      Reply.ofProblem(
          Problem.INVALID_ARGUMENT,
          "The body must be one JSON object in UTF-8 with \"body_base64\", in Base64 with padding,"
              + " and optionally \"media_type\" and \"index_keys\". Correct it.");

  /** In a JSON string with its quotes and escapes, padding that more Base64 follows. */
  private static final Pattern INNER_PADDING =
      Pattern.compile("(?:=|\\\\u003[dD])(?:=|\\\\u003[dD]|\\\\[nrt]| )*+[^\"]");

  private record Envelope(byte[] body, MediaType mediaType, List<String> indexKeys) {}

  EnvelopeCall(LoopContext context, RequestHead head) {
    super(context, head, head.method.equals("PUT") ? "PUT" : "");
  }

  @Override
  byte[] decodeId() {
    return RecordIds.decodeId(head.target, ENVELOPE_PATH_PREFIX.length());
  }

  @Override
  String getAllowedMethods() {
    return "PUT";
  }

  @Override
  int getMaxBodyBytes() {
    return MAX_ENVELOPE_BYTES;
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    parseRequest(
        body,
        exchange,
        EnvelopeCall::parseEnvelope,
        envelope -> {
          setMediaType(envelope.mediaType());
          try {
            addIndexKeys(envelope.indexKeys());
          } catch (ProblemException e) {
            exchange.sendReply(e.getReply());
            return;
          }
          super.executeRequest(envelope.body(), exchange);
        });
  }

  /** Stops at the first unexpected token; data binding would buffer the values of unknown keys. */
  private static Envelope parseEnvelope(byte[] json) {
    byte[] body = null;
    String mediaType = null;
    var indexKeys = new ArrayList<String>();
    try (JsonParser parser = ClientJson.createFactoryBuilder().build().createParser(json)) {
      checkStructure(parser.nextToken() == JsonToken.START_OBJECT);
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        JsonToken value = parser.nextToken();
        if (key.equals("body_base64") && value == JsonToken.VALUE_STRING) {
          body = readBase64(parser, json);
        } else if (key.equals("media_type") && value == JsonToken.VALUE_STRING) {
          mediaType = parser.getText();
        } else if (key.equals("index_keys") && value == JsonToken.START_ARRAY) {
          while (parser.nextToken() == JsonToken.VALUE_STRING
              && indexKeys.size() <= IndexKeys.MAX_COUNT) {
            indexKeys.add(parser.getText());
          }
          checkStructure(parser.currentToken() == JsonToken.END_ARRAY);
        } else {
          checkStructure(
              (key.equals("media_type") || key.equals("index_keys"))
                  && value == JsonToken.VALUE_NULL);
        }
      }
      checkStructure(parser.nextToken() == null && body != null);
    } catch (IOException _) {
      throw new ProblemException(INVALID_ENVELOPE);
    }
    if (Objects.requireNonNull(body).length > Operation.MAX_BODY_BYTES) {
      throw new ProblemException(Problem.BODY_TOO_LARGE);
    }
    return new Envelope(body, ContentTypes.parseHeader(mediaType), indexKeys);
  }

  /** Decodes the current string without buffering its text, which Jackson checks only in part. */
  private static byte[] readBase64(JsonParser parser, byte[] json) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    byte[] bytes = parser.getBinaryValue();
    int end = (int) parser.currentLocation().getByteOffset();
    // Jackson reports offsets only for UTF-8.
    checkStructure(
        start >= 0
            && !INNER_PADDING.matcher(new AsciiString(json, start, end - start, false)).find());
    return bytes;
  }

  private static void checkStructure(boolean isExpected) {
    if (!isExpected) {
      throw new ProblemException(INVALID_ENVELOPE);
    }
  }
}
