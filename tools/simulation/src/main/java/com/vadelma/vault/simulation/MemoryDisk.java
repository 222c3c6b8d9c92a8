package com.vadelma.vault.simulation;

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

  private static final byte[] NO_BYTES = {};

  private final TreeMap<Long, MemoryFile> files = new TreeMap<>();

  /** Most writes are synced before the next, so one buffer serves them all. */
  private byte[] spareUndoBuffer = NO_BYTES;

  private long capacityBytes = Long.MAX_VALUE;
  private long usedBytes;
  private long writtenBytes;
  private long readBytes;
  private long readCount;
  private boolean failsSync;
  private boolean failsReads;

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
      var bytes = ByteBuffer.wrap(file.getDurableBytes());
      for (int offset = 0; offset <= file.durableSize - Long.BYTES; offset++) {
        if (filter.test(bytes.getLong(offset))) {
          return OptionalLong.of(bytes.getLong(offset));
        }
      }
    }
    return OptionalLong.empty();
  }

  /** Returns a disk that holds what is durable on this one, to roll a node back to. */
  public MemoryDisk copyDurableState() {
    var copy = new MemoryDisk();
    files.forEach(
        (number, file) -> {
          MemoryFile target = copy.new MemoryFile();
          target.cached = file.getDurableBytes();
          target.isShared = true;
          file.isShared = true;
          target.setSize(file.durableSize);
          target.durableSize = file.durableSize;
          copy.files.put(number, target);
        });
    return copy;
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

  private byte[] takeUndoBuffer(int length) {
    byte[] buffer = spareUndoBuffer;
    if (buffer.length < length) {
      return new byte[length];
    }
    spareUndoBuffer = NO_BYTES;
    return buffer;
  }

  /**
   * The bytes that a write has replaced at {@code start}, which are a prefix of {@code oldBytes}.
   */
  private record Overwrite(int start, int length, byte[] oldBytes) {}

  private final class MemoryFile implements File {
    private final BitSet dirtySectors = new BitSet();
    private final BitSet badSectors = new BitSet();
    private final List<Overwrite> unsyncedOverwrites = new ArrayList<>();
    private byte[] cached = new byte[0];

    /** Whether a copy of the disk may have the same {@link #cached} array. */
    private boolean isShared;

    private int size;
    private int durableSize;
    private boolean failsWrites;
    private boolean isDeleted;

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
        buffer.put(cached, (int) position, Math.min(buffer.remaining(), size - (int) position));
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
      if (end > cached.length) {
        cached = Arrays.copyOf(cached, Math.max(end, cached.length + cached.length / 2));
        isShared = false;
      }
      copyIfShared();
      byte[] oldBytes = takeUndoBuffer(end - start);
      System.arraycopy(cached, start, oldBytes, 0, end - start);
      unsyncedOverwrites.add(new Overwrite(start, end - start, oldBytes));
      buffer.get(cached, start, end - start);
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
      dirtySectors.clear();
      for (Overwrite overwrite : unsyncedOverwrites) {
        if (overwrite.oldBytes.length > spareUndoBuffer.length) {
          spareUndoBuffer = overwrite.oldBytes;
        }
      }
      unsyncedOverwrites.clear();
    }

    @Override
    public void close() {}

    /** The caller must not modify the result. */
    private byte[] getDurableBytes() {
      byte[] durable = unsyncedOverwrites.isEmpty() ? cached : cached.clone();
      for (Overwrite overwrite : unsyncedOverwrites.reversed()) {
        System.arraycopy(overwrite.oldBytes, 0, durable, overwrite.start, overwrite.length);
      }
      return durable;
    }

    private void copyIfShared() {
      if (isShared) {
        cached = cached.clone();
        isShared = false;
      }
    }

    private void losePower(RandomGenerator random) {
      byte[] durable = getDurableBytes();
      for (int sector : dirtySectors.stream().filter(_ -> random.nextBoolean()).toArray()) {
        int start = sector * SECTOR_BYTES;
        int end = Math.min(size, start + SECTOR_BYTES);
        System.arraycopy(cached, start, durable, start, end - start);
        durableSize = Math.max(durableSize, end);
      }
      dirtySectors.clear();
      unsyncedOverwrites.clear();
      cached = durable;
      setSize(durableSize);
    }

    /** The changed byte is durable at once. */
    private void flipBit(int position, int bit) {
      copyIfShared();
      cached[position] ^= (byte) (1 << bit);
      for (Overwrite overwrite : unsyncedOverwrites) {
        int offset = position - overwrite.start;
        if (offset >= 0 && offset < overwrite.length) {
          overwrite.oldBytes[offset] = cached[position];
        }
      }
    }
  }
}
