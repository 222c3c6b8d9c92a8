package com.vadelma.vault.network;

import java.util.List;

/** Reads the system properties that select experimental implementations. */
public final class Variants {
  private Variants() {}

  /** Returns the value of {@code property}, which defaults to the first of {@code choices}. */
  public static String getChoice(String property, String... choices) {
    String value = System.getProperty(property, choices[0]);
    if (!List.of(choices).contains(value)) {
      throw new IllegalArgumentException(
          property + " is '" + value + "'; set it to one of " + List.of(choices));
    }
    return value;
  }
}
