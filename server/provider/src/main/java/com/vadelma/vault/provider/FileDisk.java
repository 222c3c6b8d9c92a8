package com.vadelma.vault.provider;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.FileIdentity;
import com.vadelma.vault.common.LostFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Segment files in a directory, through the page cache, which then serves most reads. Callers must
 * not be interrupted, because that closes the file.
 *
 * <p>An open file stays usable after another program has unlinked it. So each sync, and {@link
 * #checkNextFiles}, checks that the file still has its name.
 */
final class FileDisk implements Disk {
  private static final Pattern FILE_NAME = Pattern.compile("segment-([0-9]{12})\\.log");

  /** Covers 64 GiB of segments. */
  private static final int FILES_PER_CHECK = 4096;

  /**
   * The system property with the most bulk bytes that a node has in the device's queue. On a
   * saturated disk that many nodes share, 128 KiB makes small syncs about three times as fast, so
   * {@code cluster start} sets it. The default is 0, no limit: one node's commits make no long
   * queue, and the limit costs CPU time, and throughput on a disk with a high latency. See
   * journal/node-write-path.md.
   */
  private static final String BULK_WINDOW_PROPERTY = "vadelma.bulk.window.bytes";

  private final int bulkWindowBytes;

  /** Held while bulk bytes are in the device's queue. */
  private final Lock bulkLock = new ReentrantLock(true);

  private final Path directory;
  private final FileStore fileStore;

  /** By number, the least recently checked first. Guarded by this. */
  private final SequencedMap<Long, ChannelFile> openFiles = new LinkedHashMap<>();

  FileDisk(Path directory) throws IOException {
    this(directory, Integer.getInteger(BULK_WINDOW_PROPERTY, 0));
  }

  FileDisk(Path directory, int bulkWindowBytes) throws IOException {
    if (bulkWindowBytes < 0 || bulkWindowBytes % StreamWriter.BLOCK_BYTES != 0) {
      throw new ConfigException(
          "%s is %d; set it to 0 or a multiple of %d"
              .formatted(BULK_WINDOW_PROPERTY, bulkWindowBytes, StreamWriter.BLOCK_BYTES));
    }
    this.bulkWindowBytes = bulkWindowBytes;
    this.directory = directory;
    fileStore = Files.getFileStore(directory);
  }

  Path getPath(long number) {
    return directory.resolve(String.format(Locale.ROOT, "segment-%012d.log", number));
  }

  @Override
  public List<Long> listFiles() throws IOException {
    try (var paths = Files.list(directory)) {
      return paths
          .map(path -> FILE_NAME.matcher(path.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> Long.parseLong(name.group(1)))
          .sorted()
          .toList();
    }
  }

  @Override
  public File openFile(long number) throws IOException {
    var file =
        new ChannelFile(
            FileIdentity.readFrom(getPath(number)),
            FileChannel.open(getPath(number), StandardOpenOption.READ, StandardOpenOption.WRITE),
            new PageCacheFile(getPath(number), fileStore.type().equals("tmpfs")));
    synchronized (this) {
      openFiles.put(number, file);
    }
    return file;
  }

  /** Checks the opened files in turn, and throws {@link LostFileException} for a lost one. */
  void checkNextFiles() {
    for (int checkedCount = 0; checkedCount < FILES_PER_CHECK; checkedCount++) {
      synchronized (this) {
        if (checkedCount >= openFiles.size()) {
          return;
        }
        Map.Entry<Long, ChannelFile> next = openFiles.firstEntry();
        next.getValue().checkIntact();
        openFiles.putLast(next.getKey(), next.getValue());
      }
    }
  }

  @Override
  public File createFileDurably(long number) throws IOException {
    Files.createFile(getPath(number));
    try {
      DurableFiles.syncDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("fsync of " + directory + " failed; check the disk", e);
    }
    return openFile(number);
  }

  @Override
  public void deleteFile(long number) throws IOException {
    synchronized (this) {
      openFiles.remove(number);
    }
    Files.deleteIfExists(getPath(number));
  }

  @Override
  public long getUsableBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  private final class ChannelFile implements File {
    private final FileIdentity identity;
    private final FileChannel channel;
    private final PageCacheFile pageCache;
    private final AtomicLong writtenEndOffset;

    ChannelFile(FileIdentity identity, FileChannel channel, PageCacheFile pageCache) {
      this.identity = identity;
      this.channel = channel;
      this.pageCache = pageCache;
      writtenEndOffset = new AtomicLong(identity.minBytes());
    }

    void checkIntact() {
      identity.withMinBytes(writtenEndOffset.get()).checkIntact();
    }

    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(ByteBuffer buffer, long position) throws IOException {
      long origin = position - buffer.position();
      int byteCount = 0;
      while (buffer.hasRemaining() && byteCount >= 0) {
        byteCount = channel.read(buffer, origin + buffer.position());
      }
    }

    @Override
    public boolean readIfCached(ByteBuffer buffer, long position) {
      return pageCache.tryRead(buffer, position);
    }

    @Override
    public void prefetch(long position, int byteCount) {
      pageCache.prefetch(position, byteCount);
    }

    @Override
    public void write(ByteBuffer buffer, long position) throws IOException {
      long origin = position - buffer.position();
      while (buffer.hasRemaining()) {
        channel.write(buffer, origin + buffer.position());
        writtenEndOffset.accumulateAndGet(origin + buffer.position(), Math::max);
      }
    }

    @Override
    public void writeBulk(ByteBuffer buffer, long position) throws IOException {
      if (bulkWindowBytes == 0) {
        write(buffer, position);
        return;
      }
      // Each part is written separately, since the kernel writes back whole folios of up to 2 MiB.
      for (int offset = 0; offset < buffer.remaining(); offset += bulkWindowBytes) {
        int byteCount = Math.min(bulkWindowBytes, buffer.remaining() - offset);
        write(buffer.slice(buffer.position() + offset, byteCount), position + offset);
        bulkLock.lock();
        try {
          pageCache.writeBack(position + offset, byteCount);
        } finally {
          bulkLock.unlock();
        }
      }
      buffer.position(buffer.limit());
    }

    @Override
    public void sync() {
      try {
        channel.force(false);
      } catch (IOException e) {
        throw new UncheckedIOException("fdatasync of a segment failed; check the disk", e);
      }
      checkIntact();
    }

    @Override
    public void close() throws IOException {
      pageCache.close();
      channel.close();
    }
  }
}
