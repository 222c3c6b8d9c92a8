package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.Handover;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's applied state of splitting.
 *
 * @param isActive false for a child that does not serve its class yet
 * @param handovers one element for each handover that is planned with this shard as the parent
 * @param children the shards that may serve a class of this one, whatever the shard map says; null
 *     from release 0.3.0
 */
public record SplitStatus(
    boolean isActive, List<Progress> handovers, @Nullable List<Integer> children) {
  /**
   * The progress of the handover to {@code child}. Only the leader knows the two numbers.
   *
   * @param scannedPercent how much of the directory the present pass has copied or dropped
   * @param failedRecordCount the records whose last copy failed; they delay the handover
   */
  public record Progress(
      int child, Handover.State state, int scannedPercent, int failedRecordCount) {}
}
