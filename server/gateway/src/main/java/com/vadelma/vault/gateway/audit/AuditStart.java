package com.vadelma.vault.gateway.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The first block that one run of a gateway wrote. It begins a file. A log that has returned to an
 * earlier stop is a valid chain, but lacks the starts after that stop.
 *
 * @param head the log's head after the block, in the form of {@link AuditLog#describeHead}
 */
public record AuditStart(String gateway, long blockNumber, String head, long timeMillis) {
  /** The {@code gateway} of an entry that marks a recovery of the cluster. No gateway has it. */
  static final String RECOVERY_NAME = "";

  private static final long ADDITION_BLOCK_NUMBER = -1;

  /** Returns an entry that attests that {@code gateway} was no member before {@code timeMillis}. */
  public static AuditStart ofAddition(String gateway, long timeMillis) {
    return new AuditStart(gateway, ADDITION_BLOCK_NUMBER, "", timeMillis);
  }

  /** Returns whether the log in {@code directory} began before its gateway first was a member. */
  static boolean isLogOlderThanAddition(
      Path directory, AuditChain chain, Collection<AuditStart> starts) throws IOException {
    for (AuditStart start : starts) {
      if (start.blockNumber == 0
          && starts.stream()
              .anyMatch(
                  other ->
                      other.blockNumber == ADDITION_BLOCK_NUMBER
                          && other.timeMillis >= start.timeMillis)
          && start.isInLog(directory, chain)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Describes the runs in the time range of {@code filter} that the log in {@code directory} lacks.
   *
   * @param warningConsumer gets the gaps that a recovery or a new audit disk explains
   */
  static List<String> describeMissingRuns(
      Path directory,
      AuditChain chain,
      Collection<AuditStart> starts,
      AuditFilter filter,
      Consumer<String> warningConsumer)
      throws IOException {
    List<Path> files = AuditFiles.listFiles(directory);
    // The reader reports the range of archived files.
    long firstNumber = files.isEmpty() ? 0 : AuditFiles.getFirstBlockNumber(files.getFirst());
    List<AuditStart> sortedStarts =
        starts.stream()
            .filter(start -> !start.gateway.equals(RECOVERY_NAME))
            .filter(start -> start.blockNumber != ADDITION_BLOCK_NUMBER)
            .sorted(Comparator.comparingLong(AuditStart::timeMillis))
            .toList();
    describeRecoveries(starts, filter).forEach(warningConsumer);
    long creationMillis =
        sortedStarts.stream()
            .filter(start -> start.blockNumber == 0)
            .mapToLong(AuditStart::timeMillis)
            .max()
            .orElse(0);
    // As for archived files, a search of all time gets only a warning for the runs of an older log.
    boolean allowsOlderLog = filter.fromMillis <= 0 && filter.toMillis > creationMillis;
    var errors = new ArrayList<String>();
    for (int index = 0; index < sortedStarts.size(); index++) {
      AuditStart start = sortedStarts.get(index);
      long endMillis =
          index + 1 < sortedStarts.size() ? sortedStarts.get(index + 1).timeMillis : Long.MAX_VALUE;
      if (start.timeMillis < filter.toMillis
          && endMillis >= filter.fromMillis
          && start.blockNumber >= firstNumber
          && !start.isInLog(directory, chain)) {
        String gap =
            "the log lacks the run that started at %s with block %d; it was rolled back or replaced, so search a later copy with 'vadelma audit list'"
                .formatted(Instant.ofEpochMilli(start.timeMillis), start.blockNumber);
        if (allowsOlderLog && start.timeMillis < creationMillis) {
          warningConsumer.accept(gap);
        } else {
          errors.add(gap);
        }
      }
    }
    return errors;
  }

  /** A recovery follows the loss of all data directories, and so of the starts that they held. */
  private static List<String> describeRecoveries(
      Collection<AuditStart> starts, AuditFilter filter) {
    return starts.stream()
        .filter(
            start -> start.gateway.equals(RECOVERY_NAME) && start.timeMillis >= filter.fromMillis)
        .max(Comparator.comparingLong(AuditStart::timeMillis))
        .map(
            recovery ->
                "the cluster was recovered at %s; if this log is from an old or new disk too, it lacks events before that"
                    .formatted(Instant.ofEpochMilli(recovery.timeMillis)))
        .stream()
        .toList();
  }

  private boolean isInLog(Path directory, AuditChain chain) throws IOException {
    Path file = AuditFiles.getPath(directory, blockNumber);
    AuditChain.Block block = Files.exists(file) ? AuditFiles.readFirstBlock(file, chain) : null;
    return block != null && AuditLog.formatHead(block.getHeadAfter()).equals(head);
  }
}
