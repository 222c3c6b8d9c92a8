package com.vadelma.vault.gateway.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The first block that one run of a gateway wrote. It begins a file. A log that has returned to an
 * earlier stop is a valid chain, but lacks the starts after that stop.
 *
 * @param head the log's head after the block, in the form of {@link AuditLog#describeHead}
 */
public record AuditStart(String gateway, long blockNumber, String head, long timeMillis) {
  /**
   * Describes the runs in the time range of {@code filter} that the log in {@code directory} lacks.
   */
  static List<String> describeMissingRuns(
      Path directory, AuditChain chain, Collection<AuditStart> starts, AuditFilter filter)
      throws IOException {
    List<Path> files = AuditFiles.listFiles(directory);
    // The reader reports the range of archived files.
    long firstNumber = files.isEmpty() ? 0 : AuditFiles.getFirstBlockNumber(files.getFirst());
    List<AuditStart> sortedStarts =
        starts.stream().sorted(Comparator.comparingLong(AuditStart::timeMillis)).toList();
    var errors = new ArrayList<String>();
    for (int index = 0; index < sortedStarts.size(); index++) {
      AuditStart start = sortedStarts.get(index);
      long endMillis =
          index + 1 < sortedStarts.size() ? sortedStarts.get(index + 1).timeMillis : Long.MAX_VALUE;
      if (start.timeMillis < filter.toMillis
          && endMillis >= filter.fromMillis
          && start.blockNumber >= firstNumber
          && !start.isInLog(directory, chain)) {
        errors.add(
            "the log lacks the run that started at %s with block %d; it was rolled back or replaced, so search a later copy with 'vadelma audit list'"
                .formatted(Instant.ofEpochMilli(start.timeMillis), start.blockNumber));
      }
    }
    return errors;
  }

  private boolean isInLog(Path directory, AuditChain chain) throws IOException {
    Path file = AuditFiles.getPath(directory, blockNumber);
    AuditChain.Block block = Files.exists(file) ? AuditFiles.readFirstBlock(file, chain) : null;
    return block != null && AuditLog.formatHead(block.getHeadAfter()).equals(head);
  }
}
