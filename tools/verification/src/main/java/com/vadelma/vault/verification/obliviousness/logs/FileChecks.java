package com.vadelma.vault.verification.obliviousness.logs;

import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.provider.ShareReader;
import com.vadelma.vault.verification.inspection.CheckResult;
import com.vadelma.vault.verification.inspection.FileSearch;
import com.vadelma.vault.verification.inspection.RandomnessTest;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Checks the files of providers' nodes. */
final class FileChecks {
  private static final int SLOT_BYTES = StoredArray.SHARE_BYTES + SlotCipher.OVERHEAD_BYTES;

  private final RandomnessTest randomness = new RandomnessTest(true);
  private final LongSet slotSuffixes = new LongOpenHashSet();
  private final List<String> repetitions = new ArrayList<>();

  /** Searches {@code files} for each of {@code markers}, in several encodings. */
  static Finding searchMarkers(List<Path> files, List<String> markers) throws IOException {
    var violations = new ArrayList<String>();
    long byteCount = 0;
    for (Path file : files) {
      byteCount += Files.size(file);
      markers.stream()
          .filter(marker -> FileSearch.containsMarker(file, marker))
          .forEach(marker -> violations.add(marker + " is in " + file));
    }
    return Finding.ofExactCheck(Check.NO_MARKER, "", byteCount, "bytes", violations);
  }

  /** Adds the items of a node's data directory that consist of whole slots. */
  void addNode(Path dataDirectory) throws IOException {
    try (ShareReader reader = ShareReader.open(dataDirectory)) {
      for (ShareReader.StoredShare share : reader.listShares()) {
        if (share.length() % SLOT_BYTES == 0) {
          reader.readShare(share.label()).ifPresent(this::addItem);
        }
      }
    }
  }

  /** A share that a job carried without new bytes would be found in the input and the output. */
  void addItem(byte[] item) {
    for (int offset = 0; offset < item.length; offset += SLOT_BYTES) {
      byte[] slot = Arrays.copyOfRange(item, offset, offset + SLOT_BYTES);
      randomness.addSample(slot);
      long suffix = ByteBuffer.wrap(slot).getLong(SLOT_BYTES - Long.BYTES);
      if (!slotSuffixes.add(suffix)) {
        repetitions.add("two slots end with " + HexFormat.of().toHexDigits(suffix));
      }
    }
  }

  Finding checkSlots() {
    CheckResult result = randomness.toResult("");
    var violations = new ArrayList<>(repetitions);
    if (!result.passed()) {
      violations.add(result.detail());
    }
    return Finding.ofExactCheck(Check.RANDOM_SLOTS, "", slotSuffixes.size(), "slots", violations);
  }
}
