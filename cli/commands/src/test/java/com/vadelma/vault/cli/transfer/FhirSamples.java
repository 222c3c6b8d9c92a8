package com.vadelma.vault.cli.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Formats FHIR JSON. In every argument, an apostrophe stands for a quotation mark. */
final class FhirSamples {
  private FhirSamples() {}

  static String formatJson(String template, Object... arguments) {
    return template.formatted(arguments).replace('\'', '"');
  }

  /** {@code members} is the text of further members, without a leading comma. */
  static String formatResource(String type, String id, String members) {
    return formatJson("{'resourceType':'%s','id':'%s',%s}", type, id, members);
  }

  static String formatPatient(String id, String family) {
    return formatResource("Patient", id, "'name':[{'family':'" + family + "'}]");
  }

  static String formatEntry(String method, String url, String resource) {
    return formatJson(
        "{'resource':%s,'request':{'method':'%s','url':'%s'}}", resource, method, url);
  }

  static String formatDeletion(String url) {
    return formatJson("{'request':{'method':'DELETE','url':'%s'}}", url);
  }

  /** Puts each entry on a line of its own. */
  static String formatBundle(String type, String... entries) {
    return formatJson(
        "{'resourceType':'Bundle','type':'%s','entry':[\n%s\n]}",
        type, String.join(",\n", entries));
  }

  /** Returns a line of a bulk export's list of deletions. */
  static String formatDeletionLine(String url) {
    return formatBundle("transaction", formatDeletion(url)).replace("\n", "");
  }

  static Path writeLines(Path file, String... lines) throws IOException {
    Files.createDirectories(file.resolveSibling(""));
    return Files.writeString(file, String.join("\n", lines) + "\n");
  }
}
