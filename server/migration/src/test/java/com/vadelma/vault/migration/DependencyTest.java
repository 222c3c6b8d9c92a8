package com.vadelma.vault.migration;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class DependencyTest {
  private static final String ROOT = "com.vadelma.vault.";

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(ROOT + "migration");

  @Test
  void converterReachesThePagedDirectoryOnlyThroughTheReader() {
    checkAvoids("converter", DependencyTest::isPaged);
  }

  @Test
  void readerCannotWriteAndKnowsNoNewEngine() {
    checkAvoids("reader", DependencyTest::canWrite);
  }

  @Test
  void rulesFailForTheOtherPackage() {
    assertThatThrownBy(() -> checkAvoids("reader", DependencyTest::isPaged))
        .hasMessageContaining("PageTable");
    assertThatThrownBy(() -> checkAvoids("converter", DependencyTest::canWrite))
        .hasMessageContainingAll("Request$Delete", "ShardReplica", "DurableFiles");
  }

  private static boolean isPaged(JavaClass type) {
    return type.getPackageName().equals(ROOT + "migration.directory");
  }

  private static boolean canWrite(JavaClass type) {
    return type.getName().matches(".*(Request\\$(Put|Delete).*|BufferPut|Files)")
        || type.getPackageName().matches(ROOT + "(engine|storage|migration.converter).*");
  }

  private static void checkAvoids(String packageName, Predicate<JavaClass> isForbidden) {
    noClasses()
        .that()
        .resideInAPackage(ROOT + "migration." + packageName)
        .should()
        .dependOnClassesThat(DescribedPredicate.describe("are forbidden", isForbidden))
        .check(CLASSES);
  }
}
