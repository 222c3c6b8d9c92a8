package com.vadelma.vault.simulation;

import static com.vadelma.vault.simulation.PagePool.PAGE_BYTES;

import com.vadelma.vault.provider.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/** A disk with injectable faults, for simulations and tests. For use by one thread. */
public final class MemoryDisk implements Disk {
  private static final int SECTOR_BYTES = 512;
  private static final int BLOCK_BYTES = 4096;
  private static final int BLOCKS_PER_UNCACHED_BLOCK = 4;

  private final TreeMap<Long, MemoryFile> files = new TreeMap<>();

  private final PagePool pool;
  private long capacityBytes = Long.MAX_VALUE;
  private long usedBytes;
  private long writtenBytes;
  private long readBytes;
  private long readCount;
  private boolean failsSync;
  private boolean failsReads;

  public MemoryDisk() {
    this(new PagePool());
  }

  MemoryDisk(PagePool pool) {
    this.pool = pool;
  }

  /** Makes writes fail that would take the files' total size above {@code bytes}. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  public void setSyncFailure(boolean enabled) {
    failsSync = enabled;
  }

  /** Makes all reads fail, without changing a stored byte. */
  public void setReadFailure(boolean enabled) {
    failsReads = enabled;
  }

  /** Makes the reads of the byte at {@code position} fail for as long as its file exists. */
  public void addBadSector(long fileNumber, int position) {
    Objects.requireNonNull(files.get(fileNumber)).badSectors.set(position / SECTOR_BYTES);
  }

  /** Makes all writes to one existing file fail. */
  public void setWriteFailure(long fileNumber, boolean enabled) {
    Objects.requireNonNull(files.get(fileNumber)).failsWrites = enabled;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the sum of all writes. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the sum of all reads. */
  public long getReadBytes() {
    return readBytes;
  }

  public long getReadCount() {
    return readCount;
  }

  /** Keeps or drops each sector written since its file's last sync, independently. */
  public void losePower(RandomGenerator random) {
    for (MemoryFile file : files.values()) {
      file.losePower(random);
    }
  }

  /** Inverts one random bit of a random file, if there is one. */
  public void flipBit(RandomGenerator random) {
    var candidates = new ArrayList<>(files.values());
    candidates.removeIf(file -> file.size == 0);
    if (!candidates.isEmpty()) {
      MemoryFile file = candidates.get(random.nextInt(candidates.size()));
      file.flipBit(random.nextInt(file.size), random.nextInt(Byte.SIZE));
    }
  }

  /** Returns the first big-endian long that matches {@code filter}, at any offset of any file. */
  OptionalLong findLong(LongPredicate filter) {
    for (MemoryFile file : files.values()) {
      var bytes = ByteBuffer.allocate(file.durableSize);
      readPages(file.durablePages, 0, file.durableSize, bytes);
      long previous = 0;
      for (int offset = 0; offset <= file.durableSize - Long.BYTES; offset++) {
        long value = bytes.getLong(offset);
        if ((offset == 0 || value != previous) && filter.test(value)) {
          return OptionalLong.of(value);
        }
        previous = value;
      }
    }
    return OptionalLong.empty();
  }

  /** Returns a disk that holds what is durable on this one, to roll a node back to. */
  public MemoryDisk copyDurableState() {
    var copy = new MemoryDisk(pool);
    files.forEach(
        (number, file) -> {
          MemoryFile target = copy.new MemoryFile();
          target.ensureCapacity(file.durableSize);
          int pageCount = Math.ceilDiv(file.durableSize, PAGE_BYTES);
          sharePages(file.durablePages, target.durablePages, 0, pageCount);
          sharePages(file.durablePages, target.cachedPages, 0, pageCount);
          target.setSize(file.durableSize);
          target.durableSize = file.durableSize;
          copy.files.put(number, target);
        });
    return copy;
  }

  /** Removes all files, and returns their pages to the pool. */
  void releaseFiles() {
    for (MemoryFile file : files.values()) {
      Arrays.stream(file.cachedPages).forEach(pool::releasePage);
      Arrays.stream(file.durablePages).forEach(pool::releasePage);
    }
    files.clear();
    usedBytes = 0;
  }

  @Override
  public List<Long> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public File openFile(long number) throws IOException {
    MemoryFile file = files.get(number);
    if (file == null) {
      throw new NoSuchFileException("segment " + number);
    }
    return file;
  }

  @Override
  public File createFileDurably(long number) {
    return files.computeIfAbsent(number, _ -> new MemoryFile());
  }

  @Override
  public void deleteFile(long number) {
    MemoryFile file = files.remove(number);
    if (file != null) {
      usedBytes -= file.size;
      file.isDeleted = true;
    }
  }

  @Override
  public long getUsableBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  private void readPages(int[] pages, int start, int end, ByteBuffer target) {
    for (int position = start, length; position < end; position += length) {
      length = Math.min(end - position, PAGE_BYTES - position % PAGE_BYTES);
      pool.readPage(pages[position / PAGE_BYTES], position % PAGE_BYTES, length, target);
    }
  }

  private void writePages(int[] pages, int start, ByteBuffer source) {
    for (int position = start, length; source.hasRemaining(); position += length) {
      length = Math.min(source.remaining(), PAGE_BYTES - position % PAGE_BYTES);
      int index = position / PAGE_BYTES;
      pages[index] = pool.writePage(pages[index], position % PAGE_BYTES, length, source);
    }
  }

  /** Makes {@code targets} refer to the pages of {@code sources} in a range of indexes. */
  private void sharePages(int[] sources, int[] targets, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      pool.retainPage(sources[index]);
      pool.releasePage(targets[index]);
      targets[index] = sources[index];
    }
  }

