package com.vadelma.vault.common;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The stored form of a {@link Membership}. */
public final class MembershipFile {

  private record Content(
      int formatVersion,
      @Nullable String clusterId,
      @Nullable String sha256,
      Membership membership) {}

  private MembershipFile() {}

  public static Membership read(Path file) {
    Content content = ChecksummedFiles.readFile(file, Content.class);
    return content.membership();
  }

  /** Writes a file that names no cluster. */
  public static void writeDurably(Path file, Membership membership) throws IOException {
    writeDurably(file, membership, null);
  }

  public static void writeDurably(Path file, Membership membership, @Nullable String clusterId)
      throws IOException {
    ChecksummedFiles.writeFileDurably(
        file, new Content(ChecksummedFiles.FORMAT_VERSION, clusterId, null, membership), clusterId);
  }
}
