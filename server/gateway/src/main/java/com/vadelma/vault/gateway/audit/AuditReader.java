package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.audit.AuditChain.Block;
import com.vadelma.vault.gateway.audit.AuditChain.Head;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.shard.api.RecordLocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and verifies one gateway's audit log, also while the gateway writes it. */
public final class AuditReader {
  /**
   * The result of a verification.
   *
   * @param head in the form of {@link AuditLog#describeHead}
   * @param errors evidence of modification or damage
   * @param warnings gaps that the gateway's own operation or archiving explains
   */
  public record Report(long eventCount, String head, List<String> errors, List<String> warnings) {}

  static final String CREATION_WARNING_PREFIX = "the log was created at ";

  /** Covers events that are appended out of order, and small steps of the clock. */
  private static final long ORDER_TOLERANCE_MILLIS = 60_000;

  private final AuditChain chain;
  private final AuditFilter filter;
  private final Consumer<AuditEvent> consumer;
  private final List<String> errors = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private @Nullable String unseenHead;
  private @Nullable Head head;
  private @Nullable AuditEvent previousEvent;
  private long firstNumber;
  private long eventCount;

  private AuditReader(
      AuditChain chain,
      AuditFilter filter,
      @Nullable String knownHead,
      Consumer<AuditEvent> consumer) {
    this.chain = chain;
    this.filter = filter;
    unseenHead = knownHead;
    this.consumer = consumer;
  }

  /**
   * Passes each authentic event in {@code directory} to {@code consumer}, in order.
   *
   * @param knownHead a head noted earlier, which the log must still contain; or null
   */
  public static Report readLog(
      Path directory,
      Keyring keyring,
      String gatewayName,
      @Nullable String knownHead,
      Consumer<AuditEvent> consumer)
      throws IOException {
    return new AuditReader(
            new AuditChain(keyring, gatewayName),
            new AuditFilter(AuditQuery.ALL, new RecordLocator(keyring)),
            knownHead,
            consumer)
        .readFiles(AuditFiles.listFiles(directory));
  }

  /**
   * Passes the entries that match {@code query} to {@code consumer}, in order. It reads, and
   * reports on, only the files that overlap the query's time range.
   *
   * @param cancellationCheck runs for every event, and may throw to end the search
   */
  public static Report searchLog(
      Path directory,
      Keyring keyring,
      String gatewayName,
      AuditQuery query,
      Consumer<AuditEntry> consumer,
      Runnable cancellationCheck)
      throws IOException {
    var locator = new RecordLocator(keyring);
    var filter = new AuditFilter(query, locator);
    Consumer<AuditEvent> selector =
        event -> {
          cancellationCheck.run();
          if (filter.matchesEvent(event)) {
            consumer.accept(AuditEntry.fromEvent(gatewayName, event, locator));
          }
        };
    return new AuditReader(new AuditChain(keyring, gatewayName), filter, null, selector)
        .readFiles(AuditFiles.listFiles(directory));
  }

  private List<Path> selectFiles(List<Path> files) throws IOException {
    int firstIndex = 0;
    int endIndex = Math.min(1, files.size());
    for (int index = 1; index < files.size(); index++) {
      Long startMillis = readStartMillis(files.get(index));
      if (startMillis != null
          && firstIndex == index - 1
          && startMillis + ORDER_TOLERANCE_MILLIS < filter.fromMillis) {
        firstIndex = index;
      }
      if (startMillis == null || startMillis - ORDER_TOLERANCE_MILLIS < filter.toMillis) {
        endIndex = index + 1;
      }
    }
    return files.subList(firstIndex, endIndex);
  }

  private @Nullable Long readStartMillis(Path file) throws IOException {
    Block block = AuditFiles.readFirstBlock(file, chain);
    return block == null
        ? null
        : AuditEvent.readFrom(chain.openEvents(block), block.getFormatVersion()).timeMillis();
  }

