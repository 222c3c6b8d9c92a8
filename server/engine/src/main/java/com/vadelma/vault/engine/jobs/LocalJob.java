package com.vadelma.vault.engine.jobs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Permutation;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob.Input;
import com.vadelma.vault.engine.jobs.JobRunner.BadSlotHandler;
import com.vadelma.vault.engine.jobs.JobSpecification.Output;
import com.vadelma.vault.engine.jobs.LocalJobRunner.Worker;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.arrays.ArrayStore.Priority;
import com.vadelma.vault.storage.arrays.ArrayStore.Transfer;
import com.vadelma.vault.storage.arrays.ArrayStore.ValueSource;
import com.vadelma.vault.storage.arrays.ArrayStore.WriteReceipt;
import com.vadelma.vault.storage.arrays.SlotList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads all unread slots of a job's inputs, and then writes its outputs, on one worker thread.
 *
 * <p>No request depends on which slots are live: the reads are in position order, and a bad slot is
 * reported, or read again, even if its value is discarded.
 */
final class LocalJob implements LocalJobRunner.ObservableJob {
  private static final int DISCARDED = -1;
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(30);

  private final Worker worker;
  private final Scheduler scheduler;
  private final JobSpecification specification;
  private final BadSlotHandler badSlotHandler;
  private final Consumer<@Nullable List<WriteReceipt>> onComplete;
  private final List<Transfer> transfers = new ArrayList<>();
  private final @Nullable WriteReceipt[] receipts;
  private final AtomicLong processedSlotCount = new AtomicLong();
  private final AtomicInteger stragglerCount = new AtomicInteger();
  private double bytesPerSecond;
  private @Nullable SlotBuffer carriedValues;
  private boolean isWriting;
  private boolean hasEnded;

  LocalJob(
      Worker worker,
      JobSpecification specification,
      double bytesPerSecond,
      BadSlotHandler badSlotHandler,
      Consumer<@Nullable List<WriteReceipt>> onComplete) {
    this.worker = worker;
    this.specification = specification;
    this.bytesPerSecond = bytesPerSecond;
    this.badSlotHandler = badSlotHandler;
    this.onComplete = onComplete;
    scheduler = worker.environment().scheduler();
    receipts = new WriteReceipt[specification.outputs().size()];
  }

  void start() {
    worker.thread().pendingSlotCount.addAndGet(specification.countOutputSlots());
    scheduler.execute(this::readInputs);
  }

  @Override
  public void setBytesPerSecond(double rate) {
    scheduler.execute(
        () -> {
          bytesPerSecond = rate;
          applyRate();
        });
  }

  @Override
  public void cancel() {
    scheduler.execute(this::releaseResources);
  }

  @Override
  public void cancel(Runnable onStopped) {
    cancel();
    scheduler.execute(onStopped);
  }

  @Override
  public long getProcessedSlotCount() {
    return processedSlotCount.getOpaque();
  }

  @Override
  public boolean isAwaitingStraggler() {
    return stragglerCount.get() > 0;
  }

  /** Only the job's thread writes the count, so it needs no atomic addition. */
  private void countSlot() {
    processedSlotCount.setOpaque(processedSlotCount.getPlain() + 1);
  }

  private void readInputs() {
    int sourceCount = specification.outputs().stream().mapToInt(out -> out.sources().length).sum();
    int valueBytes = specification.outputs().getFirst().array().valueBytes();
    var buffer = new SlotBuffer(worker.thread().bufferPool, sourceCount, valueBytes);
    carriedValues = buffer;
    int slotCount = specification.inputs().stream().mapToInt(in -> in.array().slotCount()).sum();
    var slots = new SlotList(slotCount);
    var bufferIndexes = new IntArrayList(slotCount);
    int listedSourceCount = 0;
    for (Input input : specification.inputs()) {
      int[] bufferIndexesByRank = locateSources(input);
      int[] ranks = computeRanks(input.array());
      for (int position = 0; position < ranks.length; position++) {
        int bufferIndex = bufferIndexesByRank[ranks[position]];
        if (!input.wasRead(ranks[position])) {
          slots.addSlot(input.array(), position);
          bufferIndexes.add(bufferIndex);
          listedSourceCount += bufferIndex == DISCARDED ? 0 : 1;
        }
      }
    }
    if (listedSourceCount != sourceCount) {
      // The output would carry what an earlier job left in the buffer.
      throw new IllegalStateException(
          "only %d of %d sources are unread input slots".formatted(listedSourceCount, sourceCount));
    }
    readSlots(slots, bufferIndexes, buffer, MIN_BACKOFF_NANOS);
  }

  /** Returns the index in the buffer of each rank of {@code input}. */
  private int[] locateSources(Input input) {
    int[] bufferIndexes = new int[input.array().slotCount()];
    Arrays.fill(bufferIndexes, DISCARDED);
    int bufferIndex = 0;
    for (Output output : specification.outputs()) {
      for (int address : output.sources()) {
        if (Addresses.getHandle(address) == input.handle()) {
          bufferIndexes[Addresses.getRank(address)] = bufferIndex;
        }
        bufferIndex++;
      }
    }
    return bufferIndexes;
  }

