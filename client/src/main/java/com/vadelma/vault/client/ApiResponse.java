package com.vadelma.vault.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A gateway's HTTP response, whatever its status. */
public final class ApiResponse {
  static final String SHARD_HEADER = "vadelma-shard";
  static final String PROBLEM_TYPE_PREFIX = "urn:vadelma:problem:";
  static final String UNFRAMED_MESSAGE =
      "the response has neither Content-Length nor chunks, so it may be truncated; check any proxy";

  private final int status;
  private final Function<String, @Nullable CharSequence> headers;
  private final byte[] body;

  ApiResponse(int status, Function<String, @Nullable CharSequence> headers, byte[] body) {
    this.status = status;
    this.headers = headers;
    this.body = body;
  }

  public int getStatus() {
    return status;
  }

  /** Returns the first value of the header {@code lowerCaseName}, or null. */
  public @Nullable String getHeader(String lowerCaseName) {
    CharSequence value = headers.apply(lowerCaseName);
    return value == null ? null : value.toString();
  }

  public byte[] getBody() {
    return body;
  }

  public String getText() {
    return new String(body, UTF_8);
  }

  /** Parses the body as JSON. */
  public JsonNode parseJson() {
    try {
      return ClientConfig.JSON.readTree(body);
    } catch (IOException e) {
      throw new UncheckedIOException("the body of a " + status + " response is not JSON", e);
    }
  }

  /** Returns the status and, for a gateway's error, its cause and next step. */
  public String describeProblem() {
    JsonNode problem = findGatewayProblem();
    return "status " + status + (problem == null ? "" : ": " + problem.path("detail").asText());
  }

  /**
   * Returns whether a gateway gave this response to {@code request}. The status of a proxy's own
   * response says nothing about a record, or about the effect of a write.
   */
  boolean isFromGateway(ApiRequest request) {
    if (isFromShard()) {
      return true;
    }
    if (status < 400) {
      return !request.isForRecord();
    }
    return request.method().equals("HEAD") ? hasProblemType() : findGatewayProblem() != null;
  }

  boolean hasProblemCode(String code) {
    JsonNode problem = findGatewayProblem();
    return problem != null && problem.path("type").asText().equals(PROBLEM_TYPE_PREFIX + code);
  }

  /** Returns whether a gateway admitted the request as one for a record. */
  boolean isFromShard() {
    return headers.apply(SHARD_HEADER) != null;
  }

  /** A record may have this media type too, and its body must not reach a message. */
  private boolean hasProblemType() {
    String contentType = getHeader("content-type");
    return status >= 400 && contentType != null && contentType.contains("problem+json");
  }

  private @Nullable JsonNode findGatewayProblem() {
    if (!hasProblemType()) {
      return null;
    }
    try {
      JsonNode problem = ClientConfig.JSON.readTree(body);
      return problem.path("type").asText().startsWith(PROBLEM_TYPE_PREFIX) ? problem : null;
    } catch (IOException e) {
      return null;
    }
  }
}
