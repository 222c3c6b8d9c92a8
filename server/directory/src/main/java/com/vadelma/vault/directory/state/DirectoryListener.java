package com.vadelma.vault.directory.state;

import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;

/** Is called while a command is applied. It must not call the directory. */
public interface DirectoryListener {
  DirectoryListener NONE = new DirectoryListener() {};

  /**
   * A new dirty block holds {@code byteCount} bytes from {@code batchOffset} of the batch that is
   * being appended, as part of the write with {@code writeIndex}.
   */
  default void onBlockLogged(int block, int writeIndex, int batchOffset, int byteCount) {}

  /** The block's version was overwritten, deleted or aborted. Its number may be used again. */
  default void onBlockRemoved(int block) {}

  /** The block's step has left the window. */
  default void onBlockUnpinned(int block) {}

  /** Nothing refers to {@code array} any more. */
  default void onArrayReleased(StoredArray array) {}

  /** Nothing refers to {@code extent} any more. */
  default void onLogExtentReleased(LogExtent extent) {}
}
