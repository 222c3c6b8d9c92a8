package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The exit code and output of a child process. */
record CommandResult(int exitCode, byte[] output, String errorText) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Runs {@code command} to its end, with {@code input} on standard input. */
  static CommandResult run(ProcessBuilder command, byte[] input) throws IOException {
    Path inputFile = Files.write(Files.createTempFile("input", null), input);
    Path outputFile = Files.createTempFile("output", null);
    Path errorFile = Files.createTempFile("error", null);
    Process process =
        command
            .redirectInput(inputFile.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(TIMEOUT))
          .as("%s ends within %s", command.command(), TIMEOUT)
          .isTrue();
      return new CommandResult(
          process.exitValue(),
          Files.readAllBytes(outputFile),
          new String(Files.readAllBytes(errorFile), UTF_8));
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted while waiting for " + command.command());
    } finally {
      process.destroyForcibly();
      for (Path file : new Path[] {inputFile, outputFile, errorFile}) {
        Files.delete(file);
      }
    }
  }

  String getText() {
    return new String(output, UTF_8);
  }

  CommandResult assertExitCode(int expectedCode) {
    assertThat(exitCode).as("exit code; standard error:%n%s", errorText).isEqualTo(expectedCode);
    return this;
  }

  CommandResult assertSuccess() {
    return assertExitCode(0);
  }
}
