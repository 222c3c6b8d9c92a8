package com.vadelma.vault.verification.inspection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16LE;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Searches raw files, without knowledge of their format. */
public final class FileSearch {
  public static final int CHUNK_BYTES = 1 << 20;

  /** Chunks overlap by more than the longest pattern. */
  private static final int OVERLAP_BYTES = 256;

  private FileSearch() {}

  /** Returns {@code root} if it is a file, or else the files below it, sorted by name. */
  public static List<Path> listFiles(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Looks for an ASCII {@code marker} as it is, and in UTF-16, hex and Base64. */
  public static boolean containsMarker(Path file, String marker) {
    byte[] bytes = marker.getBytes(US_ASCII);
    List<String> patterns = new ArrayList<>();
    patterns.add(marker);
    patterns.add(new String(marker.getBytes(UTF_16LE), 0, 2 * bytes.length - 1, ISO_8859_1));
    patterns.add(HexFormat.of().formatHex(bytes));
    for (int start = 0; start < 3; start++) {
      int end = start + (bytes.length - start) / 3 * 3;
      patterns.add(Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, start, end)));
    }
    return matchesAnyChunk(
        file, chunk -> patterns.stream().anyMatch(new String(chunk, ISO_8859_1)::contains));
  }

  private static boolean matchesAnyChunk(Path file, Predicate<byte[]> predicate) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] buffer = new byte[OVERLAP_BYTES + CHUNK_BYTES];
      while (true) {
        int count = input.readNBytes(buffer, OVERLAP_BYTES, CHUNK_BYTES);
        if (count == 0) {
          return false;
        }
        if (predicate.test(Arrays.copyOf(buffer, OVERLAP_BYTES + count))) {
          return true;
        }
        System.arraycopy(buffer, count, buffer, 0, OVERLAP_BYTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
