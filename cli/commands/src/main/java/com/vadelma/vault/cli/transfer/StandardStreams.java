package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.ControlCharacters;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SyncFailedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** The command line's inputs and output, as bytes. */
public final class StandardStreams {
  public static final Path STANDARD_INPUT = Path.of("-");
  public static final String WRITE_FAILURE = "cannot write to standard output";

  /** Opened once, because {@link FileDescriptor#out} retains every stream that is opened on it. */
  private static final OutputStream LINE_OUTPUT = openStandardOutput();

  private StandardStreams() {}

  /** Opens {@code file}, or standard input for {@code -}. */
  public static InputStream openInput(Path file) throws IOException {
    checkInput(file);
    return file.equals(STANDARD_INPUT) ? System.in : Files.newInputStream(file);
  }

  /** Returns an unbuffered stream that, unlike {@code System.out}, reports write errors. */
  public static OutputStream openStandardOutput() {
    return new FileOutputStream(FileDescriptor.out) {
      @Override
      public void write(byte[] bytes) throws IOException {
        write(bytes, 0, bytes.length);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
          super.write(bytes, offset, length);
        } catch (IOException e) {
          throw new IOException(WRITE_FAILURE + ": " + e.getMessage(), e);
        }
      }
    };
  }

  /** Prints one line on standard output, and throws if that fails. */
  public static void printLine(String line) throws IOException {
    LINE_OUTPUT.write((line + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Prints {@code value} as one line of JSON that holds no character which a terminal interprets.
   */
  public static void printJsonLine(Object value) throws IOException {
    printLine(ControlCharacters.escapeText(Json.toText(value)));
  }

  /** Syncs standard output if it is a file. Some file systems report a full disk only then. */
  public static void syncStandardOutput() throws IOException {
    if (Files.isRegularFile(Path.of("/dev/stdout"))) {
      try {
        FileDescriptor.out.sync();
      } catch (SyncFailedException e) {
        throw new IOException(WRITE_FAILURE + ": " + e.getMessage(), e);
      }
    }
  }

  /**
   * Replaces {@code file} atomically, with mode 0600, or writes to it if it is a pipe, a device or
   * the name of an open file descriptor.
   */
  public static void writePrivateFile(Path file, byte[] content) throws IOException {
    Path descriptor = findDescriptor(file);
    if (descriptor != null && descriptor.endsWith("1")) {
      openStandardOutput().write(content);
    } else if (descriptor != null) {
      Files.write(file, content, StandardOpenOption.APPEND);
    } else if (Files.isRegularFile(file)) {
      DurableFiles.writeAtomically(file.toRealPath(), content);
    } else if (Files.exists(file)) {
      Files.write(file, content, StandardOpenOption.WRITE);
    } else {
      Path directory = file.toAbsolutePath().resolveSibling("").toRealPath();
      DurableFiles.writeAtomically(directory.resolve(file.getFileName()), content);
    }
  }

  /** Returns the entry of {@code /dev/fd} to which {@code file} leads, or null. */
  private static @Nullable Path findDescriptor(Path file) throws IOException {
    // Files.exists is false for a loop of symbolic links.
    for (Path link = file.toAbsolutePath(); Files.exists(link) && Files.isSymbolicLink(link); ) {
      Path directory = link.resolveSibling("").toRealPath();
      if (directory.startsWith("/proc/" + ProcessHandle.current().pid())
          && directory.endsWith("fd")) {
        return link;
      }
      link = directory.resolve(Files.readSymbolicLink(link));
    }
    return null;
  }

  static void checkInput(Path file) {
    if (!file.equals(STANDARD_INPUT) && (!Files.isReadable(file) || Files.isDirectory(file))) {
      throw new ConfigException(
          file
              + (Files.isDirectory(file)
                  ? " is a directory; name the files in it"
                  : " does not exist or is not readable; check the path"));
    }
  }
}
