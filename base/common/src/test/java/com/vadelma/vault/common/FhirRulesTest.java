package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FhirRulesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          COMPLETE  | {}
          COMPLETE  | null
          COMPLETE  | [{'code':'SUBSETTED'}]
          COMPLETE  | {'tag':[{'code':'x','display':'SUBSETTED'},7,[{}],{'code':{'a':[]}}],'deleted':false}
          COMPLETE  | {'tag':[{'system':'urn:local','code':'remove'}],'source':'SUBSETTED'}
          COMPLETE  | {'extension':[{'url':'fhir-request-method','valueString':'PUT'}]}
          SUBSETTED | {'tag':[{'system':'http://terminology.hl7.org/CodeSystem/v3-ObservationValue','code':'SUBSETTED'}]}
          SUBSETTED | {'tag':[{'code':'SUBSETTED','system':'http://hl7.org/fhir/v3/ObservationValue'},{'code':'x'}]}
          SUBSETTED | {'security':[{'code':'R'},{'code':'SUBSETTED'}],'tag':[]}
          SUBSETTED | {'tag':{'code':'subsetted'}}
          DELETED   | {'versionId':4,'extension':[{'url':'http://azurehealthcareapis.com/data-extensions/deleted-state','valueString':'soft-deleted'}]}
          DELETED   | {'extension':[{'url':'fhir-request-method','valueString':'DELETE'}]}
          DELETED   | {'deleted':true,'tag':[{'code':'SUBSETTED'}]}
          DELETED   | {'tag':[{'system':'http://terminology.hl7.org/CodeSystem/action-type','code':'remove'}]}
          """)
  void metaGivesStateAndIsReadToItsEnd(FhirResourceState expected, String meta) throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(meta.replace('\'', '"') + " \"next\"")) {
      parser.nextToken();
      assertThat(FhirResourceState.readMeta(parser)).isEqualTo(expected);
      assertThat(parser.nextTextValue()).isEqualTo("next");
    }
  }

  @Test
  void resourceTypesAreConcreteAndCaseSensitive() {
    assertThat(FhirNames.RESOURCE_TYPES).hasSize(146).allMatch(FhirNames::isResourceType);
    assertThat(new String[] {"Patients", "PATIENT", "patient", "Resource", "DomainResource", ""})
        .noneMatch(FhirNames::isResourceType);
  }

  @Test
  void validIdsFollowR4AndSurviveUrlNormalization() {
    assertThat(new String[] {"1", "a-B.9", "...", "e".repeat(64)}).allMatch(FhirNames::isValidId);
    assertThat(new String[] {"", ".", "..", "a_1", "a/1", "1 ", "1\n", "ä", "e".repeat(65)})
        .noneMatch(FhirNames::isValidId);
  }
}
