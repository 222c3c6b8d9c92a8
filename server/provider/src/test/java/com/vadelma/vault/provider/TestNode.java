package com.vadelma.vault.provider;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.protocol.Response.Reply;
import com.vadelma.vault.protocol.TrafficClass;
import com.vadelma.vault.simulation.MemoryDisk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** A storage service on a {@link MemoryDisk}, in simulated time. */
final class TestNode {
  static final long OWNER = 7;
  static final int SHARE_BYTES = 700;
  static final int SEGMENT_BYTES = 64 << 10;
  static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(1);
  static final StorageSettings SETTINGS = createSettings(SEGMENT_BYTES, Long.MAX_VALUE);

  final MemoryDisk disk = new MemoryDisk();
  private final StorageSettings settings;
  private final List<Runnable> stalledTasks = new ArrayList<>();
  private final List<Runnable> stalledReads = new ArrayList<>();
  private boolean areReadersStalled;
  private Request.Put.Stream stalledStream;
  private ManualScheduler scheduler;
  private StorageService service;

  TestNode(StorageSettings settings) {
    this.settings = settings;
    restart();
  }

  static StorageSettings createSettings(int segmentBytes, long capacityBytes) {
    return new StorageSettings(
        segmentBytes, capacityBytes, 4L * segmentBytes, ERASURE_TIMEOUT, 1 << 20);
  }

  static Label createLabel(Random random) {
    return new Label(random.nextLong(), random.nextLong());
  }

  static Request.Put createPut(Random random, Label extent, int shareCount) {
    return createPut(random, extent, shareCount, SHARE_BYTES);
  }

  static Request.Put createPut(Random random, Label extent, int shareCount, int shareBytes) {
    byte[] shares = new byte[shareCount * shareBytes];
    random.nextBytes(shares);
    List<Label> labels = Stream.generate(() -> createLabel(random)).limit(shareCount).toList();
    return new Request.Put(OWNER, extent, labels, shares);
  }

  static Request.Put assignStream(Request.Put put, Request.Put.Stream stream) {
    return new Request.Put(put.owner(), put.extent(), put.labels(), put.shares(), stream);
  }

  static Request.GetSlots createSlotsGet(
      Collection<Label> labels, IntSupplier masks, int slotBytes, TrafficClass trafficClass) {
    var labelWords = new LongArrayList();
    short[] maskArray = new short[labels.size()];
    for (Label label : new TreeSet<>(labels)) {
      maskArray[labelWords.size() / 2] = (short) masks.getAsInt();
      labelWords.add(label.high());
      labelWords.add(label.low());
    }
    return new Request.GetSlots(labelWords.toLongArray(), maskArray, slotBytes, trafficClass);
  }

  static byte[] getShare(Request.Put put, int index) {
    int shareBytes = put.shares().length / put.labels().size();
    return Arrays.copyOfRange(put.shares(), index * shareBytes, (index + 1) * shareBytes);
  }

  /** Drops all pending tasks and recovers from the disk. */
  void restart() {
    scheduler = new ManualScheduler();
    try {
      service =
          StorageService.open(
              new StorageEnvironment(
                  0,
                  0,
                  settings,
                  disk,
                  StorageEnvironment.createWriters(WriterThread::new),
                  scheduler,
                  this::executeRead,
                  this::executeRead));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Blocks the thread of {@code stream}, as a sync that does not return would. */
  void stallWriter(Request.Put.Stream stream) {
    stalledStream = stream;
  }

  void resumeWriter() {
    stalledStream = null;
    stalledTasks.forEach(scheduler::execute);
    stalledTasks.clear();
  }

  /** Blocks the threads that read uncached shares. */
  void stallReaders() {
    areReadersStalled = true;
  }

  void resumeReaders() {
    areReadersStalled = false;
    stalledReads.forEach(Runnable::run);
    stalledReads.clear();
  }

  private void executeRead(Runnable read) {
    if (areReadersStalled) {
      stalledReads.add(read);
    } else {
      read.run();
    }
  }

  void advanceTime(Duration duration) {
    scheduler.advanceTime(duration);
  }

  CompletableFuture<Reply> submit(Request request) {
    var reply = new CompletableFuture<Reply>();
    service.handleRequest(request, result -> reply.complete((Reply) result.detachFromBuffer()));
    return reply;
  }

  Reply call(Request request) {
    CompletableFuture<Reply> reply = submit(request);
    while (!reply.isDone()) {
      advanceTime(Duration.ofMillis(1));
    }
    return reply.join();
  }

  void deleteExtent(Label extent) {
    call(new Request.Delete(List.of(extent)));
  }

  List<ExtentSummary> listExtents() {
    return ((Response.Extents) call(new Request.ListExtents(OWNER))).extents();
  }

  int countListedShares() {
    return listExtents().stream().mapToInt(ExtentSummary::shareCount).sum();
  }

  /** Returns how many shares of {@code put} are served; throws if one has other bytes. */
  int countServedShares(Request.Put put) {
    List<byte[]> shares = ((Response.Shares) call(new Request.Get(put.labels()))).shares();
    int servedCount = 0;
    for (int index = 0; index < shares.size(); index++) {
      if (shares.get(index) != null) {
        if (!Arrays.equals(shares.get(index), getShare(put, index))) {
          throw new AssertionError("share " + index + " was served with other bytes");
        }
        servedCount++;
      }
    }
    return servedCount;
  }

  /** Returns whether the first 16 bytes of any share of {@code put} are in any file. */
  boolean hasBytesOnDisk(Request.Put put) throws IOException {
    for (long number : disk.listFiles()) {
      Disk.File file = disk.openFile(number);
      var content = ByteBuffer.allocate((int) file.getSize());
      file.read(content, 0);
      String text = new String(content.array(), StandardCharsets.ISO_8859_1);
      for (int index = 0; index < put.labels().size(); index++) {
        if (text.contains(new String(getShare(put, index), 0, 16, StandardCharsets.ISO_8859_1))) {
          return true;
        }
      }
    }
    return false;
  }

  void corruptByte(long fileNumber, int position) throws IOException {
    Disk.File file = disk.openFile(fileNumber);
    var content = ByteBuffer.allocate(1);
    file.read(content, position);
    file.write(content.put(0, (byte) ~content.get(0)).flip(), position);
    file.sync();
  }

  private final class WriterThread implements Scheduler {
    private final Request.Put.Stream stream;

    WriterThread(Request.Put.Stream stream) {
      this.stream = stream;
    }

    @Override
    public long nanoTime() {
      return scheduler.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      scheduler.schedule(
          delayNanos,
          () -> {
            if (stream == stalledStream) {
              stalledTasks.add(task);
            } else {
              task.run();
            }
          });
    }
  }
}
