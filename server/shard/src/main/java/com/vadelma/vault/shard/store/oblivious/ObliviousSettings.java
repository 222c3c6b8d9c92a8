package com.vadelma.vault.shard.store.oblivious;

import com.vadelma.vault.common.Membership;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;

/**
 * The parameters of a {@link BlockStore}.
 *
 * @param padArrayCount per provider
 * @param spareRatio steps per live block between two rebuilds of a pad array
 * @param slack extra slots per array, in standard deviations of its load
 * @param stashFraction the part of the shard's memory that the cache leaves to the block store
 * @param shortLivedLevels the upper tree levels that use the nodes' short-lived stream
 */
public record ObliviousSettings(
    int blockBytes,
    int rootCount,
    int depth,
    int fanOut,
    int padArrayCount,
    double spareRatio,
    double slack,
    double stashFraction,
    int shortLivedLevels,
    Defect defect) {
  /** A deliberate leak, which a control run of the trace tests must detect. */
  public enum Defect {
    NONE,
    NO_DUMMY_READS,
    KEEP_POSITION,
    RANDOM_PATH_ON_STASH_HIT,
    SIZE_FROM_OCCUPANCY
  }

  public ObliviousSettings {
    if (rootCount <= 0 || rootCount % Membership.PROVIDER_COUNT != 0) {
      throw new IllegalArgumentException(
          "roots must be a positive multiple of 4, got " + rootCount);
    }
  }

  /** Parses comma-separated {@code name=value} pairs, each of which overrides a default. */
  public static ObliviousSettings parseSettings(String text) {
    var values =
        new HashMap<>(
            Map.of(
                "block_bytes",
                "1024",
                "roots",
                "64",
                "depth",
                "3",
                "fan_out",
                "4",
                "pad_arrays",
                "256",
                "spare_ratio",
                "1.5",
                "slack",
                "4",
                "stash_fraction",
                "0.5",
                "short_lived_levels",
                "3",
                "defect",
                "NONE"));
    for (String pair : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length != 2 || values.replace(parts[0], parts[1]) == null) {
        throw new IllegalArgumentException(
            "expected name=value with a name from " + values.keySet() + ", got " + pair);
      }
    }
    ToIntFunction<String> integers = name -> Integer.parseInt(values.get(name));
    ToDoubleFunction<String> doubles = name -> Double.parseDouble(values.get(name));
    return new ObliviousSettings(
        integers.applyAsInt("block_bytes"),
        integers.applyAsInt("roots"),
        integers.applyAsInt("depth"),
        integers.applyAsInt("fan_out"),
        integers.applyAsInt("pad_arrays"),
        doubles.applyAsDouble("spare_ratio"),
        doubles.applyAsDouble("slack"),
        doubles.applyAsDouble("stash_fraction"),
        integers.applyAsInt("short_lived_levels"),
        Defect.valueOf(values.get("defect")));
  }
}
