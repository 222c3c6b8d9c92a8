package com.vadelma.vault.gateway.access;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates the scopes of SMART App Launch 1 and 2 to id prefixes. */
final class SmartScopes {
  /**
   * A {@code patient/} scope, or one with a query, allows only some resources of its type. An id
   * cannot show which, so those scopes grant nothing.
   */
  private static final Pattern SCOPE =
      Pattern.compile(
          "(?:system|user)/(?<type>\\*|[A-Z][A-Za-z]{0,63})\\.(?<access>read|write|\\*|c?r?u?d?s?)");

  private SmartScopes() {}

  /**
   * Returns the id prefixes of each granted access. The empty prefix admits every id.
   *
   * @param basePrefixes the prefixes under which the types are, such as {@code north/}
   */
  static Map<RecordAccess, List<String>> computePrefixes(
      List<String> scopes, List<String> basePrefixes) {
    var prefixes = new EnumMap<RecordAccess, List<String>>(RecordAccess.class);
    for (String text : scopes) {
      Matcher scope = SCOPE.matcher(text);
      if (!scope.matches()) {
        continue;
      }
      String letters = convertToLetters(scope.group("access"));
      String typePrefix = scope.group("type").equals("*") ? "" : scope.group("type") + "/";
      for (RecordAccess access : RecordAccess.values()) {
        if (letters.indexOf(access.scopeLetter) >= 0) {
          List<String> granted = prefixes.computeIfAbsent(access, _ -> new ArrayList<>());
          basePrefixes.forEach(base -> granted.add(base + typePrefix));
        }
      }
    }
    return prefixes;
  }

  private static String convertToLetters(String access) {
    return switch (access) {
      case "read" -> "rs";
      case "write" -> "cud";
      case "*" -> "cruds";
      default -> access;
    };
  }
}
