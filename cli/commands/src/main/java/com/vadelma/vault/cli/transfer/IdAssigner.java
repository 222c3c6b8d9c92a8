package com.vadelma.vault.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.common.Json;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Gives new ids to the creates of one Bundle and updates the references to them, as a FHIR server
 * does. An id derives from the identifier that its entry searches for, or else from the whole
 * Bundle, so a second import yields the same ids. All other bytes of a resource stay.
 */
final class IdAssigner {
  private static final Set<String> LINK_KEYS = Set.of("reference", "url");

  /** Stands for the target of a name that several entries have. */
  private static final String AMBIGUOUS = "";

  private final Map<Integer, String> newIdByEntryIndex = new HashMap<>();
  private final Map<String, String> referenceByOldName = new HashMap<>();

  /** Assigns no id. */
  IdAssigner() {}

  IdAssigner(JsonSlice bundle, List<JsonSlice> entries) throws BadLineException {
    String bundleDigest = HexFormat.of().formatHex(bundle.computeDigest());
    for (int index = 0; index < entries.size(); index++) {
      JsonSlice.Fields entry = entries.get(index).readFields();
      JsonSlice.Fields request = entry.getValue("request").readFields();
      JsonSlice resource = entry.getValue("resource");
      JsonSlice.Fields fields = resource.readFields();
      String type = fields.readText(RecordLine.TYPE_KEY);
      String oldName = type + "/" + fields.readText("id");
      String url = request.readText("url");
      String search = url.contains("?") ? url : request.readText("ifNoneExist");
      String query = EntryParser.findIdentifierQuery(search, resource.copyBytes());
      boolean isCreate = search.isEmpty() && request.readText("method").equals("POST");
      String reference = oldName;
      if (!type.isEmpty() && (isCreate || !query.isEmpty())) {
        String newId = deriveUuid(isCreate ? bundleDigest + " " + index : type + "?" + query);
        newIdByEntryIndex.put(index, newId);
        reference = type + "/" + newId;
        addName(entry.readText("fullUrl"), reference);
      }
      addName(oldName, reference);
    }
  }

  private void addName(String oldName, String reference) {
    if (!oldName.isEmpty()) {
      referenceByOldName.merge(
          oldName, reference, (first, second) -> first.equals(second) ? first : AMBIGUOUS);
    }
  }

  /** Returns a UUID of version 8 (RFC 9562, appendix B.2). */
  private static String deriveUuid(String name) {
    ByteBuffer digest = ByteBuffer.wrap(DigestUtils.sha256(name));
    long highBits = (digest.getLong() & ~0xf000L) | 0x8000L;
    long lowBits = (digest.getLong() >>> 2) | Long.MIN_VALUE;
    return new UUID(highBits, lowBits).toString();
  }

  boolean hasNewId(int entryIndex) {
    return newIdByEntryIndex.containsKey(entryIndex);
  }

  /** Returns {@code resource} with its new id and references. */
  byte[] rewriteResource(int entryIndex, JsonSlice resource) throws BadLineException {
    if (newIdByEntryIndex.isEmpty() || resource.isAbsent()) {
      return resource.copyBytes();
    }
    var replacements = new ArrayList<Replacement>();
    for (JsonSlice link : resource.findStrings(LINK_KEYS)) {
      String reference = referenceByOldName.get(link.readText());
      if (AMBIGUOUS.equals(reference)) {
        throw new BadLineException(
            "the resource refers to a name that several entries of its Bundle have; give each entry"
                + " its own 'fullUrl', and refer to that");
      }
      if (reference != null) {
        replacements.add(new Replacement(link.start(), link.end(), Json.toText(reference)));
      }
    }
    if (hasNewId(entryIndex)) {
      String newId = "\"" + newIdByEntryIndex.get(entryIndex) + "\"";
      JsonSlice oldId = resource.readFields().getValue("id");
      int firstKeyIndex = resource.start() + 1;
      replacements.add(
          oldId.isAbsent()
              ? new Replacement(firstKeyIndex, firstKeyIndex, "\"id\":" + newId + ",")
              : new Replacement(oldId.start(), oldId.end(), newId));
    }
    return applyReplacements(resource, replacements);
  }

  private record Replacement(int start, int end, String json) {}

  private static byte[] applyReplacements(JsonSlice resource, List<Replacement> replacements)
      throws BadLineException {
    replacements.sort(Comparator.comparingInt(Replacement::start));
    var output = new ByteArrayOutputStream();
    int position = resource.start();
    for (Replacement replacement : replacements) {
      if (replacement.start < position) {
        throw new BadLineException("the key 'id' must have a string value");
      }
      output.write(resource.bytes(), position, replacement.start - position);
      output.writeBytes(replacement.json.getBytes(UTF_8));
      position = replacement.end;
    }
    output.write(resource.bytes(), position, resource.end() - position);
    return output.toByteArray();
  }
}
