package com.vadelma.vault.gateway.audit;

import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.gateway.audit.AuditChain.Block;
import com.vadelma.vault.gateway.audit.AuditChain.Head;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends blocks to the audit files. Not thread-safe.
 *
 * <p>Each start of a gateway begins a new file, so what a crash or an intruder left in older files
 * stays there for verification to judge.
 */
final class AuditWriter {
  private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);

  private final Path directory;
  private final AuditChain chain;
  private final long rotationBytes;
  private Head head = Head.EMPTY;
  private Path file;
  private long fileBytes;

  AuditWriter(Path directory, AuditChain chain, long rotationBytes) throws IOException {
    this.directory = directory;
    this.chain = chain;
    this.rotationBytes = rotationBytes;
    DurableFiles.createDirectories(directory);
    findHead(AuditFiles.listFiles(directory));
    file = AuditFiles.getPath(directory, head.nextNumber());
  }

  private void findHead(List<Path> files) throws IOException {
    for (Path candidate : files.reversed()) {
      AuditFiles.Scan scan =
          AuditFiles.readBlocks(candidate, chain, block -> head = block.getHeadAfter());
      if (scan.blockCount() > 0) {
        return;
      }
      long firstBlockNumber = AuditFiles.getFirstBlockNumber(candidate);
      // This file has no authentic block. If it is damaged, or if older files were archived, the
      // log continues at the next number, with a visible break in the chain. That keeps the damaged
      // file, and reuses no number of an archived one. An empty file is otherwise skipped.
      if (scan.damageOffset() >= 0
          || !canBeFirstAppend(files, files.indexOf(candidate))
          || (candidate.equals(files.getFirst()) && firstBlockNumber > 0)) {

        head = new Head(firstBlockNumber + 1, Head.EMPTY.mac());
        return;
      }
    }
  }

  /** The first block after a start fits in a sector, so a larger one must follow a rotation. */
  private boolean canBeFirstAppend(List<Path> files, int index) throws IOException {
    return Files.size(files.get(index)) <= AuditFiles.SECTOR_BYTES
        || (index > 0 && Files.size(files.get(index - 1)) >= rotationBytes);
  }

  Head getHead() {
    return head;
  }

  /** After a failure, the next call overwrites whatever part of the block reached the file. */
  void appendDurably(ByteBuffer events) throws IOException {
    if (fileBytes >= rotationBytes || hasLostBytes()) {
      file = AuditFiles.getPath(directory, head.nextNumber());
      fileBytes = 0;
    }
    Block block = chain.sealBlock(head, events);
    ByteBuffer[] parts = {ByteBuffer.wrap(block.content()), ByteBuffer.wrap(block.mac())};
    // Opens with APPEND, so that a truncation by another program after the check above leaves no
    // hole.
    try (var channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      channel.truncate(fileBytes);
      while (parts[1].hasRemaining()) {
        channel.write(parts);
      }
      channel.force(false);
    }
    if (fileBytes == 0) {
      DurableFiles.syncDirectory(directory);
    }
    fileBytes += block.getLength();
    head = block.getHeadAfter();
  }

  /** Returns whether another program has removed, replaced or truncated the current file. */
  private boolean hasLostBytes() {
    long actualBytes = file.toFile().length();
    if (actualBytes < fileBytes) {
      LOG.warn(
          "Audit file {} has {} bytes instead of {}; continuing in a new file. If it was copied or"
              + " moved, restore it under its name, or 'audit verify' reports missing blocks",
          file,
          actualBytes,
          fileBytes);
    }
    return actualBytes < fileBytes;
  }
}
