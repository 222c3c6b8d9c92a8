package com.vadelma.vault.gateway;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Refuses a data directory without hard links, which the erasure of Raft's files needs. */
final class HardLinkCheck {
  /** The texts of EPERM, EOPNOTSUPP and ENOSYS. A full disk must not prevent the start. */
  private static final Set<String> UNSUPPORTED_REASONS =
      Set.of("Operation not permitted", "Operation not supported", "Function not implemented");

  private HardLinkCheck() {}

  /**
   * Links {@code existingFile} within its directory; throws ConfigException if that is unsupported.
   */
  static void checkSupport(Path existingFile) throws IOException {
    Path link = existingFile.resolveSibling("link" + DurableFiles.TEMPORARY_SUFFIX);
    try {
      Files.deleteIfExists(link);
      Files.delete(Files.createLink(link, existingFile));
    } catch (FileSystemException e) {
      if (UNSUPPORTED_REASONS.contains(String.valueOf(e.getReason()))) {
        throw new ConfigException(
            "the file system of %s has no hard links, which a gateway needs to erase old files; move data_directory to one such as ext4 or XFS"
                .formatted(existingFile.getParent()),
            e);
      }
    }
  }
}
