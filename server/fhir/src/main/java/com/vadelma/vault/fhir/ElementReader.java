package com.vadelma.vault.fhir;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.vadelma.vault.common.UntrustedJsonFactory;
import com.vadelma.vault.fhir.SearchElement.DataType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads given elements of a resource in one pass, without a tree, so the memory does not grow with
 * the number of values. Thread-safe.
 */
final class ElementReader {
  /** Has no table of keys, so it can be shared. */
  private static final JsonFactory FACTORY = new UntrustedJsonFactory(new JsonFactoryBuilder());

  private static final Node TIMING = createTimingNode();

  /** The members of one value that searches compare. A primitive is in {@code value}. */
  static final class Value {
    @Nullable String system;
    @Nullable String code;
    @Nullable String value;
    @Nullable String reference;
    @Nullable String start;
    @Nullable String end;

    /** The outer limits of a Timing. */
    private @Nullable DateRange limits;

    @Nullable DateRange parseRange() {
      if (limits != null) {
        return limits;
      }
      return value == null ? DateRange.parsePeriod(start, end) : DateRange.parseDate(value);
    }

    private void extendLimits(@Nullable DateRange range) {
      if (range != null) {
        limits = limits == null ? range : limits.extendTo(range);
      }
    }
  }

  private static final class Node {
    final Map<String, Node> children = new HashMap<>();
    final List<SearchElement> elements = new ArrayList<>();
    boolean isTiming;

    void addElement(SearchElement element) {
      Node node = this;
      for (String key : element.path().split("\\.", -1)) {
        node = node.children.computeIfAbsent(key, _ -> new Node());
      }
      node.elements.add(element);
      node.isTiming |= element.dataType() == DataType.TIMING;
    }
  }

  private final String resourceType;
  private final Node root = new Node();

  ElementReader(String resourceType, List<SearchElement> elements) {
    this.resourceType = resourceType;
    elements.forEach(root::addElement);
  }

  private static Node createTimingNode() {
    var node = new Node();
    node.addElement(new SearchElement("Timing", "", false, "event", DataType.DATE, List.of()));
    node.addElement(
        new SearchElement("Timing", "", false, "repeat.boundsPeriod", DataType.PERIOD, List.of()));
    return node;
  }

  /**
   * Gives {@code visitor} each value of the elements. Returns false, possibly after some values,
   * unless {@code body} is one JSON object with this reader's {@code resourceType}.
   */
  boolean readValues(byte[] body, BiConsumer<SearchElement, Value> visitor) {
    try (JsonParser parser = FACTORY.createParser(body)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return false;
      }
      boolean hasType = false;
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        parser.nextToken();
        if (key.equals("resourceType")) {
          hasType |= resourceType.equals(parser.getText());
        }
        readValue(parser, root.children.get(key), visitor);
      }
      return hasType && parser.nextToken() == null;
    } catch (IOException _) {
      return false;
    }
  }

  private static void readValue(
      JsonParser parser, @Nullable Node node, BiConsumer<SearchElement, Value> visitor)
      throws IOException {
    if (node == null || parser.hasToken(JsonToken.VALUE_NULL)) {
      parser.skipChildren();
      return;
    }
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        readValue(parser, node, visitor);
      }
      return;
    }
    var value = new Value();
    if (node.isTiming) {
      readValue(parser, TIMING, (_, part) -> value.extendLimits(part.parseRange()));
    } else if (parser.hasToken(JsonToken.START_OBJECT)) {
      readMembers(parser, node, value, visitor);
    } else {
      value.value = parser.getText();
    }
    for (SearchElement element : node.elements) {
      visitor.accept(element, value);
    }
  }

  private static void readMembers(
      JsonParser parser, Node node, Value value, BiConsumer<SearchElement, Value> visitor)
      throws IOException {
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      JsonToken token = parser.nextToken();
      if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
        switch (key) {
          case "system" -> value.system = parser.getText();
          case "code" -> value.code = parser.getText();
          case "value" -> value.value = parser.getText();
          case "reference" -> value.reference = parser.getText();
          case "start" -> value.start = parser.getText();
          case "end" -> value.end = parser.getText();
          default -> {}
        }
      }
      readValue(parser, node.children.get(key), visitor);
    }
  }
}
