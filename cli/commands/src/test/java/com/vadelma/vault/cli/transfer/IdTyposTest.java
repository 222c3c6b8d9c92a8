package com.vadelma.vault.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdTyposTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Patient/1 ",
        " scan 7",
        "Patient/1\u00a0",
        "Pat\u200bient/1",
        "\"Patient/1\"",
        "\u201cPatient/1\u201d",
        "Patient/1,",
        "Patient/1;Virtanen",
        "Patient/1 Patient/2",
        "north/Patient/1,north/Patient/2",
        "Patient/ 1",
        "/Patient/1",
        "Patient/1/",
        "Patient\\1",
        "Patient%2F1",
        "Patient?identifier=7",
        "Patient/1/_history/2",
        "https://vault.example/fhir/Patient/1",
        "Patients/1",
        "north/patient/1"
      })
  void copyingMistakeIsFound(String id) {
    assertThat(IdTypos.findTypo(id)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Patient/1", "north/Patient/mrn_1", "scan 7", "scans/2027/a, b.pdf", "Äänes/1"})
  void ordinaryIdHasNoTypo(String id) {
    assertThat(IdTypos.findTypo(id)).isEmpty();
  }
}
