package com.vadelma.vault.common;

import java.io.IOException;
import java.nio.file.Path;

/** The stored form of a {@link Membership}. */
public final class MembershipFile {
  private static final int FORMAT_VERSION = 1;

  private record Content(int formatVersion, Membership membership) {}

  private MembershipFile() {}

  public static Membership read(Path file) {
    Content content = Json.readFile(file, Content.class);
    ConfigFiles.checkFormatVersion(file, content.formatVersion(), FORMAT_VERSION);
    return content.membership();
  }

  public static void writeDurably(Path file, Membership membership) throws IOException {
    Json.writeFileDurably(file, new Content(FORMAT_VERSION, membership));
  }
}
