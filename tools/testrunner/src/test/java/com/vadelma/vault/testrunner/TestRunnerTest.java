package com.vadelma.vault.testrunner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the tests of a small project with the real JVM options. */
class TestRunnerTest {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  @TempDir private Path root;
  private Path module;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @BeforeEach
  void createProject() throws IOException {
    module = root.resolve("module");
    Files.createDirectories(module.resolve("src/test/java"));
    Files.createDirectories(module.resolve("target/test-classes"));
    Files.writeString(module.resolve("target/test-class-path.txt"), CLASS_PATH);
    Files.createDirectories(root.resolve(".ci"));
    Files.copy(Path.of("../../.ci/test.jvm"), root.resolve(".ci/test.jvm"));
    Files.writeString(root.resolve(".ci/test-seconds.properties"), "");
    addClass("PassingTest", "@Test void passes() {}");
  }

  @Test
  void newClassesRunAndAreCounted() throws Exception {
    addClass(
        "NestedTest",
        """
        @Nested class Inner { @RepeatedTest(2) void passes() {} }
        @Disabled @Test void isDisabled() {}
        @Test void isAborted() { Assumptions.abort(); }
        """);

    assertThat(runTests("")).isTrue();

    assertThat(output.toString(UTF_8))
        .containsPattern("ok +\\d+ s wall +\\d+ s CPU +4 tests +NestedTest")
        .endsWith("3 passed, 0 failed, 2 skipped\n");
    assertThat(root.resolve("target/test-logs/test-seconds.properties"))
        .content()
        .matches("NestedTest=\\d+\nPassingTest=\\d+\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Test void fails() { assert false : "the cause"; }                            | the cause
          @AfterAll static void fails() { throw new Error("the cause"); } @Test void passes() {} | the cause
          @Test void exits() { System.exit(0); }                                        | exited early
          @Test void crashes() { Runtime.getRuntime().halt(134); }                      | with code 134
          """)
  void failureFailsTheRunAndShowsItsCause(String members, String cause) throws Exception {
    addClass("FailingTest", members);

    assertThat(runTests("")).isFalse();

    assertThat(output.toString(UTF_8)).contains(cause).containsPattern("FAIL .* FailingTest");
  }

  @Test
  void classThatWasNotCompiledFailsTheRun() throws Exception {
    Files.writeString(module.resolve("src/test/java/MissingTest.java"), "class MissingTest {}");

    assertThat(runTests("")).isFalse();
  }

  @Test
  void patternThatSelectsNothingFailsTheRun() throws Exception {
    assertThat(runTests("Misspelled")).isFalse();
  }

  private void addClass(String name, String members) throws IOException {
    Path source = module.resolve("src/test/java/" + name + ".java");
    Files.writeString(
        source, "import org.junit.jupiter.api.*; class %s { %s }".formatted(name, members));
    String outputDirectory = module.resolve("target/test-classes").toString();
    String[] arguments = {"-cp", CLASS_PATH, "-d", outputDirectory, source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  private boolean runTests(String classPattern) throws Exception {
    return TestRunner.runTests(
        root, List.of(module), Pattern.compile(classPattern), new PrintStream(output, true, UTF_8));
  }
}
