package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.verification.leakage.Criteria.Row;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of {@code count} disjoint parts of a suite. {@code number} starts at 1. */
record SuitePart(int number, int count) {
  private static final Pattern FORMAT = Pattern.compile("([1-9]\\d{0,2})/([1-9]\\d{0,2})");

  static SuitePart parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (matcher.matches()) {
      var part =
          new SuitePart(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
      if (part.number <= part.count) {
        return part;
      }
    }
    throw new ConfigException(
        "--part is " + text + "; it must be I/N with 1 <= I <= N <= 999, for example 2/8");
  }

  /** Assigns the runs to the parts round-robin, and returns the rows of this part's runs. */
  List<Row> selectRows(List<Row> rows) {
    List<Experiment> runs = rows.stream().map(Row::experiment).distinct().toList();
    if (count > runs.size()) {
      throw new ConfigException(
          "--part names " + count + " parts, but there are only " + runs.size() + " runs");
    }
    return rows.stream()
        .filter(row -> runs.indexOf(row.experiment()) % count == number - 1)
        .toList();
  }
}
