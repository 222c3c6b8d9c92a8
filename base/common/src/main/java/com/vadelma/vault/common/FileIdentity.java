package com.vadelma.vault.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/**
 * The file that {@code path} named at one time. A change of its content in place is not detected;
 * checksums cover that.
 *
 * @param key the device and inode
 * @param minBytes the size below which the file counts as truncated
 */
public record FileIdentity(Path path, Object key, long minBytes) {
  /** Returns the identity and the current size of the file at {@code path}. */
  public static FileIdentity readFrom(Path path) throws IOException {
    var attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return new FileIdentity(path, attributes.fileKey(), attributes.size());
  }

  public FileIdentity withMinBytes(long newMinBytes) {
    return new FileIdentity(path, key, newMinBytes);
  }

  /** Returns whether {@code path} still names this file, with at least {@code minBytes}. */
  public boolean isIntact() {
    try {
      FileIdentity current = readFrom(path);
      return Objects.equals(current.key, key) && current.minBytes >= minBytes;
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("stat of " + path + " failed; check the disk", e);
    }
  }

  /** Throws {@link LostFileException} unless the file {@link #isIntact}. */
  public void checkIntact() {
    if (!isIntact()) {
      throw new LostFileException(path);
    }
  }
}
