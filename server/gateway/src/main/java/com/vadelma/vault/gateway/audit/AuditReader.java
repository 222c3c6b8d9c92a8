package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.audit.AuditChain.Block;
import com.vadelma.vault.gateway.audit.AuditChain.Head;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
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

  private final Consumer<AuditEvent> consumer;
  private final List<String> errors = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private @Nullable String unseenHead;
  private @Nullable Head head;
  private @Nullable AuditEvent previousEvent;
  private long firstNumber;
  private long eventCount;

  private AuditReader(@Nullable String knownHead, Consumer<AuditEvent> consumer) {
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
    return new AuditReader(knownHead, consumer)
        .readFiles(AuditFiles.listFiles(directory), new AuditChain(keyring, gatewayName));
  }

  private Report readFiles(List<Path> files, AuditChain chain) throws IOException {
    firstNumber = files.isEmpty() ? 0 : AuditFiles.getFirstBlockNumber(files.getFirst());
    if (firstNumber > 0) {
      warnings.add("the log starts at block " + firstNumber + "; older files are elsewhere");
    }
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

  private void readBlock(Path file, Block block) {
    Head before = block.getHeadBefore();
    long expectedNumber = head == null ? firstNumber : head.nextNumber();
    if (before.nextNumber() != expectedNumber || (head != null && !head.matches(before))) {
      errors.add(
          "%s: block %d does not continue the chain at block %d; blocks were removed or reordered"
              .formatted(file, before.nextNumber(), expectedNumber));
    }
    head = block.getHeadAfter();
    if (unseenHead != null && unseenHead.equals(AuditLog.formatHead(head))) {
      unseenHead = null;
    }
    for (ByteBuffer events = block.getEvents(); events.hasRemaining(); ) {
      readEvent(AuditEvent.readFrom(events));
    }
  }

  private void readEvent(AuditEvent event) {
    if (event.action() == Action.START
        && previousEvent != null
        && previousEvent.action() != Action.STOP) {
      warnings.add(
          "the gateway crashed; events just after %s may be missing"
              .formatted(Instant.ofEpochMilli(previousEvent.timeMillis())));
    } else if (event.action() == Action.LOST) {
      warnings.add(
          "%d events before %s were lost while the disk failed"
              .formatted(event.version(), Instant.ofEpochMilli(event.timeMillis())));
    }
    previousEvent = event;
    eventCount++;
    consumer.accept(event);
  }
}