  private final class MemoryFile implements File {
    private final BitSet dirtySectors = new BitSet();
    private final BitSet badSectors = new BitSet();

    // Both have the same page at each index that has no dirty sector.
    private int[] cachedPages = {};
    private int[] durablePages = {};

    private int size;
    private int durableSize;
    private boolean failsWrites;
    private boolean isDeleted;

    private void ensureCapacity(int byteCount) {
      int pageCount = Math.ceilDiv(byteCount, PAGE_BYTES);
      if (pageCount > cachedPages.length) {
        cachedPages = Arrays.copyOf(cachedPages, Math.max(pageCount, 2 * cachedPages.length));
        durablePages = Arrays.copyOf(durablePages, cachedPages.length);
      }
    }

    private void setSize(int newSize) {
      usedBytes += isDeleted ? 0 : newSize - size;
      size = newSize;
    }

    @Override
    public long getSize() {
      return size;
    }

    @Override
    public void read(ByteBuffer buffer, long position) throws IOException {
      int badSector = badSectors.nextSetBit((int) (position / SECTOR_BYTES));
      if (failsReads
          || (badSector >= 0 && (long) badSector * SECTOR_BYTES < position + buffer.remaining())) {
        throw new IOException("Input/output error");
      }
      readBytes += buffer.remaining();
      readCount++;
      if (position < size) {
        int end = (int) Math.min(position + buffer.remaining(), size);
        readPages(cachedPages, (int) position, end, buffer);
      }
    }

    /** Every fourth block of 4 KiB counts as uncached, so that both read paths are exercised. */
    @Override
    public boolean readIfCached(ByteBuffer target, long position) {
      if (position / BLOCK_BYTES % BLOCKS_PER_UNCACHED_BLOCK == 1) {
        return false;
      }
      ByteBuffer buffer = target.duplicate();
      try {
        read(buffer, position);
      } catch (IOException e) {
        return false;
      }
      return !buffer.hasRemaining();
    }

    @Override
    public void write(ByteBuffer buffer, long position) throws IOException {
      int start = Math.toIntExact(position);
      int end = start + buffer.remaining();
      if (failsWrites) {
        throw new IOException("Input/output error");
      }
      if (end - size > getUsableBytes()) {
        throw new IOException("No space left on device");
      }
      ensureCapacity(end);
      writePages(cachedPages, start, buffer);
      dirtySectors.set(start / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
      setSize(Math.max(size, end));
      writtenBytes += end - start;
    }

    @Override
    public void sync() {
      if (failsSync) {
        throw new UncheckedIOException(new IOException("Input/output error"));
      }
      durableSize = Math.max(durableSize, Math.min(size, dirtySectors.length() * SECTOR_BYTES));
      finishWrites(cachedPages, durablePages);
    }

    /** Replaces the pages of {@code discarded} that differ from those of {@code kept}. */
    private void finishWrites(int[] kept, int[] discarded) {
      if (!dirtySectors.isEmpty()) {
        sharePages(
            kept,
            discarded,
            dirtySectors.nextSetBit(0) * SECTOR_BYTES / PAGE_BYTES,
            Math.ceilDiv(dirtySectors.length() * SECTOR_BYTES, PAGE_BYTES));
        dirtySectors.clear();
      }
    }

    @Override
    public void close() {}

    private void losePower(RandomGenerator random) {
      for (int sector : dirtySectors.stream().filter(_ -> random.nextBoolean()).toArray()) {
        int start = sector * SECTOR_BYTES;
        int end = Math.min(size, start + SECTOR_BYTES);
        var bytes = ByteBuffer.allocate(SECTOR_BYTES);
        readPages(cachedPages, start, end, bytes);
        writePages(durablePages, start, bytes.flip());
        durableSize = Math.max(durableSize, end);
      }
      finishWrites(durablePages, cachedPages);
      setSize(durableSize);
    }

    /** The changed byte is durable at once. */
    private void flipBit(int position, int bit) {
      var value = ByteBuffer.allocate(1);
      readPages(cachedPages, position, position + 1, value);
      value.put(0, (byte) (value.get(0) ^ 1 << bit));
      writePages(cachedPages, position, value.flip());
      writePages(durablePages, position, value.flip());
    }
  }
}
