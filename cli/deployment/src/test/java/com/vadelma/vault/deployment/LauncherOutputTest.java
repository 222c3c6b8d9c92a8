package com.vadelma.vault.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Standard output carries records, so the JVM must write nothing to it. */
class LauncherOutputTest {
  /** The options cause a warning of the JVM's log, and output of the JVM itself. */
  private static final String JVM_OPTIONS = "-Xmx64m %s -XX:+PrintCommandLineFlags -version";

  @ParameterizedTest
  @CsvSource({"export, -XX:NewSize=32m -XX:MaxNewSize=16m", "get, -Xmn128m"})
  void jvmWritesToStandardErrorAndDumpsNoArchive(
      String command, String inconsistentSizes, @TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("vadelma-cli.txt"), "absent.jar\n");
    var builder =
        new ProcessBuilder(
                "bash",
                "-c",
                "source ../../packaging/bin/launcher.sh && run_vadelma \"$@\"",
                "bash",
                directory.toString(),
                "src/main/resources/com/vadelma/vault/deployment",
                command)
            .redirectOutput(directory.resolve("output").toFile())
            .redirectError(directory.resolve("error").toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("VADELMA_OPTS", JVM_OPTIONS.formatted(inconsistentSizes));

    assertThat(builder.start().waitFor()).isZero();
    assertThat(directory.resolve("output")).isEmptyFile();
    assertThat(directory.resolve("error"))
        .content()
        .contains("[warning]", "-XX:MaxHeapSize")
        .doesNotContain("AutoCreateSharedArchive");
  }
}
