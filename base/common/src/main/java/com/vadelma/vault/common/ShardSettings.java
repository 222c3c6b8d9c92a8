package com.vadelma.vault.common;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * The operator's settings of a shard.
 *
 * @param roundDelayMicros the longest wait for more requests before a round leaves
 * @param erasureDeadlineSeconds the time within which dead data leaves the providers
 * @param nodeReplacementSeconds how long a node is unreachable before spare nodes take over its
 *     extents
 * @param padFormat fixed when the cluster is created
 * @param dummyRatio the pad period, as a multiple of the shard's block count. Lower values save
 *     disk space and cost writes.
 */
@JsonIgnoreProperties({
  "data_pieces",
  "forward_writes",
  "min_pad_pool_size",
  "pad_pool_fraction",
  "pad_seed_bytes",
  "page_bytes",
  "relocation_floor",
  "space_factor"
})
public record ShardSettings(
    int roundDelayMicros,
    long erasureDeadlineSeconds,
    long nodeReplacementSeconds,
    PadFormat padFormat,
    Double dummyRatio) {
  /** What the three pad providers store for each block. */
  public enum PadFormat {
    FULL(1008),
    /**
     * The seed from which a gateway expands the pad. In a model, the providers then store about a
     * fifth of the bytes. It is not the default because the product's requirements ask for four
     * shares of full length. Select it if disk space matters more than that; see
     * journal/engine-ciphers.md.
     */
    SEED(PAD_SEED_BYTES);

    private final int padBytes;

    PadFormat(int padBytes) {
      this.padBytes = padBytes;
    }

    /** Returns the length of a pad's slot before it is sealed. */
    public int getPadBytes() {
      return padBytes;
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The keys of releases 0.1.0 to 0.4.0 that topologies and bundles may have, without effect. */
  public static final List<String> REMOVED_KEYS =
      List.of(ShardSettings.class.getAnnotation(JsonIgnoreProperties.class).value());

  /** The keys that a conversion sets, and that releases 0.1.0 to 0.4.0 refuse. */
  public static final List<String> CONVERSION_KEYS = List.of("pad_format", "dummy_ratio");

  public static final double DEFAULT_DUMMY_RATIO = 2.5;
  public static final int PAD_SEED_BYTES = 32;

  public static final ShardSettings DEFAULT = new ShardSettings(6000, 86_400, 60);

  public ShardSettings {
    // An unconverted bundle lacks the CONVERSION_KEYS.
    padFormat = Objects.requireNonNullElse(padFormat, PadFormat.FULL);
    dummyRatio = Objects.requireNonNullElse(dummyRatio, DEFAULT_DUMMY_RATIO);
  }

  /** Creates settings with the default pads. */
  public ShardSettings(
      int roundDelayMicros, long erasureDeadlineSeconds, long nodeReplacementSeconds) {
    this(
        roundDelayMicros,
        erasureDeadlineSeconds,
        nodeReplacementSeconds,
        PadFormat.FULL,
        DEFAULT_DUMMY_RATIO);
  }

  public ShardSettings withPads(PadFormat newPadFormat) {
    return withPads(newPadFormat, dummyRatio);
  }

  public ShardSettings withPads(PadFormat newPadFormat, double newDummyRatio) {
    return new ShardSettings(
        roundDelayMicros,
        erasureDeadlineSeconds,
        nodeReplacementSeconds,
        newPadFormat,
        newDummyRatio);
  }
}
