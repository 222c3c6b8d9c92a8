package com.vadelma.vault.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Everything that the clients of one run sent and received. Its file is this record as JSON.
 *
 * @param events the injected faults, for a reader; the checker ignores them
 */
public record History(
    int formatVersion, long seed, List<Event> events, List<Outage> outages, List<Call> calls) {
  public static final int FORMAT_VERSION = 1;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .build();

  /** The start or end of a fault. */
  public record Event(long timeNanos, String description) {}

  /** An interval throughout which no node of some provider could receive a request. */
  public record Outage(long startNanos, long endNanos) {
    public boolean contains(Call call) {
      return startNanos < call.startNanos() && call.endNanos() < endNanos;
    }
  }

  public void writeTo(Path file) throws IOException {
    MAPPER.writeValue(file.toFile(), this);
  }

  public static History readFrom(Path file) throws IOException {
    History history = MAPPER.readValue(file.toFile(), History.class);
    if (history.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "%s has formatVersion %d; expected %d"
              .formatted(file, history.formatVersion(), FORMAT_VERSION));
    }
    return history;
  }
}
