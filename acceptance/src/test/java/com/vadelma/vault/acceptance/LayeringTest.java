package com.vadelma.vault.acceptance;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayeringTest {
  private static final String ROOT = "com.vadelma.vault.";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("com.vadelma.vault");

  @ParameterizedTest(name = "{0} may use [{1}]")
  @CsvSource({
    "network, ''",
    "common, ''",
    "crypto, ''",
    "directory, ''",
    "client, network",
    "protocol, network common",
    "provider, network common protocol",
    "postgresql, common protocol",
    "consensus, common",
    "shard, network common crypto protocol consensus directory",
    "gateway, network common crypto protocol consensus directory shard postgresql",
    "deployment, common crypto client",
    "bench, client"
  })
  void moduleUsesOnlyTheLayersBelowIt(String module, String allowedModules) {
    checkDependencies(module, allowedModules);
  }

  @Test
  void checkFailsOnAForbiddenDependency() {
    assertThatThrownBy(() -> checkDependencies("bench", "")).hasMessageContaining("VaultClient");
  }

  @Test
  void modulesFormNoCycle() {
    slices().matching(ROOT + "(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  /** An executor cancels a periodic task that throws, and reports nothing. */
  @Test
  void periodicTasksHaveAFailureHandler() {
    noClasses()
        .that()
        .doNotHaveSimpleName("PeriodicTasks")
        .should()
        .callMethodWhere(target(nameMatching("scheduleWithFixedDelay|scheduleAtFixedRate")))
        .check(CLASSES);
  }

  private static void checkDependencies(String module, String allowedModules) {
    String[] allowedPackages =
        Stream.of((module + " " + allowedModules).split(" "))
            .map(name -> ROOT + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(ROOT + module + "..")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage(ROOT + ".")
                .and(JavaClass.Predicates.resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }
}
