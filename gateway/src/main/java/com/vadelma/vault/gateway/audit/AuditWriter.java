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

/**
 * Appends blocks to the audit files. Not thread-safe.
 *
 * <p>Each start of a gateway begins a new file, so what a crash or an intruder left in older files
 * stays there for verification to judge.
 */
final class AuditWriter {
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
      if (AuditFiles.readBlocks(candidate, chain, block -> head = block.getHeadAfter()) > 0) {
        return;
      }
      if (!AuditFiles.endsWithPartialBlock(candidate, 0)) {
        // Keep the damaged file: continue under the next name, with a visible break in the chain.
        head = new Head(AuditFiles.getFirstBlockNumber(candidate) + 1, Head.EMPTY.mac());
        return;
      }
    }
  }

  Head getHead() {
    return head;
  }

  /** After a failure, the next call overwrites whatever part of the block reached the file. */
  void appendDurably(ByteBuffer entries) throws IOException {
    if (fileBytes >= rotationBytes || (fileBytes > 0 && !Files.exists(file))) {
      file = AuditFiles.getPath(directory, head.nextNumber());
      fileBytes = 0;
    }
    Block block = chain.sealBlock(head, entries);
    ByteBuffer[] parts = {ByteBuffer.wrap(block.content()), ByteBuffer.wrap(block.mac())};
    try (var channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.truncate(fileBytes).position(fileBytes);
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
}
