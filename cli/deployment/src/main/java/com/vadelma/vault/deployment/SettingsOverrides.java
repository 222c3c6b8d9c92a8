package com.vadelma.vault.deployment;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.type.TypeReference;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Values that replace those of {@link ShardSettings#DEFAULT}, by snake_case key.
 *
 * @param values each is parsed from its text into a BigDecimal, or into an enum's constant
 */
public record SettingsOverrides(@JsonValue Map<String, ?> values) {
  public static final SettingsOverrides NONE = new SettingsOverrides(Map.of());

  private static final Map<String, List<?>> CHOICES =
      Map.of("pad_format", List.of(PadFormat.values()));
  private static final Map<String, Double> MINIMUMS =
      Map.of("erasure_deadline_seconds", 1.0, "dummy_ratio", 0.25);

  private static final Map<String, Double> MAXIMUMS =
      Map.of("round_delay_micros", 500_000.0, "dummy_ratio", 4.0);

  /** Throws IllegalArgumentException for an unknown key or a value out of range. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public SettingsOverrides {
    var parsed = new TreeMap<String, Object>(values);

    parsed.replaceAll((key, value) -> parseValue(key, String.valueOf(value)));
    values = parsed;
  }

  /** Returns overrides that set every key to its value in {@code settings}. */
  public static SettingsOverrides of(ShardSettings settings) {
    return new SettingsOverrides(toMap(settings));
  }

  /** Returns the keys that earlier releases had, and that have no effect. */
  public List<String> listRemovedKeys() {
    return ShardSettings.REMOVED_KEYS.stream().filter(values::containsKey).toList();
  }

  /** Returns these overrides without {@code keys}. */
  public SettingsOverrides removeKeys(List<String> keys) {
    var remaining = new TreeMap<String, Object>(values);
    remaining.keySet().removeAll(keys);
    return new SettingsOverrides(remaining);
  }

  /** Returns these overrides with {@code newer} on top. */
  public SettingsOverrides merge(SettingsOverrides newer) {
    var merged = new TreeMap<String, Object>(values);
    merged.putAll(newer.values);
    return new SettingsOverrides(merged);
  }

  public ShardSettings toSettings() {
    return Json.MAPPER.convertValue(
        of(ShardSettings.DEFAULT).merge(this).values, ShardSettings.class);
  }

  private static Object parseValue(String key, String text) {
    Map<String, Object> defaults = toMap(ShardSettings.DEFAULT);
    if (!defaults.containsKey(key) && !ShardSettings.REMOVED_KEYS.contains(key)) {
      throw new IllegalArgumentException(
          "the setting '" + key + "' is unknown; use one of " + defaults.keySet());
    }
    List<?> choices = CHOICES.get(key);
    if (choices == null) {
      return parseNumber(key, text);
    }
    return choices.stream()
        .filter(choice -> choice.toString().equals(text))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the setting '%s' is %s; set it to one of %s".formatted(key, text, choices)));
  }

  private static BigDecimal parseNumber(String key, String text) {
    boolean isIntegral =
        Json.MAPPER.valueToTree(ShardSettings.DEFAULT).path(key).isIntegralNumber();
    double minimum = MINIMUMS.getOrDefault(key, 0.0);
    double maximum = MAXIMUMS.getOrDefault(key, (double) Integer.MAX_VALUE);
    BigDecimal value;
    try {
      value = new BigDecimal(text);
    } catch (NumberFormatException _) {
      value = null;
    }
    if (value == null
        || value.doubleValue() < minimum
        || value.doubleValue() > maximum
        || (isIntegral && value.stripTrailingZeros().scale() > 0)) {
      throw new IllegalArgumentException(
          "the setting '%s' is %s; set it to %s from %s to %s"
              .formatted(
                  key,
                  text,
                  isIntegral ? "an integer" : "a number",
                  formatNumber(minimum),
                  formatNumber(maximum)));
    }
    return value;
  }

  /** Returns whether two values of one key are equal, whatever the scale of a number. */
  static boolean isSameValue(Object first, Object second) {
    return (first instanceof BigDecimal left && second instanceof BigDecimal right)
        ? left.compareTo(right) == 0
        : first.equals(second);
  }

  private static String formatNumber(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  private static Map<String, Object> toMap(ShardSettings settings) {
    return Json.MAPPER.convertValue(settings, new TypeReference<TreeMap<String, Object>>() {});
  }
}
