package com.vadelma.vault.deployment;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ShardSettings;
import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;

/** Values that replace those of {@link ShardSettings#DEFAULT}, by snake_case key. */
public record SettingsOverrides(@JsonValue Map<String, BigDecimal> values) {
  public static final SettingsOverrides NONE = new SettingsOverrides(Map.of());

  private static final Map<String, Double> MINIMUMS =
      Map.of("page_bytes", 512.0, "space_factor", 1.5, "erasure_deadline_seconds", 1.0);
  private static final Map<String, Double> MAXIMUMS =
      Map.of(
          "page_bytes",
          32_768.0,
          "space_factor",
          1000.0,
          "round_delay_micros",
          500_000.0,
          "pad_pool_fraction",
          0.4);

  /** Throws IllegalArgumentException for an unknown key or a value out of range. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public SettingsOverrides {
    values = new TreeMap<>(values);
    values.remove(ShardSettings.REMOVED_KEY);
    Map<String, BigDecimal> defaults = toMap(ShardSettings.DEFAULT);
    values.forEach((key, value) -> checkValue(key, value, defaults));
  }

  /** Returns overrides that set every key to its value in {@code settings}. */
  public static SettingsOverrides of(ShardSettings settings) {
    return new SettingsOverrides(toMap(settings));
  }

  /** Returns these overrides with {@code newer} on top. */
  public SettingsOverrides merge(SettingsOverrides newer) {
    var merged = new TreeMap<>(values);
    merged.putAll(newer.values);
    return new SettingsOverrides(merged);
  }

  /** Throws IllegalArgumentException for values that {@link ShardSettings} refuses. */
  public ShardSettings toSettings() {
    try {
      return Json.MAPPER.convertValue(
          of(ShardSettings.DEFAULT).merge(this).values, ShardSettings.class);
    } catch (IllegalArgumentException e) {
      throw e.getCause() instanceof ValueInstantiationException wrapper
              && wrapper.getCause() instanceof IllegalArgumentException refusal
          ? refusal
          : e;
    }
  }

  private static void checkValue(String key, BigDecimal value, Map<String, BigDecimal> defaults) {
    if (!defaults.containsKey(key)) {
      throw new IllegalArgumentException(
          "the setting '" + key + "' is unknown; use one of " + defaults.keySet());
    }
    boolean isIntegral =
        Json.MAPPER.valueToTree(ShardSettings.DEFAULT).path(key).isIntegralNumber();
    double minimum = MINIMUMS.getOrDefault(key, 0.0);
    double maximum = MAXIMUMS.getOrDefault(key, (double) Integer.MAX_VALUE);
    if (value.doubleValue() < minimum
        || value.doubleValue() > maximum
        || (isIntegral && value.stripTrailingZeros().scale() > 0)) {
      throw new IllegalArgumentException(
          "the setting '%s' is %s; set it to %s from %s to %s"
              .formatted(
                  key,
                  value,
                  isIntegral ? "an integer" : "a number",
                  formatNumber(minimum),
                  formatNumber(maximum)));
    }
  }

  private static String formatNumber(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  private static Map<String, BigDecimal> toMap(ShardSettings settings) {
    return Json.MAPPER.convertValue(settings, new TypeReference<TreeMap<String, BigDecimal>>() {});
  }
}
