package com.vadelma.vault.verification.instrumentation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs system commands. */
public final class Commands {
  private Commands() {}

  /** Runs {@code command} without a shell, and throws with its output if it fails. */
  public static void runCommand(String... command) throws IOException {
    runCommand(new ProcessBuilder(command));
  }

  static void runCommand(ProcessBuilder builder) throws IOException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(builder.command() + " failed: " + output);
    }
  }
}
