package com.vadelma.vault.verification.obliviousness.logs;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the file that a node writes with {@code --request-log}. */
final class RequestLogReader {
  private record Line(
      long timeUs,
      String peer,
      String address,
      long batch,
      String requestId,
      String op,
      String label,
      int bytes,
      @Nullable String extent,
      @Nullable String owner,
      @Nullable String stream,
      @Nullable Integer mask,
      @Nullable Integer slotBytes,
      @Nullable String trafficClass) {}

  private RequestLogReader() {}

  /** The node must have stopped in order, so that the last request is complete. */
  static List<LoggedRequest> readRequests(Path file, int provider, int node) throws IOException {
    var requests = new ArrayList<LoggedRequest>();
    var lines = new ArrayList<Line>();
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      for (String text = reader.readLine(); text != null; text = reader.readLine()) {
        Line line = Json.MAPPER.readValue(text, Line.class);
        if (!lines.isEmpty() && lines.getFirst().batch != line.batch) {
          requests.add(createRequest(lines, provider, node));
          lines.clear();
        }
        lines.add(line);
      }
    }
    if (!lines.isEmpty()) {
      requests.add(createRequest(lines, provider, node));
    }
    return requests;
  }

  private static LoggedRequest createRequest(List<Line> lines, int provider, int node) {
    Line first = lines.getFirst();
    return new LoggedRequest(
        provider,
        node,
        first.timeUs,
        parseType(first),
        lines.stream().map(line -> parseLabel(line.label)).toList(),
        lines.stream().map(Line::mask).filter(Objects::nonNull).mapToInt(mask -> mask).toArray(),
        first.bytes,
        first.extent == null ? null : parseLabel(first.extent),
        first.stream == null
            ? null
            : Request.Put.Stream.valueOf(first.stream.toUpperCase(Locale.ROOT)),
        Stream.of(first.owner, first.requestId)
            .filter(Objects::nonNull)
            .map(HexFormat::fromHexDigitsToLong)
            .toList());
  }

  private static LoggedRequest.Type parseType(Line line) {
    if (line.trafficClass != null) {
      return line.trafficClass.equals("interactive")
          ? LoggedRequest.Type.ROUND_GET
          : LoggedRequest.Type.BULK_GET;
    }
    return switch (line.op) {
      case "put" -> LoggedRequest.Type.PUT;
      case "get" -> LoggedRequest.Type.WHOLE_GET;
      case "delete" -> LoggedRequest.Type.DELETE;
      default -> throw new IllegalArgumentException("a request log has the unknown op " + line.op);
    };
  }

  private static Label parseLabel(String hex) {
    return Label.fromBytes(HexFormat.of().parseHex(hex));
  }
}
