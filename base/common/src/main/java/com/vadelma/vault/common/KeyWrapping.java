package com.vadelma.vault.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How the keyring is encrypted at rest: under a passphrase, or by a pair of external commands that
 * call a key management service. Each command reads standard input and writes standard output.
 */
public record KeyWrapping(
    @Nullable Path passphraseFile,
    @Nullable List<String> wrapCommand,
    @Nullable List<String> unwrapCommand) {
  private static final int COMMAND_TIMEOUT_SECONDS = 60;
  private static final int MAX_OUTPUT_BYTES = 1 << 20;

  public KeyWrapping {
    boolean hasWrapCommand = wrapCommand != null && !wrapCommand.isEmpty();
    boolean hasUnwrapCommand = unwrapCommand != null && !unwrapCommand.isEmpty();
    if (hasWrapCommand != hasUnwrapCommand || hasWrapCommand == (passphraseFile != null)) {
      throw new IllegalArgumentException(
          "set either passphrase_file, or both wrap_command and unwrap_command");
    }
  }

  public static KeyWrapping withPassphraseFile(Path passphraseFile) {
    return new KeyWrapping(passphraseFile, null, null);
  }

  /** Returns the secret in {@code file}; throws ConfigException if it cannot be unwrapped. */
  public byte[] readSecret(Path file) throws IOException {
    byte[] wrapped = Files.readAllBytes(file);
    try {
      return unwrapSecret(wrapped, file.toString());
    } catch (ConfigException | IOException e) {
      throw new KeyUnwrapException(e);
    }
  }

  /** Wraps {@code secret}, checks that it unwraps, and replaces {@code file} atomically. */
  public void writeSecretDurably(Path file, byte[] secret) throws IOException {
    byte[] wrapped =
        passphraseFile != null
            ? PassphraseCipher.encrypt(readPassphrase(passphraseFile), secret)
            : runCommand(Objects.requireNonNull(wrapCommand), secret);
    if (passphraseFile == null
        && !MessageDigest.isEqual(secret, unwrapSecret(wrapped, file.toString()))) {
      throw new ConfigException("unwrap_command does not reverse wrap_command; fix the commands");
    }
    DurableFiles.writeAtomically(file, wrapped);
  }

  /** Like {@link #readSecret}, for bytes that error messages call {@code sourceName}. */
  public byte[] unwrapSecret(byte[] wrapped, String sourceName) throws IOException {
    if (passphraseFile == null) {
      return runCommand(Objects.requireNonNull(unwrapCommand), wrapped);
    }
    return PassphraseCipher.decrypt(readPassphrase(passphraseFile), wrapped)
        .orElseThrow(
            () ->
                new ConfigException(
                    "the passphrase in %s does not open %s; check the passphrase, or restore the file"
                        .formatted(passphraseFile, sourceName)));
  }

  private static char[] readPassphrase(Path file) {
    if (Files.notExists(file)) {
      throw new ConfigException(
          file + " does not exist; install the keyring's passphrase there (see docs/keys.md)");
    }
    String passphrase = ConfigFiles.readText(file).strip();
    if (passphrase.isEmpty()) {
      throw new ConfigException(file + " is empty; write the keyring's passphrase into it");
    }
    return passphrase.toCharArray();
  }

  private static byte[] runCommand(List<String> command, byte[] input) throws IOException {
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    CompletableFuture<Process> exit = process.onExit();
    CompletableFuture.delayedExecutor(COMMAND_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(
            () -> {
              if (process.isAlive()) {
                process.descendants().forEach(ProcessHandle::destroyForcibly);
                process.destroyForcibly();
              }
            });
    String failure;
    try (var standardOutput = process.getInputStream()) {
      try (var standardInput = process.getOutputStream()) {
        standardInput.write(input);
      }
      byte[] output = standardOutput.readNBytes(MAX_OUTPUT_BYTES);
      int exitCode = exit.join().exitValue();
      if (exitCode == 0 && output.length > 0) {
        return output;
      }
      failure = "exit code %d, %d bytes of output".formatted(exitCode, output.length);
    } catch (IOException e) {
      failure = String.valueOf(e.getMessage());
    }
    throw new ConfigException(
        "the key command '%s' failed (%s); it must write its result and exit with 0 within %d s"
            .formatted(command.getFirst(), failure, COMMAND_TIMEOUT_SECONDS));
  }
}
