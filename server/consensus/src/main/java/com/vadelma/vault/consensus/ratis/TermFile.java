package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.common.DurableFiles;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The highest term in which this member has voted or acknowledged a leader. Thread-safe.
 *
 * <p>Ratis's own file cannot be relied on: two threads may write it at once, its rename is not
 * synced, and Ratis goes on after a failed write. The vote need not be stored, since a member that
 * starts refuses every candidate of its term.
 *
 * <pre>
 * file: the lines "version=1" and "term=N"
 * </pre>
 */
public final class TermFile {
  private final Path file;
  private long durableTerm;
  private volatile @Nullable IOException failure;

  /** {@code durableTerm} is the term that the member's files hold already. */
  public TermFile(Path file, long durableTerm) {
    this.file = file;
    this.durableTerm = durableTerm;
  }

  /** Call before a vote, a request for one or an acknowledgement of {@code term} is sent. */
  public synchronized void raiseDurably(long term) throws IOException {
    if (term <= durableTerm) {
      return;
    }
    try {
      DurableFiles.writeAtomically(file, "version=1\nterm=" + term + "\n");
    } catch (IOException e) {
      // An interrupt is not recorded as a disk failure: Ratis interrupts the threads of an election
      // that has ended.
      if (!(e instanceof ClosedByInterruptException)) {
        failure = e;
      }
      throw e;
    }
    durableTerm = term;
  }

  /** Returns the failure of a write, after which the member must close. */
  @Nullable IOException getFailure() {
    return failure;
  }
}
