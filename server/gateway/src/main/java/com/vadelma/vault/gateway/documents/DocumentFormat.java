package com.vadelma.vault.gateway.documents;

import java.io.IOException;
import java.nio.file.Path;

/** How one kind of replicated document is versioned, sent and stored. */
interface DocumentFormat<T> {
  String getName();

  /** Every change must increase the version. */
  long getVersion(T value);

  /** Returns whether neither value can be a later version of the other. */
  default boolean hasConflict(T received, T committed) {
    return false;
  }

  /** Returns whether two values with the same version differ in a way that can go unnoticed. */
  default boolean hasOtherContent(T left, T right) {
    return false;
  }

  /** Returns {@code value} with a version that is higher by {@code count}, if the format can. */
  default T skipVersions(T value, long count) {
    return value;
  }

  /**
   * Returns whether a peer may run commands to store a value, which can outlast a call's timeout.
   */
  default boolean mayRunExternalCommands() {
    return false;
  }

  /** Returns whether a committed value takes effect although its file cannot be written. */
  default boolean appliesBeforeDurable() {
    return false;
  }

  byte[] encode(T value);

  T decode(byte[] bytes);

  /** Returns the file in the gateway's bundle that holds the committed value. */
  Path getFile();

  T readValue() throws IOException;

  void writeValueDurably(T value) throws IOException;

  /** Reads a file that may hold an encoded value, and so needs the same protection. */
  byte[] readProtectedFile(Path file) throws IOException;

  void writeProtectedFileDurably(Path file, byte[] content) throws IOException;
}
