package com.vadelma.vault.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A gateway's HTTP response, whatever its status. */
public final class ApiResponse {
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

  /** Returns the status and, for an RFC 9457 body, its cause and next step. */
  public String describeProblem() {
    String contentType = getHeader("content-type");
    // A record may have this media type too, and its body must not reach a message.
    if (status < 400
        || body.length == 0
        || contentType == null
        || !contentType.contains("problem+json")) {
      return "status " + status;
    }
    JsonNode problem = parseJson();
    return "status "
        + status
        + ": "
        + problem.path("detail").asText(problem.path("title").asText());
  }
}
