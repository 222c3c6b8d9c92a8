package com.vadelma.vault.migration.directory;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How the shares of one extent are sealed and stored. It is fixed when the extent is opened.
 *
 * @param version {@link #FIRST_VERSION} or {@link #CURRENT_VERSION}
 * @param logProvider for an extent of the write-ahead log, the provider of all its closing shares;
 *     otherwise {@link #NO_PROVIDER}
 * @param stripeWidths for each provider, the data nodes of a stripe, or 1 if it has no stripes
 */
public record ExtentFormat(int version, int logProvider, List<Integer> stripeWidths) {
  /** Release 0.1.0, in which the settings data_pieces and pad_seed_bytes select the layout. */
  public static final int FIRST_VERSION = 1;

  public static final int CURRENT_VERSION = 2;
  public static final int NO_PROVIDER = -1;

  public static final ExtentFormat FIRST =
      new ExtentFormat(FIRST_VERSION, NO_PROVIDER, Collections.nCopies(Slots.SHARE_COUNT, 1));

  static final int BYTES = 2 + Slots.SHARE_COUNT;

  /** Returns whether any provider has stripes. */
  public boolean isStriped() {
    return stripeWidths.stream().anyMatch(width -> width > 1);
  }

  public boolean isLog() {
    return logProvider != NO_PROVIDER;
  }

  /** Returns version (1) | log provider (1) | 4 x stripe width (1). */
  byte[] toBytes() {
    var output = ByteBuffer.allocate(BYTES).put((byte) version).put((byte) logProvider);
    stripeWidths.forEach(width -> output.put(width.byteValue()));
    return output.array();
  }

  static ExtentFormat readFrom(ByteBuffer input) {
    int version = input.get();
    if (version > CURRENT_VERSION) {
      throw new IllegalArgumentException(
          "extent format version " + version + " is unsupported; upgrade this gateway");
    }
    return new ExtentFormat(
        version,
        input.get(),
        IntStream.range(0, Slots.SHARE_COUNT).mapToObj(_ -> (int) input.get()).toList());
  }
}