  private void readSlots(
      SlotList slots, IntArrayList bufferIndexes, SlotBuffer buffer, long backoffNanos) {
    if (hasEnded) {
      return;
    }
    if (slots.size() == 0) {
      writeOutputs(buffer);
      return;
    }
    transfers.add(
        worker
            .arrays()
            .readSlots(
                specification.provider(),
                slots,
                Priority.BULK,
                (index, value, offset) -> {
                  countSlot();
                  if (bufferIndexes.getInt(index) != DISCARDED) {
                    buffer.storeValue(bufferIndexes.getInt(index), value, offset);
                  }
                },
                badIndexes -> onSlotsRead(slots, bufferIndexes, buffer, backoffNanos, badIndexes)));
    applyRate();
  }

  private void onSlotsRead(
      SlotList slots,
      IntArrayList bufferIndexes,
      SlotBuffer buffer,
      long backoffNanos,
      int[] badIndexes) {
    transfers.clear();
    if (badIndexes.length == 0) {
      writeOutputs(buffer);
      return;
    }
    var badSlots = new SlotList(badIndexes.length);
    var badBufferIndexes = new IntArrayList(badIndexes.length);
    for (int index : badIndexes) {
      badSlots.addSlot(slots.getArray(index), slots.getPosition(index));
      badBufferIndexes.add(bufferIndexes.getInt(index));
    }
    long nextBackoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    badSlotHandler.handleBadSlots(
        identifySlots(badSlots),
        isCommitted -> {
          if (isCommitted) {
            scheduler.execute(() -> continueWithZeros(badBufferIndexes, buffer));
          } else {
            scheduler.schedule(
                backoffNanos,
                () -> readSlots(badSlots, badBufferIndexes, buffer, nextBackoffNanos));
          }
        });
  }

  private List<SlotId> identifySlots(SlotList slots) {
    Map<ExtentName, int[]> ranksByName = new HashMap<>();
    var ids = new ArrayList<SlotId>(slots.size());
    for (int index = 0; index < slots.size(); index++) {
      StoredArray array = slots.getArray(index);
      int[] ranks = ranksByName.computeIfAbsent(array.name(), _ -> computeRanks(array));
      ids.add(SlotId.forArray(array, ranks[slots.getPosition(index)]));
    }
    return ids;
  }

  private void continueWithZeros(IntArrayList bufferIndexes, SlotBuffer buffer) {
    if (hasEnded) {
      return;
    }
    byte[] zeroValue = new byte[StoredArray.SHARE_BYTES];
    for (int bufferIndex : bufferIndexes.toIntArray()) {
      if (bufferIndex != DISCARDED) {
        buffer.storeValue(bufferIndex, zeroValue, 0);
      }
    }
    writeOutputs(buffer);
  }

  private void writeOutputs(SlotBuffer buffer) {
    isWriting = true;
    int firstCarriedIndex = 0;
    for (Output output : specification.outputs()) {
      int outputIndex = transfers.size();
      int[] ranks = computeRanks(output.array());
      var values =
          new OutputValues(output, specification.padBytes(), ranks, buffer, firstCarriedIndex);
      transfers.add(
          worker
              .arrays()
              .writeArray(
                  output.array(),
                  specification.lifetime(),
                  new ObservedSource(values),
                  receipt -> onOutputWritten(outputIndex, receipt)));
      firstCarriedIndex += output.sources().length;
    }
    applyRate();
  }

  private final class ObservedSource implements ValueSource {
    private final OutputValues values;

    ObservedSource(OutputValues values) {
      this.values = values;
    }

    @Override
    public void copyValue(int position, byte[] buffer, int offset) {
      countSlot();
      values.copyValue(position, buffer, offset);
    }

    @Override
    public void onStragglerChanged(boolean isAwaited) {
      stragglerCount.addAndGet(isAwaited ? 1 : -1);
    }
  }

  private void onOutputWritten(int outputIndex, @Nullable WriteReceipt receipt) {
    receipts[outputIndex] = receipt;
    if (receipt == null) {
      releaseResources();
      onComplete.accept(null);
    } else if (Arrays.stream(receipts).allMatch(Objects::nonNull)) {
      releaseResources();
      onComplete.accept(Arrays.stream(receipts).map(Objects::requireNonNull).toList());
    }
  }

  private void applyRate() {
    for (Transfer transfer : transfers) {
      transfer.setBytesPerSecond(
          isWriting
              ? bytesPerSecond / transfers.size()
              : bytesPerSecond * JobRunner.READ_RATE_MULTIPLE);
    }
  }

  private void releaseResources() {
    if (!hasEnded) {
      hasEnded = true;
      transfers.forEach(Transfer::cancel);
      transfers.clear();
      Objects.requireNonNull(carriedValues).releaseChunks();
      worker.arrays().eraseBuffers();
      worker.thread().pendingSlotCount.addAndGet(-specification.countOutputSlots());
    }
  }

  private int[] computeRanks(StoredArray array) {
    StorageEnvironment environment = worker.environment();
    ExtentName name = array.name();
    return Permutation.forArray(
            environment.keyring().get(),
            environment.shard(),
            array.provider(),
            name.epoch(),
            name.counter(),
            name.keyGeneration(),
            array.slotCount())
        .computeRanks();
  }
}
