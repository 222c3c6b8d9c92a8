package com.vadelma.vault.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.vadelma.vault.common.ConfigException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands each table of a topology whose name has a range, such as {@code p0-n{0..31}}, into one
 * member for each number. The ranges in the table's other strings advance with it. Nested tables
 * are copied unchanged, because they hold passwords.
 */
final class TableRanges {
  private static final int MAX_RANGE_SIZE = 1000;
  private static final Pattern RANGE_PATTERN = Pattern.compile("\\{(\\d{1,9})\\.\\.(\\d{1,9})}");

  private final Path file;

  /** A gateway or node, and the key of the table that describes it, such as {@code nodes[2]}. */
  record Member<T>(String tableKey, T value) {}

  TableRanges(Path file) {
    this.file = file;
  }

  /** Returns the members of the array of {@code tables} at {@code key}; throws ConfigException. */
  <T> List<Member<T>> expandTables(String key, List<T> tables, Class<T> type) {
    var members = new ArrayList<Member<T>>();
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      String tableKey = key + "[" + tableIndex + "]";
      ObjectNode table = Topology.TOML.valueToTree(tables.get(tableIndex));
      Matcher nameRange = RANGE_PATTERN.matcher(table.get("name").asText());
      if (!nameRange.find()) {
        members.add(new Member<>(tableKey, tables.get(tableIndex)));
        continue;
      }
      int size = getSize(tableKey + ".name", nameRange);
      for (int offset = 0; offset < size; offset++) {
        ObjectNode member = table.objectNode();
        for (var field : table.properties()) {
          member.set(
              field.getKey(),
              expandValue(tableKey + "." + field.getKey(), field.getValue(), size, offset));
        }
        members.add(new Member<>(tableKey, Topology.TOML.convertValue(member, type)));
      }
    }
    return members;
  }

  private JsonNode expandValue(String key, JsonNode value, int size, int offset) {
    if (value instanceof ArrayNode elements) {
      ArrayNode expanded = elements.arrayNode();
      elements.forEach(element -> expanded.add(expandValue(key, element, size, offset)));
      return expanded;
    }
    return value.isTextual()
        ? new TextNode(
            RANGE_PATTERN
                .matcher(value.asText())
                .replaceAll(range -> formatNumber(key, range, size, offset)))
        : value;
  }

  /** Returns the number at {@code offset}, with as many digits as the range's first number. */
  private String formatNumber(String key, MatchResult range, int expectedSize, int offset) {
    int size = getSize(key, range);
    if (size != expectedSize) {
      throw new ConfigException(
          file,
          key,
          "the range %s has %d numbers; give it %d, like the first range in name"
              .formatted(range.group(), size, expectedSize));
    }
    String digits = String.valueOf(Integer.parseInt(range.group(1)) + offset);
    return "0".repeat(Math.max(0, range.group(1).length() - digits.length())) + digits;
  }

  private int getSize(String key, MatchResult range) {
    int size = Integer.parseInt(range.group(2)) - Integer.parseInt(range.group(1)) + 1;
    if (size < 1 || size > MAX_RANGE_SIZE) {
      throw new ConfigException(
          file,
          key,
          "has the range %s; use an ascending range of at most %d numbers"
              .formatted(range.group(), MAX_RANGE_SIZE));
    }
    return size;
  }
}
