package com.vadelma.vault.common;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * The operator's settings of a shard.
 *
 * @param pageBytes the size of a page and of each share; fixed when the cluster is created
 * @param spaceFactor the sweep keeps stored pages under this multiple of live pages
 * @param roundDelayMicros the longest wait for more requests before a round leaves
 * @param erasureDeadlineSeconds the time within which dead data leaves the providers
 * @param nodeReplacementSeconds how long a node is unreachable before spare nodes take over its
 *     extents
 * @param minPadPoolSize the least number of unused pads per provider
 * @param minShufflePoolSize the shuffle pool's least mean delay, in retired pages, and twice its
 *     least size. Its key is {@code relocation_floor}.
 * @param padSeedBytes 32 if the extents of release 0.1.0 store each pad as its seed, and otherwise
 *     0. A new cluster cannot set it.
 * @param dataPieces k from 2 to 4 if the extents of release 0.1.0 cut each share into k pieces and
 *     two of parity, and otherwise 1. A new cluster cannot set it.
 * @param padPoolFraction the unused pads per provider, as a fraction of the pages that the sweep
 *     allows. Each 0.01 costs about 2% of disk space; see journal/unlinkability.md.
 * @param engine fixed when the cluster is created
 * @param padFormat fixed when the cluster is created
 * @param dummyRatio the oblivious engine's pad period, as a multiple of the shard's block count.
 *     Lower values save disk space and cost writes.
 */
