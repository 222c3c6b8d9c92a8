package com.vadelma.vault.migration.converter;

import com.vadelma.vault.common.ShardSettings.PadFormat;

/**
 * The operator's choices, which must be the same at all gateways.
 *
 * @param allowsBackup whether a shard may start from its backup, without the stores of its last
 *     second
 * @param acceptsDamage whether that backup may be incomplete, so that deleted records may return
 * @param maxUnreadableCount how many records of a shard may lose their bodies for good
 */
public record ConversionOptions(
    PadFormat padFormat,
    double dummyRatio,
    boolean allowsBackup,
    boolean acceptsDamage,
    long maxUnreadableCount) {}
