package com.vadelma.vault.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.storage.arrays.ArrayStore;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.arrays.SlotList;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.storage.memory.VirtualScheduler;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One shard's storage on nodes in memory, with a directory that the test controls. */
final class StorageFixture implements ShardStorage.Host, StorageMetrics {
  static final long EPOCH = 0xfedc_ba98_7654_3210L;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final MemoryProviders providers = new MemoryProviders(scheduler);
  final Random random = new Random(1);
  final List<SentRequest> requests = new ArrayList<>();
  final List<StoredArray> arrays = new ArrayList<>();
  final List<LogExtent> logExtents = new ArrayList<>();
  final Set<Long> referencedCounters = new HashSet<>();
  final List<Runnable> barrierWaiters = new ArrayList<>();

  final List<String> badShareNodes = new ArrayList<>();
  final long[] repliedTickets = new long[Membership.PROVIDER_COUNT];

  Keyring keyring = Keyring.generate(new SecureRandom());
  Membership membership;
  ShardStorage storage;
  int shard;
  int shardCount = 1;
  long nextCounter = 1;
  long ticket;
  boolean mayHaveRestarted = true;
  int hedgeCount;

  record SentRequest(int nodeId, Request request, long nanos) {}

  StorageFixture(int nodesPerProvider) {
    this(MemoryProviders.createMembership(nodesPerProvider));
  }

  StorageFixture(Membership membership) {
    this.membership = membership;
    providers.setRequestListener(
        (node, request) -> requests.add(new SentRequest(node.id(), request, scheduler.nanoTime())));
    storage = new ShardStorage(createEnvironment(), this);
    storage.start();
    advanceMillis(10);
  }

  StorageEnvironment createEnvironment() {
    return createEnvironment(scheduler);
  }

  StorageEnvironment createEnvironment(Scheduler thread) {
    return new StorageEnvironment(
        shard, () -> shardCount, thread, random, () -> keyring, () -> membership, providers, this);
  }

  /** Replaces the leader, whose successor has sent its listings but has no reply yet. */
  void restartLeader() {
    storage.stop();
    barrierWaiters.clear();

    storage = new ShardStorage(createEnvironment(), this);
    storage.start();
  }

  void advanceMillis(long millis) {
    scheduler.advanceTime(Duration.ofMillis(millis));
  }

  /** Returns the milliseconds until {@code condition} held. */
  double runUntil(BooleanSupplier condition) {
    long startNanos = scheduler.nanoTime();
    assertThat(scheduler.runUntil(condition, Duration.ofSeconds(60))).as("within 60 s").isTrue();
    return (scheduler.nanoTime() - startNanos) / 1e6;
  }

  static void releaseWaiters(List<Runnable> waiters) {
    List<Runnable> released = List.copyOf(waiters);
    waiters.clear();
    released.forEach(Runnable::run);
  }

  /** Replaces each member by the result of {@code change}, and removes it if that is null. */
  void changeMembers(UnaryOperator<StorageMember> change) {
    membership =
        new Membership(
            membership.version() + 1,
            List.of(),
            membership.nodes().stream().map(change).filter(member -> member != null).toList());
  }

  MemoryNode getNode(StoredArray array, int column) {
    return providers.getNode(array.layout().nodeIds().get(column));
  }

  List<MemoryNode> listNodes(int provider) {
    return membership.nodes().stream()
        .filter(member -> member.provider() == provider)
        .map(member -> providers.getNode(member.id()))
        .toList();
  }

  List<SentRequest> listRequests(Class<? extends Request> type) {
    return requests.stream().filter(sent -> type.isInstance(sent.request())).toList();
  }

  ExtentName planName() {
    referencedCounters.add(nextCounter);
    return new ExtentName(EPOCH, nextCounter++, keyring.getCurrentGeneration());
  }

  StoredArray planArray(int provider, int slotCount, int valueBytes) {
    return new StoredArray(
        planName(), provider, storage.selectStripeLayout(provider), slotCount, valueBytes);
  }

  /** Writes and finishes an array of full-length values. */
  StoredArray addArray(int provider, int slotCount) {
    return addArray(planArray(provider, slotCount, StoredArray.SHARE_BYTES));
  }

  StoredArray addArray(StoredArray planned) {
    Layout layout = writeArray(planned).layout();
    var finished =
        new StoredArray(
            planned.name(), planned.provider(), layout, planned.slotCount(), planned.valueBytes());
    arrays.add(finished);
    return finished;
  }

  void releaseArray(StoredArray array) {
    arrays.remove(array);
    referencedCounters.remove(array.name().counter());
  }

