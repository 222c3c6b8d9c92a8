package com.vadelma.vault.verification.leakage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a PostgreSQL server's own log of statements and parameters as a request log. */
final class StatementLog {
  /** Parameters are cut at a length that holds the labels of any request, but few shares. */
  static final int SHORT_PARAMETER_BYTES = 24 << 10;

  static final int WHOLE_PARAMETERS = -1;

  private static final Pattern MESSAGE = Pattern.compile("([0-9.]+) ([A-Z]+):  ");
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d+ = '([^']*)'");
  private static final Pattern UUID_TEXT = Pattern.compile("(?<=^|[{,])[0-9a-f-]{36}");
  private static final Pattern SHARE = Pattern.compile("x([0-9a-f]*+)\"");

  // The indexes of the parameters of a put.
  private static final int EXTENT_INDEX = 1;
  private static final int LABELS_INDEX = 2;
  private static final int SHARES_INDEX = 3;
  private static final int OWNER_INDEX = 4;

  private final ProviderRequestLog log =
      new ProviderRequestLog(new ArrayList<>(), new IntOpenHashSet());
  private final StringBuilder statement = new StringBuilder();

  private StatementLog() {}

  /** Returns the lines of postgresql.conf that make a server write this log. */
  static String[] createSettings(int maxParameterBytes) {
    return new String[] {
      "log_statement = all",
      "log_line_prefix = '%n '",
      "log_parameter_max_length = " + maxParameterBytes
    };
  }

  static ProviderRequestLog readLog(Path file) throws IOException {
    var reader = new StatementLog();
    try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
      lines.forEach(reader::addLine);
    }
    reader.log.batches().sort(Comparator.comparingLong(Batch::timeMicros));
    return reader.log;
  }

  /** A statement spans several lines, and a DETAIL line with its parameters follows. */
  private void addLine(String line) {
    Matcher message = MESSAGE.matcher(line);
    if (!message.lookingAt()) {
      statement.append(line);
      return;
    }
    if (message.group(2).equals("DETAIL")) {
      addStatement(
          new BigDecimal(message.group(1)).movePointRight(6).longValue(),
          PARAMETER.matcher(line).results().map(result -> result.group(1)).toList());
    }
    statement.setLength(0);
    if (message.group(2).equals("LOG")) {
      statement.append(line);
    }
  }

  private void addStatement(long timeMicros, List<String> parameters) {
    String sql = statement.toString();
    if (sql.contains("INSERT INTO vadelma_v1_shares")) {
      int[] sizes =
          SHARE
              .matcher(parameters.get(SHARES_INDEX))
              .results()
              .mapToInt(share -> (share.end(1) - share.start(1)) / 2)
              .toArray();
      Arrays.stream(sizes).forEach(log.itemSizes()::add);
      long extent = UUID.fromString(parameters.get(EXTENT_INDEX)).getMostSignificantBits();
      String owner = HexFormat.of().toHexDigits(Long.parseLong(parameters.get(OWNER_INDEX)));
      addBatch(
          timeMicros,
          "put",
          owner,
          extent,
          Arrays.stream(sizes).max().orElse(0),
          parameters.get(LABELS_INDEX));
    } else if (sql.contains("SELECT label, share FROM vadelma_v1_shares")) {
      addBatch(timeMicros, "get", "", 0, 0, parameters.getFirst());
    } else if (sql.contains("DELETE FROM vadelma_v1_shares")) {
      addBatch(timeMicros, "delete", "", 0, 0, parameters.getFirst());
    }
  }

  private void addBatch(
      long timeMicros,
      String operation,
      String owner,
      long extent,
      int itemBytes,
      String labelArray) {
    if (!labelArray.endsWith("}")) {
      throw new IllegalStateException("labels are cut off; raise log_parameter_max_length");
    }
    List<UUID> labels =
        UUID_TEXT
            .matcher(labelArray)
            .results()
            .map(result -> UUID.fromString(result.group()))
            .toList();
    log.batches()
        .add(
            new Batch(
                0,
                timeMicros,
                "",
                operation,
                "",
                owner,
                extent,
                "",
                itemBytes,
                labels.stream().mapToLong(UUID::getMostSignificantBits).toArray(),
                labels.stream().mapToLong(UUID::getLeastSignificantBits).toArray(),
                new long[0]));
  }
}
