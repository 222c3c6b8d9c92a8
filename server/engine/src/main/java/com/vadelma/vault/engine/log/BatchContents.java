package com.vadelma.vault.engine.log;

import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.commands.LoggedWrite;
import java.util.List;

/** The writes of one log batch. It ends with either {@link #onFailed} or {@link #onApplied}. */
public interface BatchContents {
  int getByteCount();

  /** Copies the concatenated writes to the start of {@code buffer}. */
  void copyBytes(byte[] buffer);

  /** The batch was never proposed. Later batches fail first. */
  void onFailed();

  /** The batch is durable, and is proposed with the returned writes. */
  List<LoggedWrite> proposeWrites();

  /** See {@link com.vadelma.vault.directory.state.DirectoryListener#onBlockLogged}. */
  void onBlockLogged(int block, int writeIndex, int batchOffset, int byteCount);

  /** {@code results} has one element for each write. */
  void onApplied(List<Result> results);
}
