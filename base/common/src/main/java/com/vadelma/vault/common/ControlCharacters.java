package com.vadelma.vault.common;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes text from users and peers safe to print on a terminal. */
public final class ControlCharacters {
  /** C0 and C1 controls, line separators, and the controls of bidirectional text. */
  private static final Pattern CONTROL =
      Pattern.compile("[\\p{Cc}\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}]");

  private ControlCharacters() {}

  /** Replaces each control character with its JSON escape, so one line of JSON keeps its value. */
  public static String escapeText(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    "\\u" + HexFormat.of().toHexDigits(match.group().charAt(0))));
  }
}
