package com.vadelma.vault.provider;

import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.common.NodeTls;
import com.vadelma.vault.network.EventLoops;
import com.vadelma.vault.protocol.BufferPut;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.NettyStorageTransport;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Request.Put.Stream;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Sends a shard's traffic to running nodes, and prints latencies every five seconds. Arguments:
 * {@code GATEWAY_BUNDLE SECONDS NODE_NAME...}. The system properties below give the load of each
 * node. journal/node-write-path.md has the results.
 */
final class NodeLoadDriver {
  private static final int GETS_PER_SECOND = Integer.getInteger("getsPerSecond", 500);
  private static final int SLOTS_PER_GET = Integer.getInteger("slotsPerGet", 30);
  private static final int LOG_PUTS_PER_SECOND = Integer.getInteger("logPutsPerSecond", 100);
  private static final int MIB_PER_SECOND = Integer.getInteger("mibPerSecond", 30);
  private static final int ITEMS_PER_PUT = Integer.getInteger("itemsPerPut", 16);
  private static final int LEVEL_2_SECONDS = Integer.getInteger("level2Seconds", 8);
  private static final int PAD_SECONDS = Integer.getInteger("padSeconds", 32);
  private static final Stream PAD_STREAM = Stream.valueOf(System.getProperty("padStream", "PADS"));

  /** Whether to write arrays only during the first five seconds, and never to delete them. */
  private static final boolean KEEPS_ARRAYS = Boolean.getBoolean("keepsArrays");

  private static final int SLOT_BYTES = 1024;
  private static final int ITEM_BYTES = Request.GetSlots.SLOTS_PER_ITEM * SLOT_BYTES;
  private static final int ITEMS_PER_BULK_GET = 32;
  private static final int BATCHES_PER_LOG_EXTENT = 100;
  private static final int SHORT_LIFETIME_SECONDS = 3;
  private static final int REPORT_SECONDS = 5;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final SplittableRandom RANDOM = new SplittableRandom();
  private static final Map<String, LongArrayList> LATENCIES = new TreeMap<>();
  private static final ByteBuf RANDOM_BYTES = createRandomBytes();

  private final EventLoop loop;
  private final NettyStorageTransport transport;
  private final StorageMember node;
  private final long startNanos = System.nanoTime();
  private final List<List<Label>> liveArrays = new ArrayList<>();
  private Label logExtent = drawLabel();
  private int logBatchCount;

  private NodeLoadDriver(EventLoop loop, NodeTls tls, StorageMember node) {
    this.loop = loop;
    this.node = node;
    transport = new NettyStorageTransport(loop, tls);
  }

  public static void main(String[] arguments) throws InterruptedException {
    Path bundle = Path.of(arguments[0]);
    NodeTls tls = NodeTls.load(bundle.resolve("tls"));
    EventLoop loop = EventLoops.createGroup("driver", 1).next();
    List<String> names = List.of(arguments).subList(2, arguments.length);
    for (StorageMember node :
        MembershipFile.read(GatewayConfig.load(bundle).membershipFile()).nodes()) {
      if (names.contains(node.name())) {
        var driver = new NodeLoadDriver(loop, tls, node);
        driver.transport.openConnections(node, TIMEOUT_NANOS);
        driver.transport.sendAsync(node, new Request.ListExtents(0), TIMEOUT_NANOS).join();
        loop.execute(driver::startTraffic);
      }
    }
    for (int seconds = 0; seconds < Integer.parseInt(arguments[1]); seconds += REPORT_SECONDS) {
      TimeUnit.SECONDS.sleep(REPORT_SECONDS);
      loop.submit(NodeLoadDriver::printLatencies).sync();
    }
  }

  private void startTraffic() {
    double putsPerSecond = (double) (MIB_PER_SECOND << 20) / (ITEMS_PER_PUT * ITEM_BYTES);
    repeatTask(GETS_PER_SECOND, this::sendRound);
    repeatTask(LOG_PUTS_PER_SECOND, this::sendLogBatch);
    repeatTask(putsPerSecond / 2, new ArrayWriter(Stream.LOG_PADS, 64, SHORT_LIFETIME_SECONDS));
    repeatTask(putsPerSecond / 4, new ArrayWriter(Stream.DATA, 256, LEVEL_2_SECONDS));
    repeatTask(putsPerSecond / 4, new ArrayWriter(PAD_STREAM, 256, PAD_SECONDS));
  }

