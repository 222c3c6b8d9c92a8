package com.vadelma.vault.provider;

import java.util.ArrayList;
import java.util.List;

/**
 * One file of the append log. Mutable fields belong to the writer thread.
 *
 * <pre>
 * ACTIVE --full, write failed, or garbage due--&gt; SEALED
 * SEALED --no live chunk left--&gt; FREE
 * SEALED --compaction or erasure starts--&gt; BUSY --it ends--&gt; SEALED
 * FREE --recycled--&gt; ACTIVE
 * FREE --not recycled in time--&gt; BUSY --zeroed--&gt; unlinked
 * </pre>
 */
final class Segment {
  enum State {
    ACTIVE,
    SEALED,
    BUSY,
    FREE
  }

  /** Bytes {@code start} up to, and excluding, {@code end}. */
  record Range(int start, int end) {}

  final long fileNumber;
  final Disk.File file;

  /** The chunks written since the file was last taken into use, dead ones included. */
  final List<Chunk> chunks = new ArrayList<>();

  /** Dead bytes that have not been overwritten yet. */
  final List<Range> garbage = new ArrayList<>();

  State state = State.SEALED;
  long sequence;
  int fileBytes;
  int liveBytes;

  /** The bytes at the end of the file that belong to its {@link SegmentSummary}; 0 without one. */
  int summaryBytes;

  /** When the oldest range of {@link #garbage} died; meaningless while there is none. */
  long garbageSinceNanos;

  /**
   * Whether a share failed its checksum; the other shares then move, and the file is not reused.
   */
  boolean isDamaged;

  Segment(long fileNumber, Disk.File file) {
    this.fileNumber = fileNumber;
    this.file = file;
  }

  void addGarbage(int start, int end, long sinceNanos) {
    if (start < end) {
      if (garbage.isEmpty() || sinceNanos - garbageSinceNanos < 0) {
        garbageSinceNanos = sinceNanos;
      }
      garbage.add(new Range(start, end));
    }
  }

  boolean hasGarbageBefore(long nanos) {
    return !garbage.isEmpty() && garbageSinceNanos - nanos <= 0;
  }
}
