package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.vadelma.vault.shard.api.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Parses the body of a batch request, {@code {"ids": [...]}}. No message quotes the body. */
final class BatchIds {
  static final int MAX_ID_COUNT = 1024;

  /** Has no table of property names, which crafted names could make slow or large. */
  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private BatchIds() {}

  /** Returns the ids in UTF-8, or throws {@link ProblemException}. */
  static List<byte[]> parseBody(byte[] body) {
    try (JsonParser parser = JSON.createParser(decodeUtf8(body))) {
      checkStructure(
          parser.nextToken() == JsonToken.START_OBJECT
              && "ids".equals(parser.nextFieldName())
              && parser.nextToken() == JsonToken.START_ARRAY);
      var ids = new ArrayList<byte[]>();
      while (parser.nextToken() == JsonToken.VALUE_STRING) {
        if (ids.size() == MAX_ID_COUNT) {
          throw new ProblemException(
              Problem.INVALID_ARGUMENT,
              "The body has more than " + MAX_ID_COUNT + " ids. Split it into several requests.");
        }
        ids.add(encodeId(parser.getText(), ids.size()));
      }
      checkStructure(
          parser.currentToken() == JsonToken.END_ARRAY
              && parser.nextToken() == JsonToken.END_OBJECT
              && parser.nextToken() == null);
      return ids;
    } catch (IOException _) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The body is not valid JSON in UTF-8. Send {\"ids\": [\"ID\", ...]}.");
    }
  }

  /** Stricter than Jackson's decoder, which also accepts UTF-16 and overlong sequences. */
  static String decodeUtf8(byte[] body) throws CharacterCodingException {
    return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
  }

  private static void checkStructure(boolean isExpected) {
    if (!isExpected) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "The body must be one object whose only key, \"ids\", has an array of strings. Correct"
              + " it.");
    }
  }

  private static byte[] encodeId(String text, int index) {
    byte[] id = text.getBytes(StandardCharsets.UTF_8);
    if (id.length == 0 || id.length > Operation.MAX_ID_BYTES) {
      throw new ProblemException(
          Problem.INVALID_ID,
          "ids[%d] has %d bytes. Use 1 to %d bytes of UTF-8."
              .formatted(index, id.length, Operation.MAX_ID_BYTES));
    }
    // The encoder replaces an unpaired surrogate with '?', which would name another record.
    if (!new String(id, StandardCharsets.UTF_8).equals(text)) {
      throw new ProblemException(
          Problem.INVALID_ID, "ids[" + index + "] has an unpaired surrogate. Use valid Unicode.");
    }
    return id;
  }
}
