package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The command line's inputs and output, as bytes. */
public final class StandardStreams {
  public static final Path STANDARD_INPUT = Path.of("-");

  private StandardStreams() {}

  /** Opens {@code file}, or standard input for {@code -}. */
  public static InputStream openInput(Path file) throws IOException {
    checkInput(file);
    return file.equals(STANDARD_INPUT) ? System.in : Files.newInputStream(file);
  }

  /** Returns an unbuffered stream that, unlike {@code System.out}, reports write errors. */
  public static OutputStream openStandardOutput() {
    return new FileOutputStream(FileDescriptor.out);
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
