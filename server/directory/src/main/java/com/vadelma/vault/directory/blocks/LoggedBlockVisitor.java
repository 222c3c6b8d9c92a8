package com.vadelma.vault.directory.blocks;

/** Receives blocks whose only durable copy is in one log extent. */
@FunctionalInterface
public interface LoggedBlockVisitor {
  /** The block is {@code byteCount} bytes from {@code extentOffset} of the extent's cells. */
  void visitBlock(int block, int extentOffset, int byteCount);
}
