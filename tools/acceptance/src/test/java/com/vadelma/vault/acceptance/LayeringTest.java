package com.vadelma.vault.acceptance;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.records.RecordTable;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayeringTest {
  private static final String ROOT = "com.vadelma.vault.";
  private static final String ENGINE = ROOT + "engine.";
  private static final DescribedPredicate<JavaClass> RECORD_TYPES =
      JavaClass.Predicates.belongToAnyOf(
              RecordTag.class, RecordTable.class, RecordLocator.class, Operation.class)
          .or(JavaClass.Predicates.assignableTo(Outcome.class))
          .or(JavaClass.Predicates.resideInAnyPackage(ENGINE + "records..", ENGINE + "cache.."));
  private static final DescribedPredicate<JavaClass> PROVIDER_TYPES =
      JavaClass.Predicates.resideInAnyPackage(ROOT + "protocol..", ROOT + "storage.nodes..")
          .or(JavaClass.Predicates.belongToAnyOf(Membership.StorageMember.class));
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("com.vadelma.vault");

  @ParameterizedTest(name = "{0} may use [{1}]")
  @CsvSource({
    "network, ''",
    "common, network",
    "crypto, ''",
    "directory, ''",
    "fhir, common crypto",
    "client, network",
    "protocol, network common",
    "provider, network common protocol",
    "postgresql, common protocol",
    "consensus, common",
    "shard, network common crypto protocol consensus directory",
    "storage, common crypto protocol directory",
    "engine, common crypto protocol consensus directory shard storage",
    "migration, common crypto fhir protocol consensus directory shard storage engine",
    "gateway, network common crypto protocol consensus directory shard storage engine migration"
        + " postgresql fhir",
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

  @ParameterizedTest(name = "consensus{0} may not use [{1}]")
  @CsvSource({"'', transport ratis group", ".transport, ratis group", ".ratis, group"})
  void consensusPackageUsesOnlyThoseBelowIt(String name, String higherNames) {
    checkConsensusAvoids(name, higherNames);
  }

  @Test
  void consensusRuleFailsInTheOtherDirection() {
    assertThatThrownBy(() -> checkConsensusAvoids(".group", "ratis"))
        .hasMessageContaining("RatisMember");
  }

  /** The name {@code ratis} also covers Apache Ratis itself. */
  private static void checkConsensusAvoids(String name, String higherNames) {
    String[] packages =
        Stream.of(higherNames.split(" "))
            .map(higher -> ".." + higher + "..")
            .toArray(String[]::new);
    checkNamesNo(JavaClass.Predicates.resideInAnyPackage(packages), ROOT + "consensus" + name);
  }

  /** No request to a provider can depend on a record if the code that sends it has none. */
  @Test
  void codeThatTalksToProvidersCannotNameARecordAnOperationOrTheCache() {
    checkNamesNo(RECORD_TYPES, ROOT + "storage..");
  }

  /** No record can reach a provider unsealed if the code that has one cannot send a request. */
  @Test
  void codeThatKnowsRecordsCannotNameANodeOrTheProtocol() {
    checkNamesNo(PROVIDER_TYPES, ENGINE + "records..", ENGINE + "cache..", ENGINE + "rounds..");
  }

  @Test
  void privacyRulesFailOnTheOtherSideOfTheBoundary() {
    assertThatThrownBy(() -> checkNamesNo(RECORD_TYPES, ENGINE + "records.."))
        .hasMessageContainingAll("RecordTag", "Operation", "Outcome");
    assertThatThrownBy(() -> checkNamesNo(PROVIDER_TYPES, ROOT + "storage.."))
        .hasMessageContainingAll("StorageNode", "Request");
  }

  private static void checkNamesNo(DescribedPredicate<JavaClass> types, String... packages) {
    noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .dependOnClassesThat(types)
        .check(CLASSES);
  }

  private static void checkDependencies(String module, String allowedModules) {
    checkPackages(ROOT, module, allowedModules);
  }

  private static void checkPackages(String root, String module, String allowedModules) {
    String[] allowedPackages =
        Stream.of((module + " " + allowedModules).strip().split(" "))
            .map(name -> root + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(root + module + "..")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage(root + ".")
                .and(JavaClass.Predicates.resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }
}
