package com.vadelma.vault.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.vadelma.vault.common.FhirNames;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.fhir.SearchElement.DataType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;

/**
 * Reduces the definitions of FHIR R4 to the table of {@link SearchParameters}, during the build. A
 * parameter is omitted whole unless each branch of its expression is a supported path.
 */
public final class SearchTableGenerator {
  private static final Pattern BRANCH =
      Pattern.compile(
          "\\(?\\w+\\.(?<path>[\\w.]+?)(?:\\.where\\(resolve\\(\\) is (?<target>\\w+)\\)|(?: as"
              + " |\\.as\\()(?<cast>\\w+)\\))?");

  /** The definitions of the elements of resources and data types, by path. */
  private final Map<String, Element> definitions = new HashMap<>();

  private final Map<String, List<String>> systemsByValueSet = new HashMap<>();

  /** Has {@code Type.parameter}. */
  private final Set<String> compartmentParameters = new HashSet<>();

  private SearchTableGenerator() {}

  /** Writes the table to the directory {@code arguments[0]}. */
  public static void main(String[] arguments)
      throws IOException, ParserConfigurationException, SAXException {
    var generator = new SearchTableGenerator();
    generator.readBundle("profile/profiles-types.xml");
    generator.readBundle("profile/profiles-resources.xml");
    generator.readBundle("valueset/valuesets.xml");
    generator.readBundle("valueset/v3-codesystems.xml");
    Files.write(Path.of(arguments[0], SearchParameters.TABLE_NAME), generator.createRows());
  }

  private static InputStream openFile(String name) {
    return Objects.requireNonNull(
        SearchTableGenerator.class.getResourceAsStream("/org/hl7/fhir/r4/model/" + name), name);
  }

  private void readBundle(String name)
      throws IOException, ParserConfigurationException, SAXException {
    Element bundle;
    try (InputStream input = openFile(name)) {
      bundle =
          DocumentBuilderFactory.newInstance()
              .newDocumentBuilder()
              .parse(input)
              .getDocumentElement();
    }
    for (Element element : select(bundle, "entry/resource/StructureDefinition/snapshot/element")) {
      definitions.putIfAbsent(getValue(element, "path"), element);
    }
    for (Element valueSet : select(bundle, "entry/resource/ValueSet")) {
      systemsByValueSet.put(
          getValue(valueSet, "url"), listValues(valueSet, "compose/include/system"));
    }
    for (Element compartment : select(bundle, "entry/resource/CompartmentDefinition")) {
      if (getValue(compartment, "code").equals("Patient")) {
        for (Element resource : select(compartment, "resource")) {
          for (String parameter : listValues(resource, "param")) {
            compartmentParameters.add(getValue(resource, "code") + "." + parameter);
          }
        }
      }
    }
  }

  private static List<Element> select(Element root, String path) {
    List<Element> matches = List.of(root);
    for (String name : path.split("/", -1)) {
      var children = new ArrayList<Element>();
      for (Element parent : matches) {
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
          if (node instanceof Element child && child.getTagName().equals(name)) {
            children.add(child);
          }
        }
      }
      matches = children;
    }
    return matches;
  }

  private static List<String> listValues(Element root, String path) {
    return select(root, path).stream().map(element -> element.getAttribute("value")).toList();
  }

  private static String getValue(Element root, String path) {
    return listValues(root, path).stream().findFirst().orElse("");
  }

  private List<String> createRows() throws IOException {
    JsonNode bundle;
    try (InputStream input = openFile("sp/search-parameters.json")) {
      bundle = Json.MAPPER.readTree(input);
    }
    var rows = new ArrayList<String>();
    var missingParameters = new HashSet<>(compartmentParameters);
    for (JsonNode entry : bundle.required("entry")) {
      JsonNode parameter = entry.required("resource");
      String name = parameter.required("code").asText();
      for (JsonNode base : parameter.required("base")) {
        // The id of a resource is that of its record, whatever the body has.
        if (name.equals("_id")) {
          continue;
        }
        boolean isCommon = base.asText().equals("Resource");
        for (String type : isCommon ? FhirNames.RESOURCE_TYPES : List.of(base.asText())) {
          for (SearchElement element : listElements(type, base.asText(), parameter)) {
            missingParameters.remove(type + "." + name);
            rows.add(element.formatRow());
          }
        }
      }
    }
    if (compartmentParameters.isEmpty() || !missingParameters.isEmpty()) {
      throw new IllegalStateException(
          "the patient compartment is absent, or has unsupported parameters: " + missingParameters);
    }
    return rows;
  }

  private List<SearchElement> listElements(String type, String base, JsonNode parameter) {
    var elements = new ArrayList<SearchElement>();
    for (String branch : parameter.path("expression").asText().split(" \\| ", -1)) {
      if (branch.startsWith(base + ".") || branch.startsWith("(" + base + ".")) {
        Matcher matcher = BRANCH.matcher(branch);
        if (!matcher.matches() || !tryAddElements(type, parameter, matcher, elements)) {
          return List.of();
        }
      }
    }
    return elements;
  }

  private boolean tryAddElements(
      String type, JsonNode parameter, Matcher branch, List<SearchElement> elements) {
    String name = parameter.required("code").asText();
    String parameterType = parameter.required("type").asText();
    String path = branch.group("path");
    Element definition = findDefinition(type, path);
    if (definition == null) {
      return false;
    }
    boolean isChoice = getValue(definition, "path").endsWith("[x]");
    for (String typeName : listValues(definition, "type/code")) {
      if (branch.group("cast") != null && !branch.group("cast").equalsIgnoreCase(typeName)) {
        continue;
      }
      DataType dataType = findDataType(typeName);
      if (dataType == null || !dataType.parameterType.equals(parameterType)) {
        // A date search does not apply to the text or age that some elements allow instead.
        if (isChoice && parameterType.equals("date")) {
          continue;
        }
        return false;
      }
      String suffix =
          (isChoice ? Character.toUpperCase(typeName.charAt(0)) + typeName.substring(1) : "")
              + (typeName.equals("CodeableConcept") ? ".coding" : "");
      List<String> qualifiers =
          branch.group("target") != null
              ? List.of(branch.group("target"))
              : typeName.equals("code") ? listSystems(definition) : List.of();
      elements.add(
          new SearchElement(
              type,
              name,
              compartmentParameters.contains(type + "." + name),
              path + suffix,
              dataType,
              qualifiers));
    }
    return true;
  }

  private List<String> listSystems(Element definition) {
    String url = getValue(definition, "binding/valueSet").replaceFirst("\\|.*", "");
    return systemsByValueSet.getOrDefault(url, List.of());
  }

  private @Nullable Element findDefinition(String parent, String path) {
    String[] segments = path.split("\\.", 2);
    String childPath = parent + "." + segments[0];
    Element child = definitions.get(childPath);
    if (segments.length == 1) {
      return child == null ? definitions.get(childPath + "[x]") : child;
    }
    if (child == null) {
      return null;
    }
    String childType = getValue(child, "type/code");
    return findDefinition(childType.endsWith("Element") ? childPath : childType, segments[1]);
  }

  private static @Nullable DataType findDataType(String typeName) {
    return switch (typeName) {
      case "code", "boolean", "string", "id", "uri" -> DataType.PRIMITIVE;
      case "Coding", "CodeableConcept" -> DataType.CODING;
      case "Identifier" -> DataType.IDENTIFIER;
      case "date", "dateTime", "instant" -> DataType.DATE;
      case "Period" -> DataType.PERIOD;
      case "Timing" -> DataType.TIMING;
      case "Reference" -> DataType.REFERENCE;
      default -> null;
    };
  }
}
