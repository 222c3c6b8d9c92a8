package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.vadelma.vault.shard.api.Operation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A store whose bytes and media type arrive as JSON. Generated clients send that correctly, whereas
 * several of them serialize a binary body, or fail on one that has a JSON media type.
 */
final class EnvelopeCall extends RecordCall {
  static final String ENVELOPE_PATH_PREFIX = "/v1/envelopes/";

  /** Holds the largest record in Base64, even if the encoder escapes each slash of random data. */
  private static final int MAX_ENVELOPE_BYTES = 23 << 20;

  /** The shared mapper limits a string to less than the largest record. */
  private static final ObjectReader READER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(MAX_ENVELOPE_BYTES).build())
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build()
          .readerFor(Envelope.class)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private static final Reply INVALID_ENVELOPE =
      Reply.ofProblem(
          Problem.INVALID_ARGUMENT,
          "The body must be one JSON object with \"body_base64\", in Base64 with padding, and"
              + " optionally \"media_type\". Correct it.");

  private record Envelope(byte[] bodyBase64, @Nullable String mediaType) {}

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
    Envelope envelope;
    try {
      envelope = parseEnvelope(body);
      if (envelope.bodyBase64().length > Operation.MAX_BODY_BYTES) {
        throw new ProblemException(Problem.BODY_TOO_LARGE);
      }
      setMediaType(ContentTypes.parseHeader(envelope.mediaType()));
    } catch (ProblemException e) {
      exchange.sendReply(e.getReply());
      return;
    }
    super.executeRequest(envelope.bodyBase64(), exchange);
  }

  private static Envelope parseEnvelope(byte[] body) {
    try {
      Envelope envelope = READER.readValue(body);
      if (envelope == null || envelope.bodyBase64() == null) {
        throw new ProblemException(INVALID_ENVELOPE);
      }
      return envelope;
    } catch (IOException _) {
      throw new ProblemException(INVALID_ENVELOPE);
    }
  }
}
