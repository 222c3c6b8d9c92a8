package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * The files of a FHIR bulk export, as its manifest or the log of its client lists them (Bulk Data
 * Access 2.0, "Response - Complete Status"; the log format of SMART's clients).
 */
final class BulkManifest {
  static final long UNKNOWN_COUNT = -1;
  private static final List<String> SECTIONS = List.of("output", "deleted", "error");
  private static final int MAX_MANIFEST_BYTES = 64 << 20;
  private static final Pattern MANIFEST_KEY =
      Pattern.compile("\"(transactionTime|requiresAccessToken|output|deleted|error)\"\\s*:");

  /**
   * One listed file.
   *
   * @param section {@code output}, {@code deleted} or {@code error}
   * @param type the resource type of its lines; empty if they have several
   * @param lineCount {@link #UNKNOWN_COUNT} if the server gave none
   */
  record Item(String section, String type, String url, long lineCount, boolean isUnfinished) {
    /** Returns the last segment of the URL, under which most clients save the file. */
    String getFileName() {
      String path = StringUtils.substringBefore(url, '?');
      return path.substring(path.lastIndexOf('/') + 1);
    }
  }

  final InputFile file;
  private final Map<String, Item> itemsByUrl = new LinkedHashMap<>();
  private String transactionTime = "";
  private boolean hasNextPage;

  private BulkManifest(InputFile file) {
    this.file = file;
  }

  /** Returns nothing for any other file, and for a damaged one, which the import then reports. */
  static Optional<BulkManifest> readManifest(InputFile file) {
    try (InputStream input =
        new BufferedInputStream(
            BOMInputStream.builder().setInputStream(ImportInput.openUnverified(file)).get())) {
      input.mark(InputFormat.HEAD_BYTES);
      String head = new String(input.readNBytes(InputFormat.HEAD_BYTES), ISO_8859_1);
      if (!mayBeMetadata(head)) {
        return Optional.empty();
      }
      input.reset();
      var manifest = new BulkManifest(file);
      for (JsonSlice value : JsonSlice.ofBytes(input.readNBytes(MAX_MANIFEST_BYTES)).readValues()) {
        JsonSlice.Fields fields = value.readFields();
        if (!isMetadata(fields)) {
          return Optional.empty();
        }
        if (fields.getValue("eventId").isAbsent()) {
          manifest.addPage(fields);
        } else {
          manifest.addEvent(
              fields.readText("eventId"), fields.getValue("eventDetail").readFields());
        }
      }
      return Optional.of(manifest);
    } catch (IOException | BadLineException _) {
      return Optional.empty();
    }
  }

  /** Spares the data files a parse. A log has the key {@code resourceType}, and a manifest may. */
  private static boolean mayBeMetadata(String head) {
    return head.contains("\"eventId\"")
        || head.contains("\"transactionTime\"")
        || (!head.contains("\"resourceType\"") && MANIFEST_KEY.matcher(head).find());
  }

  /** Returns whether {@code fields} are those of a manifest, or of a line of a log. */
  static boolean isMetadata(JsonSlice.Fields fields) {
    var keys = fields.values().keySet();
    return !keys.contains(RecordLine.TYPE_KEY)
        && (keys.containsAll(List.of("transactionTime", "output"))
            || keys.containsAll(List.of("exportId", "eventId")));
  }

  private void addPage(JsonSlice.Fields page) throws BadLineException {
    transactionTime = page.readText("transactionTime");
    for (String section : SECTIONS) {
      for (JsonSlice element : page.getValue(section).readElements()) {
        JsonSlice.Fields item = element.readFields();
        String url = item.readText("url");
        itemsByUrl.put(
            url, new Item(section, item.readText("type"), url, readCount(item, "count"), false));
      }
    }
    hasNextPage = false;
    for (JsonSlice link : page.getValue("link").readElements()) {
      hasNextPage |= link.readFields().readText("relation").equals("next");
    }
  }

  private void addEvent(String eventId, JsonSlice.Fields detail) throws BadLineException {
    String url = detail.readText("fileUrl");
    String section = detail.readText("itemType");
    Item requested = itemsByUrl.get(url);
    if (eventId.equals("kickoff")) {
      // A client appends each export's events to the log of the previous one.
      itemsByUrl.clear();
    } else if (eventId.equals("download_request") && SECTIONS.contains(section)) {
      itemsByUrl.put(
          url, new Item(section, detail.readText("resourceType"), url, UNKNOWN_COUNT, true));
    } else if (eventId.equals("download_complete") && requested != null) {
      long lineCount = readCount(detail, "resourceCount");
      itemsByUrl.put(url, new Item(requested.section, requested.type, url, lineCount, false));
    } else if (!detail.readText("transactionTime").isEmpty()) {
      transactionTime = detail.readText("transactionTime");
    }
  }

  private static long readCount(JsonSlice.Fields fields, String key) {
    String json = new String(fields.getValue(key).copyBytes(), ISO_8859_1);
    return (long) NumberUtils.toDouble(StringUtils.strip(json, "\""), UNKNOWN_COUNT);
  }

  Collection<Item> listItems() {
    return itemsByUrl.values();
  }

  long getTimeMicros() {
    return VersionTable.parseTime(transactionTime);
  }

  boolean hasNextPage() {
    return hasNextPage;
  }
}
