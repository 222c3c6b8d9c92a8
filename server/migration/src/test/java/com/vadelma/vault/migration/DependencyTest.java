package com.vadelma.vault.migration;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The module must outlive the paged engine. */
class DependencyTest {
  private static final String ROOT = "com.vadelma.vault.";

  /** The classes of the package {@code directory} that the oblivious engine uses. */
  private static final Set<String> SHARED_CLASSES =
      Set.of(
          "Handover",
          "IdempotencyKey",
          "IndexEntry",
          "Ownership",
          "Precondition",
          "RecordTag",
          "Result",
          "TableSlice");

  /** The paged state machine, which replays logs. It moves here with the classes that it uses. */
  private static final Set<String> REPLAY_CLASSES =
      Set.of(
          "BatchTable",
          "Command",
          "Directory",
          "Extent",
          "ExtentFormat",
          "LogEntry",
          "LogEntryCodec",
          "PageTable",
          "RecordLocation",
          "RecordTable",
          "Slots");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(ROOT + "migration");

  @Test
  void readerUsesOnlyTheStateMachineOfThePagedEngine() {
    checkAvoids("reader", type -> isPaged(type) && !REPLAY_CLASSES.contains(getOuterName(type)));
  }

  @Test
  void converterUsesNothingOfThePagedEngine() {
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
        .hasMessageContainingAll("Request$Delete", "ObliviousShard", "DurableFiles");
  }

  private static boolean isPaged(JavaClass type) {
    String packageName = type.getPackageName();
    return packageName.equals(ROOT + "directory")
        ? !SHARED_CLASSES.contains(getOuterName(type))
        : packageName.startsWith(ROOT + "shard") && !packageName.equals(ROOT + "shard.api");
  }

  private static boolean canWrite(JavaClass type) {
    return type.getName().matches(".*(Request\\$(Put|Delete|Repair).*|BufferPut|Files)")
        || type.getPackageName().matches(ROOT + "(engine|storage|migration.converter).*");
  }

  private static String getOuterName(JavaClass type) {
    return type.getName().replaceAll(".*\\.|\\$.*", "");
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
