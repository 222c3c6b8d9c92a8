package com.vadelma.vault.storage;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleNameStartingWith;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.RecordTag;
import org.junit.jupiter.api.Test;

class LayeringTest {
  /** No request can depend on which slots are real if the code that sends it cannot know. */
  private static final ArchRule NAMES_NO_RECORD_BLOCK_OR_RANK =
      noClasses()
          .should()
          .dependOnClassesThat(
              resideInAPackage("com.vadelma.vault.directory..")
                  .and(resideOutsideOfPackage("com.vadelma.vault.directory.extents"))
                  .or(
                      resideInAPackage("com.vadelma.vault.crypto")
                          .and(
                              simpleNameStartingWith("Permutation")
                                  .or(simpleNameStartingWith("Pad"))
                                  .or(simpleNameStartingWith("Record")))));

  private record Violation(RecordTag tag, Permutation ranks) {}

  @Test
  void storageNamesNoRecordBlockOrRank() {
    NAMES_NO_RECORD_BLOCK_OR_RANK.check(
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("com.vadelma.vault.storage"));
  }

  @Test
  void ruleFailsOnARecordAndOnARank() {
    var classes = new ClassFileImporter().importClasses(Violation.class);
    assertThatThrownBy(() -> NAMES_NO_RECORD_BLOCK_OR_RANK.check(classes))
        .hasMessageContainingAll("RecordTag", "Permutation");
  }
}
