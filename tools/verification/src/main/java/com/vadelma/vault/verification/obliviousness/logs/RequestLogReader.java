package com.vadelma.vault.verification.obliviousness.logs;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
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

  /** Omits the last request if a running or killed node has written only a part of it. */
  static List<LoggedRequest> readRequests(Path file, int provider, int node) throws IOException {
    var requests = new ArrayList<LoggedRequest>();
    var lines = new ArrayList<Line>();
    try (InputStream input = Files.newInputStream(file);
        MappingIterator<Line> iterator =
            Json.MAPPER
                .readerFor(Line.class)
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValues(file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input)) {
      while (iterator.hasNextValue()) {
        Line line = iterator.nextValue();
        if (!lines.isEmpty() && lines.getFirst().batch != line.batch) {
          requests.add(createRequest(lines, provider, node));
          lines.clear();
        }
        lines.add(line);
      }
    } catch (JsonProcessingException e) {
      if (!e.getOriginalMessage().startsWith("Unexpected end-of-input")) {
        throw new ConfigException(
            file + " is not a request log: line " + e.getLocation().getLineNr() + " is malformed");
      }
      lines.clear();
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
