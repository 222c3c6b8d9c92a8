package com.vadelma.vault.network;

import java.util.List;
import java.util.stream.Collectors;
import org.greenbytes.http.sfv.DisplayStringItem;
import org.greenbytes.http.sfv.ListElement;
import org.greenbytes.http.sfv.SfList;
import org.greenbytes.http.sfv.StringItem;

/**
 * The header {@code Vadelma-Index-Keys}: an RFC 9651 list of strings. A key that is not printable
 * ASCII is a display string.
 */
public final class IndexKeysHeader {
  public static final String NAME = "vadelma-index-keys";

  private IndexKeysHeader() {}

  /** Throws IllegalArgumentException, which does not quote {@code value}, if it is malformed. */
  public static List<String> parseHeader(String value) {
    if (value.isEmpty()) {
      return List.of();
    }
    List<ListElement<?>> elements;
    try {
      elements = SfList.parse(value).get();
    } catch (IllegalArgumentException e) {
      // Omits the cause, whose message has the value.
      throw new IllegalArgumentException("the value is not an RFC 9651 list");
    }
    return elements.stream().map(IndexKeysHeader::parseKey).toList();
  }

  private static String parseKey(ListElement<?> element) {
    if (element instanceof StringItem item && item.params().isEmpty()) {
      return item.get();
    }
    if (element instanceof DisplayStringItem item && item.params().isEmpty()) {
      return item.get();
    }
    throw new IllegalArgumentException("each member must be a string without parameters");
  }

  public static String formatHeader(List<String> keys) {
    return keys.stream().map(IndexKeysHeader::formatKey).collect(Collectors.joining(", "));
  }

  private static String formatKey(String key) {
    return key.chars().allMatch(character -> character >= ' ' && character <= '~')
        ? StringItem.of(key).serialize()
        : DisplayStringItem.valueOf(key).serialize();
  }
}