  private Report readFiles(List<Path> allFiles) throws IOException {
    List<Path> files = selectFiles(allFiles);
    firstNumber = files.isEmpty() ? 0 : AuditFiles.getFirstBlockNumber(files.getFirst());
    for (Path file : files) {
      AuditFiles.Scan scan = AuditFiles.readBlocks(file, chain, block -> readBlock(file, block));
      if (scan.damageOffset() >= 0) {
        errors.add(
            "%s: the block at byte %d is not authentic".formatted(file, scan.damageOffset()));
      }
      if (scan.partialBlockOffset() >= 0) {
        warnings.add(
            "%s ends with an incomplete block at byte %d"
                .formatted(file, scan.partialBlockOffset()));
      }
    }
    int nextIndex = files.isEmpty() ? 0 : allFiles.indexOf(files.getLast()) + 1;
    if (nextIndex < allFiles.size()) {
      checkNextFile(allFiles.get(nextIndex));
    }
    if (head == null) {
      errors.add(
          "the directory holds no authentic block; check the path, the bundle and the gateway"
              + " name");
    }
    if (unseenHead != null) {
      errors.add("the log lacks the known head " + unseenHead + "; blocks were removed");
    }
    return new Report(
        eventCount, AuditLog.formatHead(head == null ? Head.EMPTY : head), errors, warnings);
  }

  /** Only the block after the range shows a removed file, a truncation or a crash at its end. */
  private void checkNextFile(Path file) throws IOException {
    Block block = AuditFiles.readFirstBlock(file, chain);
    if (block == null) {
      errors.add(file + ": the block at byte 0 is not authentic");
      return;
    }
    checkContinuity(file, block);
    reportGapBefore(AuditEvent.readFrom(chain.openEvents(block), block.getFormatVersion()));
  }

  private void checkContinuity(Path file, Block block) {
    Head before = block.getHeadBefore();
    long expectedNumber = head == null ? firstNumber : head.nextNumber();
    if (before.nextNumber() != expectedNumber || (head != null && !head.matches(before))) {
      errors.add(
          "%s: block %d does not continue the chain at block %d; blocks were removed or reordered"
              .formatted(file, before.nextNumber(), expectedNumber));
    }
  }

  private void readBlock(Path file, Block block) throws IOException {
    checkContinuity(file, block);
    head = block.getHeadAfter();
    if (unseenHead != null && unseenHead.equals(AuditLog.formatHead(head))) {
      unseenHead = null;
    }
    for (ByteBuffer events = chain.openEvents(block); events.hasRemaining(); ) {
      readEvent(AuditEvent.readFrom(events, block.getFormatVersion()));
    }
  }

  private void readEvent(AuditEvent event) {
    if (event.timeMillis() >= filter.fromMillis) {
      reportGapBefore(event);
    }
    previousEvent = event;
    eventCount++;
    consumer.accept(event);
  }

  private void reportGapBefore(AuditEvent event) {
    if (previousEvent == null) {
      if (firstNumber > 0) {
        boolean isRangeIncomplete = filter.fromMillis > 0 || event.timeMillis() >= filter.toMillis;
        (isRangeIncomplete ? errors : warnings)
            .add(
                "the log starts at block %d, at %s; older files are elsewhere"
                    .formatted(firstNumber, Instant.ofEpochMilli(event.timeMillis())));
      } else if (filter.fromMillis > 0) {
        warnings.add(CREATION_WARNING_PREFIX + Instant.ofEpochMilli(event.timeMillis()));
      }
    } else if (event.action() == Action.START && previousEvent.action() != Action.STOP) {
      warnings.add(
          "the gateway crashed; events just after %s may be missing"
              .formatted(Instant.ofEpochMilli(previousEvent.timeMillis())));
    } else if (event.action() == Action.LOST) {
      warnings.add(
          "%d events before %s were lost while the disk failed"
              .formatted(event.version(), Instant.ofEpochMilli(event.timeMillis())));
    }
  }
}
