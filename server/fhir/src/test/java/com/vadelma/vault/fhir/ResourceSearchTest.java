package com.vadelma.vault.fhir;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.crypto.IndexKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResourceSearchTest {
  private static final String BASE_URL = "https://vault/fhir/north";

  private static ResourceSearch parseSearch(String type, String query) {
    List<Map.Entry<String, String>> parameters =
        Arrays.stream(query.split("&", -1))
            .map(pair -> pair.split("=", 2))
            .map(parts -> Map.entry(parts[0], parts[1]))
            .toList();
    return new ResourceSearch("north/", type, Set.of(BASE_URL), parameters);
  }

  private static byte[] encodeJson(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          true ; Observation; patient=1;            'subject':{'reference':'Patient/1/_history/2'}
          true ; Observation; patient=Patient/1;    'subject':{'reference':'urn:uuid:1'}
          true ; Observation; patient=1;            'subject':{'reference':'https://vault/fhir/north/Patient/1'}
          false; Observation; patient=1;            'subject':{'reference':'https://vault/fhir/south/Patient/1'}
          false; Observation; patient=1;            'subject':{'reference':'Group/1'}
          false; Observation; patient=1;            'subject':{'reference':'Patient/11'}
          false; Observation; patient=1;            'performer':[{'reference':'Patient/1'}]
          false; Observation; patient=1;            'contained':[{'subject':{'reference':'Patient/1'}}]
          true ; Observation; subject=Group/1;      'subject':{'reference':'Group/1'}
          false; Observation; subject:Patient=1;    'subject':{'reference':'Group/1'}
          true ; Device;      patient=1;            'patient':{'reference':'Patient/1'}
          true ; Task;        patient=1;            'for':{'reference':'Patient/1'}
          true ; Patient;     identifier=a\\|b\\,c; 'identifier':[{'value':'x'},{'system':'s','value':'a|b,c'}]
          false; Patient;     identifier=s|x;       'identifier':[{'value':'x'},{'system':'s','value':'y'}]
          true ; Patient;     identifier=|x;        'identifier':[{'value':'x'}]
          false; Patient;     identifier=|x;        'identifier':[{'system':'s','value':'x'}]
          true ; DocumentReference; identifier=x;   'masterIdentifier':{'value':'x'}
          true ; Observation; _id=a&code=s|1,s|2;   'code':{'coding':[{'code':'0'},{'code':'2','system':'s'}]}
          false; Observation; _id=a&code=1&code=2;  'code':{'coding':[{'code':'2'}]}
          true ; Observation; _id=a&category=s|;    'category':[{'coding':[{'system':'s','code':'2'}]}]
          true ; Observation; _id=a&status=http://hl7.org/fhir/observation-status|final; 'status':'final'
          false; Observation; _id=a&status=s|final; 'status':'final'
          true ; Patient;     _id=a&active=false;   'active':false
          true ; Encounter;   _id=a&class=AMB;      'class':{'code':'AMB'}
          true ; Observation; _id=a&date=2020-02;   'effectiveDateTime':'2020-03-01T01:00:00+02:00'
          false; Observation; _id=a&date=2020-02-01; 'effectiveDateTime':'2020-02'
          false; Observation; _id=a&date=gt2020;    'effectiveInstant':'2020-12-31T23:59:59.999Z'
          true ; Observation; _id=a&date=ge2020&date=le2020; 'effectiveDateTime':'2020-05-05'
          false; Observation; _id=a&date=ne2020;    'status':'final'
          true ; Encounter;   _id=a&date=gt2999;    'period':{'start':'2020'}
          false; Encounter;   _id=a&date=lt2020;    'period':{'start':'2020'}
          true ; Encounter;   _id=a&date=sa2019&date=eb2022; 'period':{'start':'2020','end':'2021'}
          false; Observation; _id=a&date=2020;      'effectiveTiming':{'event':['2020-01-01','2021-01-01']}
          true ; Observation; _id=a&date=2020;      'effectiveTiming':{'event':['2020-01-01','2020-06-01']}
          true ; Condition;   _id=a&onset-date=2020; 'onsetPeriod':{'start':'2020-01','end':'2020-02'}
          true ; Goal;        _id=a&target-date=2020; 'target':[{'dueDate':'2020-01-01'}]
          true ; Goal;        _id=a&_lastUpdated=gt2020; 'meta':{'lastUpdated':'2021-01-01T00:00:00Z'}
          """)
  void searchMatchesAsSpecifiedAndEachMatchHasItsKey(
      boolean isExpected, String type, String query, String members) {
    var id = new ResourceId("north/", type, "a");
    byte[] body = encodeJson("{" + members + ",'resourceType':'" + type + "'}");
    ResourceSearch search = parseSearch(type, query);

    assertThat(search.matchesResource(id, body)).isEqualTo(isExpected);
    assertThat(search.matchesResource(new ResourceId("south/", type, "a"), body)).isFalse();
    if (isExpected && search.getIds() == null) {
      assertThat(ResourceIndex.deriveKeys(id, body, 16)).contains(search.getIndexKeys().getFirst());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status=secret",
        "patient=secret,2",
        "identifier=secret|",
        "patient=Group/secret",
        "patient=Patient/secret/_history/1",
        "patient.name=secret",
        "patient:identifier=secret",
        "_id=secret_1",
        "_id:not=secret",
        "patient=1&code:text=secret",
        "patient=1&code=",
        "patient=1&code=secret|b|c",
        "patient=1&value-string=secret",
        "patient=1&_include=secret",
        "patient=1&date=ap2020",
        "patient=1&date=2020-02-30",
        "patient=1&date=secret",
        "patient=1&secret 1=1"
      })
  void unsupportedSearchIsRefusedWithoutQuotingAValue(String query) {
    assertThatThrownBy(() -> parseSearch("Observation", query))
        .isInstanceOfAny(IllegalArgumentException.class, UnsupportedOperationException.class)
        .hasMessageNotContaining("secret");
  }

  @Test
  void numberOfValuesIsBounded() {
    String query = "patient=1&code=a" + ",a".repeat(ResourceSearch.MAX_VALUE_COUNT - 2);
    assertThat(parseSearch("Observation", query).getIndexKeys().getFirst()).isNotNull();
    assertThatThrownBy(() -> parseSearch("Observation", query + ",a")).hasMessageContaining("256");
  }

  @Test
  void storedKeysKeepTheirForm() {
    byte[] body =
        encodeJson(
            "\uFEFF{'resourceType':'Patient','link':[{'other':{'reference':'Patient/2'}},"
                + "{'other':{'reference':'RelatedPerson/3'}}],'identifier':[{'value':'m'},{'value':'"
                + "x".repeat(1000)
                + "'}]}");

    List<String> keys = ResourceIndex.deriveKeys(new ResourceId("n/", "Patient", "1"), body, 4);

    assertThat(IndexKeys.of(keys).getKeys())
        .containsExactly(
            "vadelma:r:n/:1",
            "vadelma:r:n/:2",
            "vadelma:i:n/:m",
            "vadelma:h:n/:44f8354494a5ba03ba1792a8d3e9c534c47a9181980fde7a3f44b06ef2ae7c7f");
  }

  @ParameterizedTest
  @CsvSource({
    "15, 1, 16, 16, ''",
    "15, 2, 16, 16, vadelma:I:n/",
    "16, 1, 16, 2, vadelma:R:n/",
    "17, 0, 16, 1, vadelma:R:n/",
    "0, 17, 16, 1, vadelma:I:n/",
    "17, 16, 16, 2, vadelma:R:n/ vadelma:I:n/",
    "2, 2, 2, 2, vadelma:R:n/ vadelma:I:n/"
  })
  void overflowKeyReplacesOnlyTheKindThatDoesNotFit(
      int memberCount,
      int identifierCount,
      int maxKeyCount,
      int expectedCount,
      String overflowKeys) {
    byte[] body =
        encodeJson(
            "{'resourceType':'Group','member':[%s],'identifier':[%s]}"
                .formatted(
                    repeatElement("{'entity':{'reference':'Patient/%d'}}", memberCount),
                    repeatElement("{'value':'%d'}", identifierCount)));

    List<String> keys =
        ResourceIndex.deriveKeys(new ResourceId("n/", "Group", "1"), body, maxKeyCount);

    assertThat(keys).hasSize(expectedCount);
    assertThat(keys.stream().filter(key -> key.endsWith("/")).collect(Collectors.joining(" ")))
        .isEqualTo(overflowKeys);
  }

  private static String repeatElement(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(","));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{}",
        "{'resourceType':'Flag'}",
        "{'resourceType':'Patient'} {}",
        "{'resourceType':'Patient','identifier':[",
        "{'resourceType':'Patient','identifier':[{'value':",
        "<Patient/>"
      })
  void otherContentIsNoResource(String body) {
    assertThat(ResourceIndex.deriveKeys(new ResourceId("", "Patient", "1"), encodeJson(body), 0))
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1", "/1", "/Patient/1", "a/b/Patient/1", "A/Patient/1", "Patients/1", "Patient/"})
  void otherIdIsNoResourceId(String id) {
    assertThat(ResourceId.parseRecordId(id.getBytes(UTF_8))).isNull();
  }
}
