package com.vadelma.vault.common;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
  public static final String LOCK_SUFFIX = ".lock";

  /** Separates a passphrase file's name from the number of an archived passphrase. */
  public static final String ARCHIVE_INFIX = ".replaced-";

  private static final int COMMAND_TIMEOUT_SECONDS = 60;
  private static final int MAX_OUTPUT_BYTES = 1 << 20;
  private static final int OUTPUT_POLL_MILLIS = 10;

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

  /**
   * Returns the secret in {@code file}, also under an archived passphrase; throws ConfigException
   * if it cannot be unwrapped.
   */
  public byte[] readSecret(Path file) throws IOException {
    byte[] wrapped = Files.readAllBytes(file);
    try {
      return unwrapSecret(wrapped, file.toString());
    } catch (ConfigException | IOException e) {
      if (passphraseFile != null && Files.exists(passphraseFile)) {
        for (Path archivedFile : listArchivedFiles(passphraseFile)) {
          Optional<byte[]> secret = PassphraseCipher.decrypt(readPassphrase(archivedFile), wrapped);
          if (secret.isPresent()) {
            return secret.get();
          }
        }
      }
      throw new KeyUnwrapException(e);
    }
  }

  /** Wraps {@code secret} and replaces {@code file} atomically. */
  public void writeSecretDurably(Path file, byte[] secret) throws IOException {
    try (var _ = lockFile(file)) {
      DurableFiles.writeExclusively(file, wrapSecret(secret));
    }
  }

  /** Wraps the secret in {@code file} again, without losing another process's concurrent write. */
  public void rewrapSecretDurably(Path file) throws IOException {
    try (var _ = lockFile(file)) {
      DurableFiles.writeExclusively(file, wrapSecret(readSecret(file)));
    }
  }

  /** Returns the file that holds the old passphrase during a change. Both then open a secret. */
  public static Path getPreviousFile(Path passphraseFile) {
    return passphraseFile.resolveSibling(passphraseFile.getFileName() + ".previous");
  }

  /** Returns the files with replaced passphrases, which keyrings elsewhere may still need. */
  public static List<Path> listArchivedFiles(Path passphraseFile) throws IOException {
    Path directory = passphraseFile.toAbsolutePath().resolveSibling("");
    if (!Files.isReadable(directory)) {
      return List.of();
    }
    String prefix = passphraseFile.toAbsolutePath() + ARCHIVE_INFIX;
    try (var files = Files.list(directory)) {
      return files.filter(file -> file.toString().startsWith(prefix)).sorted().toList();
    }
  }

  /** Waits for the lock file beside {@code file}. Closing the result releases it. */
  public static FileChannel lockFile(Path file) throws IOException {
    var channel =
        FileChannel.open(
            file.resolveSibling(file.getFileName() + LOCK_SUFFIX),
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      channel.lock();
      return channel;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Wraps {@code secret}, and checks that it unwraps. */
  public byte[] wrapSecret(byte[] secret) throws IOException {
    byte[] wrapped =
        passphraseFile != null
            ? PassphraseCipher.encrypt(readPassphrase(passphraseFile), secret)
            : runCommand(Objects.requireNonNull(wrapCommand), secret);
    if (passphraseFile == null
        && !MessageDigest.isEqual(secret, unwrapSecret(wrapped, "the wrapped secret"))) {
      throw new ConfigException("unwrap_command does not reverse wrap_command; fix the commands");
    }
    return wrapped;
  }

  /** Unwraps bytes that error messages call {@code sourceName}, without archived passphrases. */
  public byte[] unwrapSecret(byte[] wrapped, String sourceName) throws IOException {
    if (passphraseFile == null) {
      return runCommand(Objects.requireNonNull(unwrapCommand), wrapped);
    }
    Path previousFile = getPreviousFile(passphraseFile);
    return PassphraseCipher.decrypt(readPassphrase(passphraseFile), wrapped)
        .or(
            () ->
                Files.exists(previousFile)
                    ? PassphraseCipher.decrypt(readPassphrase(previousFile), wrapped)
                    : Optional.empty())
        .orElseThrow(
            () ->
                new ConfigException(
                    "the passphrase in %s does not open %s; check the passphrase, or restore the file"
                        .formatted(passphraseFile, sourceName)));
  }

  /** Throws ConfigException if {@code file} is missing or empty. */
  public static char[] readPassphrase(Path file) {
    if (Files.notExists(file)) {
      throw new ConfigException(
          file
              + " does not exist; install the keyring's passphrase there (see"
              + " docs/operations/keys.md)");
    }
    String passphrase = ConfigFiles.readText(file).strip();
    if (passphrase.isEmpty()) {
      throw new ConfigException(file + " is empty; write the keyring's passphrase into it");
    }
    return passphrase.toCharArray();
  }

  /**
   * Does not wait for the end of {@code stream}, which a child of {@code process} may hold open.
   */
  private static byte[] readUntilExit(Process process, InputStream stream) throws IOException {
    var output = new ByteArrayOutputStream();
    try {
      boolean hasExited;
      do {
        hasExited = process.waitFor(OUTPUT_POLL_MILLIS, TimeUnit.MILLISECONDS);
        output.writeBytes(stream.readNBytes(stream.available()));
        if (output.size() > MAX_OUTPUT_BYTES) {
          throw new IOException("over " + MAX_OUTPUT_BYTES + " bytes of output");
        }
      } while (!hasExited);
      return output.toByteArray();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    }
  }

  private static byte[] runCommand(List<String> command, byte[] input) throws IOException {
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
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
      byte[] output = readUntilExit(process, standardOutput);
      int exitCode = process.exitValue();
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
