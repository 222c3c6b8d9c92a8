package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.PageQuery;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A request to {@code /v1/query}. No message quotes its body. */
final class QueryCall extends SearchCall {
  static final String PATH = "/v1/query";

  private static final int DEFAULT_LIMIT = 100;
  private static final int MAX_REQUEST_BYTES = 4096;

  private static final Reply INVALID_BODY =
      Reply.ofProblem(
          Problem.INVALID_ARGUMENT,
          "The body must be one JSON object in UTF-8 with the string \"index_key\", and optionally"
              + " a positive integer \"limit\" and a \"cursor\". Correct it.");

  private record Query(String indexKey, int limit, @Nullable String cursor) {}

  QueryCall(LoopContext context, RequestHead head) {
    super(context, head);
  }

  @Override
  void admitRequest() {
    super.admitRequest();
    if (!head.method.equals("POST")) {
      throw new ProblemException(Reply.ofWrongMethod("POST"));
    }
    refuseUnsupportedOptions();
  }

  @Override
  void checkBodyLength(long length) {
    if (length > MAX_REQUEST_BYTES) {
      throw new ProblemException(
          Problem.BODY_TOO_LARGE,
          "The body of a query exceeds " + MAX_REQUEST_BYTES + " bytes. Shorten it.");
    }
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    parseRequest(
        body,
        exchange,
        QueryCall::parseQuery,
        query ->
            runQuery(
                List.of(query.indexKey()),
                query.limit(),
                query.cursor(),
                (_, callback) -> callback.accept(true),
                exchange,
                (records, cursor) -> sendPage(records, cursor, exchange)));
  }

  private void sendPage(List<Outcome.Found> records, @Nullable String cursor, Exchange exchange) {
    context
        .getBodyParser()
        .parseBody(
            records.stream().mapToInt(BatchReply::computeEncodedBytes).sum(),
            () -> BatchReply.ofPage(records, cursor),
            reply -> exchange.sendBuffer(reply.getContentType(), reply.getContent()),
            exchange::sendReply);
  }

  private static Query parseQuery(byte[] body) {
    String indexKey = null;
    String cursor = null;
    int limit = DEFAULT_LIMIT;
    try (JsonParser parser =
        ClientJson.createFactoryBuilder().build().createParser(BatchIds.decodeUtf8(body))) {
      checkStructure(parser.nextToken() == JsonToken.START_OBJECT);
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        JsonToken value = parser.nextToken();
        if (key.equals("index_key") && value == JsonToken.VALUE_STRING) {
          indexKey = parser.getText();
        } else if (key.equals("cursor") && value == JsonToken.VALUE_STRING) {
          cursor = parser.getText();
        } else if (key.equals("limit") && value == JsonToken.VALUE_NUMBER_INT) {
          limit = Math.min(parser.getIntValue(), PageQuery.MAX_LIMIT);
        } else {
          checkStructure(
              (key.equals("cursor") || key.equals("limit")) && value == JsonToken.VALUE_NULL);
        }
      }
      checkStructure(parser.nextToken() == null && indexKey != null && limit > 0);
    } catch (IOException _) {
      throw new ProblemException(INVALID_BODY);
    }
    return new Query(checkKey(Objects.requireNonNull(indexKey)), limit, cursor);
  }

  private static String checkKey(String indexKey) {
    try {
      IndexKeys.checkKey(indexKey);
      IndexKeys.checkNotDerived(indexKey);
      return indexKey;
    } catch (IllegalArgumentException e) {
      throw new ProblemException(
          Problem.INVALID_ARGUMENT,
          "\"index_key\" is invalid: " + e.getMessage() + ". Correct it.");
    }
  }

  private static void checkStructure(boolean isExpected) {
    if (!isExpected) {
      throw new ProblemException(INVALID_BODY);
    }
  }
}
