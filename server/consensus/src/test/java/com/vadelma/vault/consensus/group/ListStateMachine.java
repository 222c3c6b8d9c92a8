package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.LogStateMachine;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.consensus.WarmState;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** A replicated list of the numbers that its entries start with. */
final class ListStateMachine implements LogStateMachine, WarmState {
  record Leadership(ReplicatedLog log, long term) {
    CompletableFuture<Void> confirmLeadership() {
      var result = new CompletableFuture<Void>();
      log.confirmLeadership(term, () -> result.complete(null));
      return result;
    }
  }

  final AtomicInteger loadCount = new AtomicInteger();
  final AtomicInteger leadershipCount = new AtomicInteger();
  final AtomicInteger updateCount = new AtomicInteger();
  volatile BooleanSupplier warmCondition = () -> true;
  volatile boolean hasBacklog;
  volatile boolean isCatchingUp;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final Map<Long, CompletableFuture<Boolean>> proposals = new ConcurrentHashMap<>();
  private final Duration loadDelay;
  private volatile List<Long> values = Collections.synchronizedList(new ArrayList<>());
  private volatile Leadership leadership;

  ListStateMachine(Duration loadDelay) {
    this.loadDelay = loadDelay;
  }

  List<Long> getValues() {
    return new ArrayList<>(values);
  }

  boolean isLeading() {
    return leadership != null;
  }

  Leadership getLeadership() {
    return leadership;
  }

  /** Returns whether the entry is known to be committed. */
  boolean appendValue(long value, int entryBytes) {
    return proposeValue(value, entryBytes).join();
  }

  CompletableFuture<Boolean> proposeValue(long value, int entryBytes) {
    Leadership current = leadership;
    if (current == null) {
      return CompletableFuture.completedFuture(false);
    }
    var result = new CompletableFuture<Boolean>();
    proposals.put(value, result);
    current
        .log()
        .propose(
            current.term(),
            ByteBuffer.allocate(entryBytes).putLong(value).array(),
            () -> result.complete(false));
    return result.completeOnTimeout(false, 5, TimeUnit.SECONDS);
  }

  @Override
  public Executor getExecutor() {
    return executor;
  }

  @Override
  public void applyLogEntry(long term, byte[] entry) {
    long value = ByteBuffer.wrap(entry).getLong();
    values.add(value);
    CompletableFuture<Boolean> result = proposals.remove(value);
    if (result != null) {
      result.complete(true);
    }
  }

  /** Returns {@link ReplicatedLog#getStartTerm} of the log with which this replica last led. */
  long getStartTerm() {
    return leadership.log().getStartTerm();
  }

  @Override
  public void startLeading(ReplicatedLog log, long term) {
    leadershipCount.incrementAndGet();
    leadership = new Leadership(log, term);
  }

  @Override
  public WarmState getWarmState() {
    return this;
  }

  @Override
  public boolean isWarm() {
    return warmCondition.getAsBoolean();
  }

  @Override
  public boolean isCatchingUp() {
    return isCatchingUp;
  }

  @Override
  public CompletableFuture<Update> takeUpdate(long streamId, long index) {
    return new CompletableFuture<Update>()
        .completeOnTimeout(
            new Update(true, hasBacklog, () -> new byte[0]), 5, TimeUnit.MILLISECONDS);
  }

  @Override
  public CompletableFuture<?> receiveUpdate(byte[] bytes) {
    return CompletableFuture.completedFuture(updateCount.incrementAndGet());
  }

  @Override
  public void stopLeading() {
    leadership = null;
  }

  @Override
  public Checkpoint captureCheckpoint() {
    List<Long> captured = getValues();
    return output -> {
      var data = new DataOutputStream(output);
      data.writeInt(captured.size());
      for (long value : captured) {
        data.writeLong(value);
      }
    };
  }

  @Override
  public Runnable readCheckpoint(InputStream input) throws IOException {
    var data = new DataInputStream(input);
    List<Long> loaded = Collections.synchronizedList(new ArrayList<>());
    for (int remaining = data.readInt(); remaining > 0; remaining--) {
      loaded.add(data.readLong());
    }
    try {
      Thread.sleep(loadDelay);
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
    loadCount.incrementAndGet();
    return () -> values = loaded;
  }
}
