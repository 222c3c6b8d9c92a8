package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A position in an import's input up to which every line is stored or reported. Saved as JSON, in
 * the file that the option {@code --checkpoint} names.
 *
 * @param inputs the token's fingerprint and the options, then each file's path, size and
 *     modification time, and a zip member's CRC-32, since reproducible archives have fixed times
 * @param lineNumber the last finished line of the file with {@code fileIndex}
 */
record ResumePosition(
    int formatVersion, List<String> inputs, int fileIndex, long lineNumber, long rejectedCount) {
  static final int FORMAT_VERSION = 2;

  /** Reads {@code resumeFile}, or returns the start of {@code files} if it does not exist. */
  static ResumePosition load(
      Path resumeFile, List<InputFile> files, String tokenFingerprint, String options)
      throws IOException {
    var inputs = new ArrayList<>(List.of(tokenFingerprint + options));
    for (InputFile input : files) {
      Path file = input.path();
      if (!Files.isRegularFile(file)) {
        throw new ConfigException("--checkpoint needs regular files, which '" + file + "' is not");
      }
      inputs.add(
          (input.isZipMember() ? file.toUri() : file.toRealPath())
              + " "
              + Files.size(file)
              + " "
              + Files.getLastModifiedTime(file)
              + (input.isZipMember() ? " " + Files.getAttribute(file, "zip:crc") : ""));
    }
    if (!Files.exists(resumeFile)) {
      return new ResumePosition(FORMAT_VERSION, inputs, 0, 0, 0);
    }
    ResumePosition saved = Json.readFile(resumeFile, ResumePosition.class);
    if (saved.formatVersion != FORMAT_VERSION || !saved.inputs.equals(inputs)) {
      throw new ConfigException(
          resumeFile
              + " belongs to another token, release, --id-prefix, --bundles or --new-ids or to"
              + " other input files, or they have changed; delete it to start again");
    }
    return saved;
  }

  ResumePosition withFinishedLine(int newFileIndex, long newLineNumber, boolean rejected) {
    return new ResumePosition(
        formatVersion, inputs, newFileIndex, newLineNumber, rejectedCount + (rejected ? 1 : 0));
  }
}
