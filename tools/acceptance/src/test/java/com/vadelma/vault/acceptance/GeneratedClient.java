package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.deployment.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A process that calls a gateway with the client that openapi-generator writes for a language. */
final class GeneratedClient implements AutoCloseable {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final Path TOOLS = Path.of("tools/acceptance/target/openapi").toAbsolutePath();
  private static final Path DRIVERS =
      Path.of("tools/acceptance/src/test/generated-clients").toAbsolutePath();
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

  /** {@code body} is null unless the client returned bytes. */
  record Result(int status, @Nullable String etag, byte @Nullable [] body) {}

  private final Process process;
  private final Path errorFile;

  /**
   * Generates the client of {@code language}, which is java, java-native or python, in {@code
   * directory}.
   */
  GeneratedClient(String language, Path directory, TestCluster cluster) throws IOException {
    var generator =
        new ProcessBuilder(
            JAVA,
            "-jar",
            TOOLS.resolve("openapi-generator-cli.jar").toString(),
            "generate",
            "--input-spec=docs/reference/openapi.yaml",
            "--generator-name=" + (language.equals("python") ? language : "java"),
            "--output=" + directory);
    boolean isNative = language.equals("java-native");
    if (isNative) {
      generator.command().add("--library=native");
    }
    CommandResult.run(generator, new byte[0]).assertSuccess();
    var command = new ArrayList<String>();
    if (language.startsWith("java")) {
      // The source launcher compiles the classes and packages beside the file that it runs.
      Path sources = directory.resolve("src/main/java");
      String mainFile = isNative ? "NativeDriver.java" : "OkHttpDriver.java";
      Files.copy(DRIVERS.resolve("Driver.java"), sources.resolve("Driver.java"));
      Path driver = Files.copy(DRIVERS.resolve(mainFile), sources.resolve(mainFile));
      // The native client takes Jackson from the tests' class path.
      String classPath =
          TOOLS.resolve("lib/*")
              + (isNative ? File.pathSeparator + System.getProperty("java.class.path") : "");
      command.addAll(
          List.of(JAVA, "-Djava.io.tmpdir=" + directory, "-cp", classPath, driver.toString()));
    } else {
      Path driver = Files.copy(DRIVERS.resolve("driver.py"), directory.resolve("driver.py"));
      command.addAll(List.of("python3", driver.toString()));
    }
    command.add(cluster.getUrl(0, ""));
    command.add(cluster.getCaFile().toString());
    command.add(cluster.nodes.getDescription().tokenFile().toString());
    errorFile = directory.resolve("driver.log");
    var builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectError(errorFile.toFile());
    builder.environment().put("no_proxy", "127.0.0.1");
    process = builder.start();
  }

  /** Calls the operation with snake_case {@code arguments}, again after each 503. */
  Result callOperation(String operationId, Map<String, ?> arguments) throws IOException {
    var command = new HashMap<String, Object>(arguments);
    command.put("operation", operationId);
    var result = new AtomicReference<Result>();
    Polling.waitUntil(
        RETRY_TIMEOUT,
        () -> {
          result.set(executeCommand(command));
          return result.get().status() != 503;
        });
    return result.get();
  }

  private Result executeCommand(Map<String, Object> command) throws IOException {
    process
        .outputWriter(UTF_8)
        .append(new String(Json.toBytes(command), UTF_8))
        .append('\n')
        .flush();
    String line = process.inputReader(UTF_8).readLine();
    assertThat(line).as("result; standard error:%n%s", Files.readString(errorFile)).isNotNull();
    return Json.MAPPER.readValue(line, Result.class);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