  LogExtent openLog(int closingProvider) {
    var layouts = new ArrayList<Layout>();
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      layouts.add(
          provider == closingProvider
              ? storage.selectCopyLayout(provider)
              : storage.selectStripeLayout(provider));
    }
    logExtents.add(
        new LogExtent(
            planName(), closingProvider, layouts, StoredArray.SHARE_BYTES, LogExtent.CELL_COUNT));
    return logExtents.getLast();
  }

  static byte[] computeValue(ExtentName name, int position, int valueBytes) {
    var generator = new SplittableRandom(name.counter() << 32 | position);
    var value = ByteBuffer.allocate(valueBytes);
    while (value.hasRemaining()) {
      value.putLong(generator.nextLong());
    }
    return value.array();
  }

  /** The state of a write. */
  static final class Write implements Consumer<WriteReceipt> {
    ArrayStore.Transfer transfer;
    WriteReceipt receipt;
    int nextPosition;
    boolean isComplete;

    @Override
    public void accept(WriteReceipt result) {
      assertThat(isComplete).isFalse();
      isComplete = true;
      receipt = result;
    }
  }

  Write startWrite(ArrayStore store, StoredArray array) {
    var write = new Write();
    ArrayStore.ValueSource source =
        (position, buffer, offset) -> {
          assertThat(position).isEqualTo(write.nextPosition++);
          byte[] value = computeValue(array.name(), position, array.valueBytes());
          System.arraycopy(value, 0, buffer, offset, value.length);
        };
    write.transfer = store.writeArray(array, ArrayStore.Lifetime.MEDIUM, source, write);
    return write;
  }

  WriteReceipt writeArray(StoredArray array) {
    Write write = startWrite(storage.getArrays(), array);
    runUntil(() -> write.isComplete);
    return write.receipt;
  }

  WriteReceipt writeLogBatch(LogExtent extent, int firstCell, int cellCount) {
    var shares = ByteBuffer.allocate(cellCount * StoredArray.SHARE_BYTES);
    for (int cell = firstCell; cell < firstCell + cellCount; cell++) {
      shares.put(computeValue(extent.name(), cell, StoredArray.SHARE_BYTES));
    }
    var write = new Write();
    storage.getArrays().writeLogBatch(extent, firstCell, cellCount, shares.array(), write);
    Arrays.fill(shares.array(), (byte) 0);
    runUntil(() -> write.isComplete);
    return write.receipt;
  }

  /** The state of a read. It checks that each slot arrives once with its value, or else is bad. */
  static final class Read implements ArrayStore.ValueSink, Consumer<int[]> {
    final BitSet deliveredIndexes = new BitSet();
    ArrayStore.Transfer transfer;
    int[] badIndexes;

    private final SlotList slots;

    Read(SlotList slots) {
      this.slots = slots;
    }

    @Override
    public void acceptValue(int index, byte[] buffer, int offset) {
      StoredArray array = slots.getArray(index);
      byte[] expected = computeValue(array.name(), slots.getPosition(index), array.valueBytes());
      boolean isEqual =
          Arrays.equals(expected, 0, expected.length, buffer, offset, offset + expected.length);
      if (!isEqual || deliveredIndexes.get(index) || isComplete()) {
        throw new AssertionError("slot " + index + " is wrong, repeated or late");
      }
      deliveredIndexes.set(index);
    }

    @Override
    public void accept(int[] indexes) {
      assertThat(isComplete()).isFalse();
      assertThat(Arrays.stream(indexes).noneMatch(deliveredIndexes::get)).isTrue();
      assertThat(deliveredIndexes.cardinality() + indexes.length).isEqualTo(slots.size());
      badIndexes = indexes;
    }

    boolean isComplete() {
      return badIndexes != null;
    }
  }

  Read startRead(SlotList slots, Priority priority) {
    var read = new Read(slots);
    int provider = slots.size() == 0 ? 0 : slots.getArray(0).provider();
    read.transfer = storage.getArrays().readSlots(provider, slots, priority, read, read);
    return read;
  }

  /** Returns the bad indexes. */
  int[] readSlots(SlotList slots, Priority priority) {
    Read read = startRead(slots, priority);
    runUntil(read::isComplete);
    return read.badIndexes;
  }

  /** Returns the milliseconds of an interactive read without a bad slot. */
  double measureRound(SlotList slots) {
    Read read = startRead(slots, Priority.INTERACTIVE);
    double millis = runUntil(read::isComplete);
    assertThat(read.badIndexes).isEmpty();
    return millis;
  }

  /** Returns the bad cells. */
  int[] readLogBatches(LogExtent extent, int... batchCellCounts) {
    int cellCount = Arrays.stream(batchCellCounts).sum();
    var read =
        new Read(
            listAllSlots(
                new StoredArray(
                    extent.name(),
                    extent.closingProvider(),
                    null,
                    cellCount,
                    StoredArray.SHARE_BYTES)));
    storage.getArrays().readLogBatches(extent, batchCellCounts, read, read);
    runUntil(read::isComplete);
    return read.badIndexes;
  }

  static SlotList listAllSlots(StoredArray array) {
    var slots = new SlotList(array.slotCount());
    for (int position = 0; position < array.slotCount(); position++) {
      slots.addSlot(array, position);
    }
    return slots;
  }

  /** Draws slots of the finished arrays of {@code provider}, with replacement. */
  SlotList drawSlots(int provider, int count) {
    List<StoredArray> candidates =
        arrays.stream().filter(array -> array.provider() == provider).toList();
    var slots = new SlotList(count);
    for (int index = 0; index < count; index++) {
      StoredArray array = candidates.get(random.nextInt(candidates.size()));
      slots.addSlot(array, random.nextInt(array.slotCount()));
    }
    return slots;
  }

  @Override
  public long getBarrierTicket() {
    return ticket;
  }

  @Override
  public void onProviderReplied(int provider, long repliedTicket) {
    repliedTickets[provider] = Math.max(repliedTickets[provider], repliedTicket);
  }

  @Override
  public void awaitBarrier(Runnable action) {
    barrierWaiters.add(action);
  }

  @Override
  public boolean mayHaveRestarted() {
    return mayHaveRestarted;
  }

  @Override
  public long getNextExtentCounter() {
    return nextCounter;
  }

  @Override
  public boolean isReferenced(long epoch, long counter) {
    return epoch == EPOCH && referencedCounters.contains(counter);
  }

  @Override
  public void forEachArray(Consumer<StoredArray> visitor) {
    arrays.forEach(visitor);
  }

  @Override
  public List<LogExtent> listLogExtents() {
    return logExtents;
  }

  @Override
  public void recordBadShare(String nodeName) {
    badShareNodes.add(nodeName);
  }

  @Override
  public void countHedge() {
    hedgeCount++;
  }
}
