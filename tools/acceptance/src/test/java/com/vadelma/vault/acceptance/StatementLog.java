package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.vadelma.vault.protocol.Label;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The statements and parameters that a PostgreSQL server has received, from its own log. */
final class StatementLog {
  /** The lines of postgresql.conf that make a server write this log. */
  static final List<String> SETTINGS =
      List.of("log_statement = all", "log_line_prefix = '%n '", "log_parameter_max_length = -1");

  private static final Pattern MESSAGE = Pattern.compile("[0-9.]+ ([A-Z]+):  ");
  private static final Pattern PARAMETER = Pattern.compile("\\$\\d+ = '([^']*+)'");
  private static final Pattern UUID_TEXT = Pattern.compile("[0-9a-f]{8}-[0-9a-f-]{27}");
  private static final Pattern SHARE = Pattern.compile("x([0-9a-f]*+)\"");

  // The indexes of the parameters of a put, and of a masked get.
  private static final int PUT_EXTENT_INDEX = 1;
  private static final int PUT_LABELS_INDEX = 2;
  private static final int PUT_SHARES_INDEX = 3;
  private static final int PUT_OWNER_INDEX = 4;
  private static final int GET_LABELS_INDEX = 1;

  record Put(Label extent, List<Label> labels, List<Integer> shareLengths, int sharesHash) {}

  final List<Put> puts = new ArrayList<>();

  /** The labels of each masked get. */
  final List<List<Label>> maskedGets = new ArrayList<>();

  /** Each owner value, and each UUID in any parameter. */
  final Set<String> identifiers = new HashSet<>();

  private final StringBuilder statement = new StringBuilder();

  StatementLog(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
      lines.forEach(this::addLine);
    }
  }

  /** A statement spans several lines, and a DETAIL line with its parameters follows. */
  private void addLine(String line) {
    Matcher message = MESSAGE.matcher(line);
    if (!message.lookingAt()) {
      statement.append(line);
      return;
    }
    if (message.group(1).equals("DETAIL")) {
      addStatement(PARAMETER.matcher(line).results().map(result -> result.group(1)).toList());
    }
    statement.setLength(0);
    if (message.group(1).equals("LOG")) {
      statement.append(line);
    }
  }

  private void addStatement(List<String> parameters) {
    parameters.stream()
        .filter(parameter -> parameter.indexOf('-') >= 0)
        .flatMap(StatementLog::findUuids)
        .forEach(identifiers::add);
    String sql = statement.toString();
    if (sql.contains("INSERT INTO vadelma_v1_shares")) {
      String shares = parameters.get(PUT_SHARES_INDEX);
      identifiers.add(parameters.get(PUT_OWNER_INDEX));
      puts.add(
          new Put(
              parseLabels(parameters.get(PUT_EXTENT_INDEX)).getFirst(),
              parseLabels(parameters.get(PUT_LABELS_INDEX)),
              SHARE.matcher(shares).results().map(hex -> (hex.end(1) - hex.start(1)) / 2).toList(),
              shares.hashCode()));
    } else if (sql.contains("AS input (item_label, mask, item_number)")) {
      maskedGets.add(parseLabels(parameters.get(GET_LABELS_INDEX)));
    }
  }

  private static Stream<String> findUuids(String parameter) {
    return UUID_TEXT.matcher(parameter).results().map(MatchResult::group);
  }

  private static List<Label> parseLabels(String parameter) {
    return findUuids(parameter)
        .map(uuid -> Label.fromBytes(HexFormat.of().parseHex(uuid.replace("-", ""))))
        .toList();
  }
}
