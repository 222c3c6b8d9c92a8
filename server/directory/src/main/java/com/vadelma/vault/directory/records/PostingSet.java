package com.vadelma.vault.directory.records;

import com.vadelma.vault.directory.Posting;
import com.vadelma.vault.directory.PostingRequest;
import com.vadelma.vault.directory.RecordTag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * A sorted set of (key hash, posting), in leaves of packed rows. No operation takes longer than a
 * search and the copy of one leaf, however many records have one key.
 *
 * <pre>
 * row: key hash (8) | scope (4) | tag (12)
 * </pre>
 *
 * <p>The signs of the tag's parts are flipped where they are the low half of a long, so that the
 * lexicographic order of rows is that of {@link Posting}.
 */
final class PostingSet {
  private static final int ROW_LONGS = 3;
  private static final int LEAF_LONGS = 128 * ROW_LONGS;

  /** By a copy of their first rows. None is empty. */
  private final TreeMap<long[], Leaf> leaves = new TreeMap<>(Arrays::compare);

  private static final class Leaf {
    final long[] rows = new long[LEAF_LONGS];
    int length;

    long[] copyFirstRow() {
      return Arrays.copyOf(rows, ROW_LONGS);
    }

    /** Returns the offset of the first row that is not below {@code row}. */
    int findOffset(long[] row) {
      int low = 0;
      int high = length / ROW_LONGS;
      while (low < high) {
        int middle = (low + high) >>> 1;
        int offset = middle * ROW_LONGS;
        if (Arrays.compare(rows, offset, offset + ROW_LONGS, row, 0, ROW_LONGS) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low * ROW_LONGS;
    }

    boolean hasRowAt(int offset, long[] row) {
      return offset < length && Arrays.equals(rows, offset, offset + ROW_LONGS, row, 0, ROW_LONGS);
    }

    /** Moves the rows from {@code offset} on to the end of {@code target}. */
    void moveRows(int offset, Leaf target) {
      System.arraycopy(rows, offset, target.rows, target.length, length - offset);
      target.length += length - offset;
      truncateRows(offset);
    }

    void truncateRows(int newLength) {
      Arrays.fill(rows, newLength, length, 0);
      length = newLength;
    }
  }

  /**
   * Adds many postings, grouped by key hash, so that each group's leaves stay in the processor's
   * cache.
   */
  final class Loader {
    private static final int GROUP_BITS = 12;

    private final LongStream.Builder[] groups = new LongStream.Builder[1 << GROUP_BITS];

    Loader() {
      Arrays.setAll(groups, _ -> LongStream.builder());
    }

    void addPosting(long keyHash, Posting posting) {
      for (long value : packRow(keyHash, posting)) {
        groups[(int) (keyHash >>> (Long.SIZE - GROUP_BITS))].accept(value);
      }
    }

    void finishLoading() {
      for (int index = 0; index < groups.length; index++) {
        long[] rows = groups[index].build().toArray();
        groups[index] = LongStream.builder();
        for (int offset = 0; offset < rows.length; offset += ROW_LONGS) {
          addRow(Arrays.copyOfRange(rows, offset, offset + ROW_LONGS));
        }
      }
    }
  }

  void addPosting(long keyHash, Posting posting) {
    addRow(packRow(keyHash, posting));
  }

  private void addRow(long[] row) {
    Map.Entry<long[], Leaf> entry = leaves.floorEntry(row);
    Leaf leaf;
    if (entry != null) {
      leaf = entry.getValue();
    } else {
      leaf = leaves.isEmpty() ? new Leaf() : leaves.pollFirstEntry().getValue();
      leaves.put(row, leaf);
    }
    int offset = leaf.findOffset(row);
    if (leaf.hasRowAt(offset, row)) {
      return;
    }
    System.arraycopy(leaf.rows, offset, leaf.rows, offset + ROW_LONGS, leaf.length - offset);
    System.arraycopy(row, 0, leaf.rows, offset, ROW_LONGS);
    leaf.length += ROW_LONGS;
    if (leaf.length == LEAF_LONGS) {
      var upperHalf = new Leaf();
      leaf.moveRows(LEAF_LONGS / 2, upperHalf);
      leaves.put(upperHalf.copyFirstRow(), upperHalf);
    }
  }

  void removePosting(long keyHash, Posting posting) {
    long[] row = packRow(keyHash, posting);
    Map.Entry<long[], Leaf> entry = leaves.floorEntry(row);
    if (entry == null) {
      return;
    }
    Leaf leaf = entry.getValue();
    int offset = leaf.findOffset(row);
    if (!leaf.hasRowAt(offset, row)) {
      return;
    }
    System.arraycopy(
        leaf.rows, offset + ROW_LONGS, leaf.rows, offset, leaf.length - offset - ROW_LONGS);
    leaf.truncateRows(leaf.length - ROW_LONGS);
    Map.Entry<long[], Leaf> previous =
        leaf.length < LEAF_LONGS / 4 ? leaves.lowerEntry(entry.getKey()) : null;
    if (previous != null && previous.getValue().length + leaf.length < LEAF_LONGS) {
      leaf.moveRows(0, previous.getValue());
    }
    if (offset == 0 || leaf.length == 0) {
      leaves.remove(entry.getKey());
      if (leaf.length > 0) {
        leaves.put(leaf.copyFirstRow(), leaf);
      }
    }
  }

  List<Posting> listPostings(PostingRequest request) {
    return request.keyHashes().stream()
        .flatMap(keyHash -> listPostings(keyHash, request).stream())
        .sorted()
        .distinct()
        .limit(request.limit())
        .toList();
  }

  private List<Posting> listPostings(long keyHash, PostingRequest request) {
    var postings = new ArrayList<Posting>();
    for (PostingRequest.ScopeRange range : request.scopes()) {
      Posting position = postings.isEmpty() ? request.after() : postings.getLast();
      Posting lowerBound = Posting.createLowerBound(range.first());
      addPostingsAfter(
          keyHash,
          position.compareTo(lowerBound) < 0 ? lowerBound : position,
          range.last(),
          request.limit(),
          postings);
    }
    return postings;
  }

  private void addPostingsAfter(
      long keyHash, Posting position, int lastScope, int limit, List<Posting> postings) {
    long[] row = packRow(keyHash, position);
    for (Leaf leaf :
        leaves.tailMap(Objects.requireNonNullElse(leaves.floorKey(row), row)).values()) {
      int offset = leaf.findOffset(row);
      for (offset += leaf.hasRowAt(offset, row) ? ROW_LONGS : 0;
          offset < leaf.length;
          offset += ROW_LONGS) {
        Posting posting = unpackPosting(leaf.rows[offset + 1], leaf.rows[offset + 2]);
        if (leaf.rows[offset] != keyHash
            || posting.scope() > lastScope
            || postings.size() == limit) {
          return;
        }
        postings.add(posting);
      }
    }
  }

  int getLeafCount() {
    return leaves.size();
  }

  private static long[] packRow(long keyHash, Posting posting) {
    long high = posting.tag().high();
    return new long[] {
      keyHash,
      packInts(posting.scope(), (int) (high >>> Integer.SIZE)),
      packInts((int) high ^ Integer.MIN_VALUE, posting.tag().low())
    };
  }

  /** Returns a long that orders like the pair of signed numbers. */
  private static long packInts(int upper, int lower) {
    return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower ^ Integer.MIN_VALUE);
  }

  private static Posting unpackPosting(long first, long second) {
    long high =
        (first << Integer.SIZE ^ Long.MIN_VALUE) | (second ^ Long.MIN_VALUE) >>> Integer.SIZE;
    return new Posting(
        (int) (first >> Integer.SIZE), new RecordTag(high, (int) second ^ Integer.MIN_VALUE));
  }
}