@JsonIgnoreProperties(ShardSettings.REMOVED_KEY)
public record ShardSettings(
    int pageBytes,
    double spaceFactor,
    int roundDelayMicros,
    long erasureDeadlineSeconds,
    long nodeReplacementSeconds,
    int minPadPoolSize,
    @JsonProperty("relocation_floor") int minShufflePoolSize,
    int padSeedBytes,
    int dataPieces,
    double padPoolFraction,
    Engine engine,
    PadFormat padFormat,
    Double dummyRatio) {
  /** How a shard stores its records at the providers. */
  public enum Engine {
    /** Pages in a shuffle pool, as in releases 0.1.0 to 0.4.0. */
    PAGED,
    /** Blocks in arrays whose traffic does not depend on the records that clients use. */
    OBLIVIOUS;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What the three pad providers of the oblivious engine store for each block. */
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

  /** The keys that the bundles of releases 0.1.0 to 0.4.0 lack, and that those releases refuse. */
  public static final List<String> ENGINE_KEYS = List.of("engine", "pad_format", "dummy_ratio");

  /** The keys that have no effect on the records of the oblivious engine. */
  public static final List<String> PAGED_KEYS =
      List.of(
          "page_bytes",
          "space_factor",
          "min_pad_pool_size",
          "relocation_floor",
          "pad_pool_fraction",
          "pad_seed_bytes",
          "data_pieces");

  /** A key that stored topologies and bundles may have. Its value has no effect. */
  public static final String REMOVED_KEY = "forward_writes";

  public static final double DEFAULT_PAD_POOL_FRACTION = 0.25;
  public static final double DEFAULT_DUMMY_RATIO = 2.5;
  public static final int PAD_SEED_BYTES = 32;
  public static final int MAX_DATA_PIECES = 4;
  public static final int PARITY_PIECES = 2;

  public static final ShardSettings DEFAULT =
      new ShardSettings(3072, 2, 6000, 86_400, 60, 1024, 1000);

  public ShardSettings {
    // A bundle may lack the ENGINE_KEYS.
    engine = Objects.requireNonNullElse(engine, Engine.PAGED);
    padFormat = Objects.requireNonNullElse(padFormat, PadFormat.FULL);
    dummyRatio = Objects.requireNonNullElse(dummyRatio, DEFAULT_DUMMY_RATIO);
    if (padFormat == PadFormat.SEED && engine != Engine.OBLIVIOUS) {
      throw new IllegalArgumentException(
          "the setting 'pad_format' is seed, which needs the oblivious engine; set it to full, or"
              + " set 'engine' to oblivious");
    }
    if (padSeedBytes != 0 && padSeedBytes != PAD_SEED_BYTES) {
      throw new IllegalArgumentException(
          "the setting 'pad_seed_bytes' is " + padSeedBytes + "; set it to 0 or " + PAD_SEED_BYTES);
    }
    checkDataPieces(dataPieces);
    if (pageBytes % dataPieces != 0 || padSeedBytes % dataPieces != 0) {
      throw new IllegalArgumentException(
          "the setting 'data_pieces' is %d; set it to a divisor of page_bytes (%d) and pad_seed_bytes (%d)"
              .formatted(dataPieces, pageBytes, padSeedBytes));
    }
  }

  /** Throws IllegalArgumentException unless {@code dataPieces} is a valid value of its setting. */
  public static void checkDataPieces(int dataPieces) {
    if (dataPieces < 1 || dataPieces > MAX_DATA_PIECES) {
      throw new IllegalArgumentException(
          "the setting 'data_pieces' is %d; set it to a value from 1 to %d"
              .formatted(dataPieces, MAX_DATA_PIECES));
    }
  }

  /** Creates settings with the defaults of {@code padSeedBytes} and the components after it. */
  public ShardSettings(
      int pageBytes,
      double spaceFactor,
      int roundDelayMicros,
      long erasureDeadlineSeconds,
      long nodeReplacementSeconds,
      int minPadPoolSize,
      int minShufflePoolSize) {
    this(
        pageBytes,
        spaceFactor,
        roundDelayMicros,
        erasureDeadlineSeconds,
        nodeReplacementSeconds,
        minPadPoolSize,
        minShufflePoolSize,
        0,
        1,
        DEFAULT_PAD_POOL_FRACTION);
  }

  /** Creates settings of the default engine. */
  public ShardSettings(
      int pageBytes,
      double spaceFactor,
      int roundDelayMicros,
      long erasureDeadlineSeconds,
      long nodeReplacementSeconds,
      int minPadPoolSize,
      int minShufflePoolSize,
      int padSeedBytes,
      int dataPieces,
      double padPoolFraction) {
    this(
        pageBytes,
        spaceFactor,
        roundDelayMicros,
        erasureDeadlineSeconds,
        nodeReplacementSeconds,
        minPadPoolSize,
        minShufflePoolSize,
        padSeedBytes,
        dataPieces,
        padPoolFraction,
        readDefaultEngine(),
        PadFormat.FULL,
        DEFAULT_DUMMY_RATIO);
  }

  /**
   * Returns the engine of new clusters. The variable lets unchanged tests and scripts run on the
   * oblivious engine; see journal/acceptance-on-oblivious-engine.md. Stored settings ignore it.
   */
  private static Engine readDefaultEngine() {
    String name = System.getenv().getOrDefault("VADELMA_DEFAULT_ENGINE", "paged");
    return Engine.valueOf(name.toUpperCase(Locale.ROOT));
  }

  /** Returns these settings for the oblivious engine. */
  public ShardSettings withObliviousEngine(PadFormat newPadFormat) {
    return withObliviousEngine(newPadFormat, dummyRatio);
  }

  public ShardSettings withObliviousEngine(PadFormat newPadFormat, double newDummyRatio) {
    return new ShardSettings(
        pageBytes,
        spaceFactor,
        roundDelayMicros,
        erasureDeadlineSeconds,
        nodeReplacementSeconds,
        minPadPoolSize,
        minShufflePoolSize,
        padSeedBytes,
        dataPieces,
        padPoolFraction,
        Engine.OBLIVIOUS,
        newPadFormat,
        newDummyRatio);
  }

  /**
   * Returns the longest delay in the shuffle pool of a shard with {@code livePages}, in retired
   * pages. A larger store has fewer reads of any one age, so what a provider can confirm depends on
   * the delay as a fraction of the shard.
   */
  public int computeMaxPoolDelay(long livePages) {
    return (int) Math.clamp(livePages * 3 / 8, 2L * minShufflePoolSize, Integer.MAX_VALUE);
  }
}