  private void repeatTask(double ratePerSecond, Runnable task) {
    if (ratePerSecond > 0) {
      long periodNanos = (long) (TimeUnit.SECONDS.toNanos(1) / ratePerSecond);
      loop.scheduleAtFixedRate(
          task, RANDOM.nextLong(periodNanos), periodNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void sendRound() {
    var labels = new HashSet<Label>();
    for (int count = 0; count < SLOTS_PER_GET && !liveArrays.isEmpty(); count++) {
      List<Label> array = liveArrays.get(RANDOM.nextInt(liveArrays.size()));
      if (!array.isEmpty()) {
        labels.add(array.get(RANDOM.nextInt(array.size())));
      }
    }
    IntSupplier masks = () -> 1 << RANDOM.nextInt(Request.GetSlots.SLOTS_PER_ITEM);
    transport.send(
        node,
        TestNode.createSlotsGet(labels, masks, SLOT_BYTES, TrafficClass.INTERACTIVE),
        TIMEOUT_NANOS,
        startTimer("get"));
  }

  private void sendLogBatch() {
    ByteBuf item = RANDOM_BYTES.slice(0, RANDOM.nextInt(8, 65) * SLOT_BYTES);
    var put = new BufferPut(0, logExtent, List.of(drawLabel()), item, Stream.LOG);
    transport.sendPut(node, put, TIMEOUT_NANOS, startTimer("log"));
    if (++logBatchCount % BATCHES_PER_LOG_EXTENT == 0) {
      deleteLater(logExtent, SHORT_LIFETIME_SECONDS);
      logExtent = drawLabel();
    }
  }

  private void deleteLater(Label extent, int delaySeconds) {
    var delete = new Request.Delete(List.of(extent));
    loop.schedule(
        () -> transport.send(node, delete, TIMEOUT_NANOS, startTimer("delete")),
        delaySeconds,
        TimeUnit.SECONDS);
  }

  /** Writes one array after another, and reads half of the slots of each before its deletion. */
  private final class ArrayWriter implements Runnable {
    private final Stream stream;
    private final int itemCount;
    private final int lifetimeSeconds;
    private Label extent = drawLabel();
    private List<Label> labels = new ArrayList<>();

    ArrayWriter(Stream stream, int itemCount, int lifetimeSeconds) {
      this.stream = stream;
      this.itemCount = itemCount;
      this.lifetimeSeconds = lifetimeSeconds;
    }

    @Override
    public void run() {
      if (KEEPS_ARRAYS
          && System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(REPORT_SECONDS)) {
        return;
      }
      var putLabels = new ArrayList<Label>();
      while (putLabels.size() < ITEMS_PER_PUT) {
        putLabels.add(drawLabel());
      }
      labels.addAll(putLabels);
      ByteBuf items = RANDOM_BYTES.slice(0, ITEMS_PER_PUT * ITEM_BYTES);
      var put = new BufferPut(0, extent, putLabels, items, stream);
      List<Label> array = labels;
      Consumer<Response> callback =
          startTimer("put")
              .andThen(
                  response -> {
                    if (!(response instanceof Response.Done)) {
                      array.removeAll(putLabels);
                    }
                  });
      if (labels.size() >= itemCount) {
        callback = callback.andThen(_ -> publishArray(put.extent(), array));
        extent = drawLabel();
        labels = new ArrayList<>();
      }
      transport.sendPut(node, put, TIMEOUT_NANOS, callback);
    }

    private void publishArray(Label arrayExtent, List<Label> array) {
      liveArrays.add(array);
      if (!KEEPS_ARRAYS) {
        loop.schedule(() -> consumeArray(arrayExtent, array, 0), lifetimeSeconds, TimeUnit.SECONDS);
      }
    }

    private void consumeArray(Label arrayExtent, List<Label> array, int start) {
      if (start >= array.size()) {
        liveArrays.remove(array);
        deleteLater(arrayExtent, 1);
        return;
      }
      int end = Math.min(array.size(), start + ITEMS_PER_BULK_GET);
      Request.GetSlots get =
          TestNode.createSlotsGet(
              array.subList(start, end),
              () -> RANDOM.nextInt(1, 1 << Request.GetSlots.SLOTS_PER_ITEM),
              SLOT_BYTES,
              TrafficClass.BULK);
      transport.send(
          node,
          get,
          TIMEOUT_NANOS,
          startTimer("bulk-get").andThen(_ -> consumeArray(arrayExtent, array, end)));
    }
  }

  private static Consumer<Response> startTimer(String name) {
    long sentNanos = System.nanoTime();
    return response -> {
      boolean hasSucceeded =
          response instanceof Response.Done
              || (response instanceof Response.Slots slots && slots.missingItems().isEmpty());
      LATENCIES
          .computeIfAbsent(hasSucceeded ? name : "FAILED-" + name, _ -> new LongArrayList())
          .add(System.nanoTime() - sentNanos);
    };
  }

  private static void printLatencies() {
    LATENCIES.forEach(
        (name, nanos) -> {
          nanos.unstableSort(null);
          System.out.printf(
              "%s %d x %.2f/%.2f ms; ",
              name,
              nanos.size(),
              nanos.getLong(nanos.size() / 2) / 1e6,
              nanos.getLong(nanos.size() * 99 / 100) / 1e6);
        });
    System.out.println();
    LATENCIES.clear();
  }

  private static Label drawLabel() {
    return new Label(RANDOM.nextLong(), RANDOM.nextLong());
  }

  private static ByteBuf createRandomBytes() {
    byte[] bytes = new byte[4 << 20];
    RANDOM.nextBytes(bytes);
    return Unpooled.directBuffer(bytes.length).writeBytes(bytes);
  }
}
