package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FhirResourceTest {
  @Test
  void idAndMetaAreSetInAnyLayoutAndOtherBytesStay() throws IOException {
    var random = new Random(1);
    String value =
        "'value' : {'id':'nested', 'meta':{'versionId':'ä'}, 'dose':1.50e0}".replace('\'', '"');
    List<String> metas =
        List.of(
            "'x':1",
            "'meta':{ }",
            "'meta':{'tag':[]}",
            "'meta' : {'a':1,'versionId' : '\\u0031'}",
            "'meta':{ 'lastUpdated' : null }",
            "'meta':{'versionId':4 , 'lastUpdated':'ä'}",
            "'meta':{'a':',','lastUpdated':-1.50,\n'versionId':true}");
    for (int trial = 0; trial < 500; trial++) {
      var fields =
          new ArrayList<>(
              List.of(
                  "'resourceType':'Basic'",
                  value,
                  metas.get(random.nextInt(metas.size())),
                  random.nextBoolean() ? "'id': 'old'" : "'y':'😀'"));
      Collections.shuffle(fields, random);
      String body =
          (" {" + String.join(random.nextBoolean() ? "," : " ,\r\n", fields) + "}\n")
              .replace('\'', '"');
      var expected = (ObjectNode) Json.MAPPER.readTree(body);
      expected.put("id", "new").withObject("/meta").put("versionId", "000000000000002a");

      byte[] encoded = FhirResource.parseBody(body.getBytes(UTF_8)).encodeWith("new", 42);

      assertThat(Json.MAPPER.readTree(encoded)).as(body).isEqualTo(expected);
      assertThat(encoded).asString(UTF_8).contains(value);

      byte[] dated = FhirResource.parseBody(encoded).encodeWithLastUpdated("new", Instant.EPOCH);
      expected.withObject("/meta").put("lastUpdated", "1970-01-01T00:00:00.000Z");
      assertThat(Json.MAPPER.readTree(dated)).as(body).isEqualTo(expected);
      assertThat(dated).asString(UTF_8).contains(value);

      byte[] undated = FhirResource.parseBody(dated).encodeWithoutLastUpdated();
      expected.withObject("/meta").remove("lastUpdated");
      assertThat(Json.MAPPER.readTree(undated)).as(body).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{}",
        "<Basic/>",
        "{'resourceType':1}",
        "{'resourceType':'A'},{}",
        "{'resourceType':'A'",
        "{'resourceType':'A','id':'1','id':'2'}",
        "{'resourceType':'A','meta':[]}"
      })
  void otherBodiesAreNotResources(String body) {
    assertThat(FhirResource.parseBody(body.replace('\'', '"').getBytes(UTF_8))).isNull();
  }

  @Test
  void keysAreLimitedInLengthAndNumber() {
    assertThat(parseWithKeys(FhirResource.MAX_DISTINCT_KEYS - 2, 256)).isNotNull();
    assertThat(parseWithKeys(FhirResource.MAX_DISTINCT_KEYS - 1, 8)).isNull();
    assertThat(parseWithKeys(1, 49_000)).isNull();
  }

  private static FhirResource parseWithKeys(int keyCount, int keyBytes) {
    var members = new StringJoiner(",", "{\"resourceType\":\"Basic\",\"nested\":[{", "}]}");
    for (int index = 0; index < keyCount; index++) {
      members.add(("\"%0" + keyBytes + "d\":0").formatted(index));
    }
    return FhirResource.parseBody(members.toString().getBytes(UTF_8));
  }

  /** A table would return the same instance for a repeated key. */
  @Test
  void clientsKeysEnterNoTable() throws IOException {
    byte[] body = "{\"a\":{\"a\":1}}".getBytes(UTF_8);
    try (JsonParser parser = ClientJson.createFactory().createParser(body)) {
      parser.nextToken();
      String outerKey = parser.nextFieldName();
      parser.nextToken();

      assertThat(parser.nextFieldName()).isEqualTo("a").isNotSameAs(outerKey);
    }
  }
}
