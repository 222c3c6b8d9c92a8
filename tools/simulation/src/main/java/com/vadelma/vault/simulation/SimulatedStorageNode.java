package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.provider.StorageEnvironment;
import com.vadelma.vault.provider.StorageService;
import com.vadelma.vault.provider.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A node that runs the production storage engine on a disk in memory. */
public final class SimulatedStorageNode implements SimulatedNode {
  private static final int SEGMENT_BYTES = 64 << 10;
  static final StorageSettings DEFAULT_SETTINGS =
      new StorageSettings(
          SEGMENT_BYTES, Long.MAX_VALUE, 2 * SEGMENT_BYTES, Duration.ofSeconds(8), 1 << 20);
  private static final int FLIPPED_BIT_COUNT = 20;

  private final StorageMember member;
  private final ShardCluster<?> cluster;
  private StorageSettings settings;
  private MemoryDisk disk;
  private MemoryDisk diskImage;
  private SimulatedProcess process;
  private @Nullable StorageService service;
  private long stallEndNanos;
  private boolean failsNextSync;
  private boolean failsReads;
  private boolean rejectsWrites;
  private long putBytes;
  private int foreignShareCount;
  private boolean forgesShares;
  private @Nullable ReplyForger replyForger;

  SimulatedStorageNode(StorageMember member, ShardCluster<?> cluster) {
    this.member = member;
    this.cluster = cluster;
    settings = cluster.getStorageSettings();
    disk = new MemoryDisk(cluster.pagePool);
    diskImage = new MemoryDisk(cluster.pagePool);
    process = cluster.createProcess();
    process.kill();
  }

  @Override
  public String getName() {
    return member.name();
  }

  /** Returns the member as it was at the node's creation. */
  public StorageMember getMember() {
    return member;
  }

  @Override
  public SimulatedProcess getProcess() {
    return process;
  }

  /** Kills the process. Half of the crashes also cut the power, which loses unsynced writes. */
  @Override
  public void crash() {
    process.kill();
    setSyncFailure(false);
    if (cluster.random.nextBoolean()) {
      disk.losePower(cluster.random);
    }
  }

  @Override
  public void start() {
    setSyncFailure(false);
    if (process.isAlive()) {
      return;
    }
    setReadFailure(false);
    process = cluster.createProcess();
    try {
      service =
          StorageService.open(
              new StorageEnvironment(
                  member.provider(),
                  cluster.random.nextLong(),
                  settings,
                  disk,
                  StorageEnvironment.createWriters(_ -> new DiskThread(process)),
                  new DiskThread(process),
                  Runnable::run,
                  Runnable::run));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes the node crash between a write and its sync. */
  void setSyncFailure(boolean enabled) {
    failsNextSync = enabled;
    disk.setSyncFailure(enabled);
  }

  /** Makes the disk's reads fail, at most until the next start. */
  void setReadFailure(boolean enabled) {
    failsReads = enabled;
    disk.setReadFailure(enabled);
  }

  public void saveDiskImage() {
    diskImage.releaseFiles();
    diskImage = disk.copyDurableState();
  }

  void restoreDiskImage() {
    disk = diskImage.copyDurableState();
  }

  void wipeDisk() {
    disk = new MemoryDisk(cluster.pagePool);
  }

  void corruptDisk() {
    for (int count = 0; count < FLIPPED_BIT_COUNT; count++) {
      disk.flipBit(cluster.random);
    }
  }

  public long getUsedBytes() {
    return disk.getUsedBytes();
  }

  /** Returns the space that the shares of undeleted extents take. */
  public long getShareBytes() {
    return getImmediateReply(new Request.Probe()).state().usedBytes();
  }

  /** Stores shares that no shard of the simulation owns. */
  public void addForeignShares(int mebibytes) {
    for (int count = 0; count < mebibytes * 16; count++) {
      var put =
          new Request.Put(
              -1,
              new Label(-1, -1),
              List.of(new Label(-1, foreignShareCount++)),
              new byte[64 << 10],
              Request.Put.Stream.DATA);
      handleRequest(put, _ -> {});
    }
  }

  /** Returns the share bytes of all puts that have arrived. */
  public long getPutBytes() {
    return putBytes;
  }

  public OptionalLong searchDisk(LongPredicate filter) {
    return disk.findLong(filter);
  }

  /** Makes the node reject puts, although it reports free space. */
  void setRejectingWrites(boolean enabled) {
    rejectsWrites = enabled;
  }

  /** Sets the settings of the next start. */
  public void setSettings(StorageSettings settings) {
    this.settings = settings;
  }

  /** Blocks the threads that write to the disk. The node still answers probes and reads. */
  public void stallWrites(long durationNanos) {
    stallEndNanos = cluster.events.getNowNanos() + durationNanos;
  }

  public void setDiskFull(boolean full) {
    long freeBytes = cluster.random.nextInt(4 * SEGMENT_BYTES);
    disk.setCapacityBytes(full ? disk.getUsedBytes() + freeBytes : Long.MAX_VALUE);
  }

  /** Makes the node send altered shares to gateways, as a dishonest operator could. */
  void setForgingShares(boolean enabled) {
    forgesShares = enabled;
  }

  /** Makes the node falsify its replies to gateways; an empty set ends that. */
  public void setLies(Set<ReplyForger.Lie> lies) {
    replyForger = lies.isEmpty() ? null : new ReplyForger(cluster, member.provider(), lies);
  }

  /** Returns what the node tells a gateway in place of the true {@code response}. */
  Response applyLies(Request request, Response response) {
    return replyForger != null && response instanceof Response.Reply reply
        ? replyForger.forgeReply(request, reply)
        : response;
  }

  /** Bypasses {@link #setReadFailure}, which changes no stored byte. */
  byte @Nullable [] findShare(Label label) {
    disk.setReadFailure(false);
    Response.Reply reply = getImmediateReply(new Request.Get(List.of(label)));
    disk.setReadFailure(failsReads);
    return reply instanceof Response.Shares shares ? shares.shares().getFirst() : null;
  }

  public boolean isLowOnSpace() {
    return getImmediateReply(new Request.Probe()).state().lowSpace();
  }

  private Response.Reply getImmediateReply(Request request) {
    List<Response.Reply> replies = new ArrayList<>();
    Objects.requireNonNull(service).handleRequest(request, replies::add);
    return replies.getFirst();
  }

  void handleRequest(Request request, Consumer<Response> callback) {
    if (!process.isAlive()) {
      callback.accept(new Response.Unreachable("connection refused"));
      return;
    }
    StorageService current = Objects.requireNonNull(service);
    putBytes += request instanceof Request.Put put ? put.shares().length : 0;
    if (rejectsWrites && request instanceof Request.Put) {
      Response.NodeState state = getImmediateReply(new Request.Probe()).state();
      process.runTask(() -> callback.accept(new Response.Rejected(state, "Input/output error")));
      return;
    }
    process.runTask(
        () ->
            current.handleRequest(
                request,
                reply -> {
                  if (forgesShares && reply instanceof Response.Shares shares) {
                    shares.shares().stream().filter(Objects::nonNull).forEach(this::alterShare);
                  }
                  Response response = reply.detachFromBuffer();
                  if (forgesShares && response instanceof Response.Slots slots) {
                    alterSlots((Request.GetSlots) request, slots);
                  }
                  callback.accept(response);
                }));
  }

  /** Alters half of the slots, so that a reply mixes authentic and forged ones. */
  private void alterSlots(Request.GetSlots get, Response.Slots reply) {
    for (int start = 0; start < reply.slots().writerIndex(); start += get.slotBytes()) {
      int offset = start + cluster.random.nextInt(get.slotBytes());
      reply.slots().setByte(offset, reply.slots().getByte(offset) ^ cluster.random.nextInt(2));
    }
  }

  private void alterShare(byte[] share) {
    share[cluster.random.nextInt(share.length)] ^= 1;
  }

  /** Runs tasks in order, each after a delay that stands for the disk's latency. */
  private final class DiskThread implements Scheduler {
    private final SimulatedProcess owner;
    private long lastDueNanos;

    DiskThread(SimulatedProcess owner) {
      this.owner = owner;
    }

    @Override
    public long nanoTime() {
      return owner.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      long nowNanos = cluster.events.getNowNanos();
      long delayNanos = cluster.random.nextLong(cluster.scenario.meanLatencyNanos());
      lastDueNanos = Math.max(lastDueNanos, Math.max(stallEndNanos, nowNanos + delayNanos));
      schedule(lastDueNanos - nowNanos, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      owner.schedule(
          delayNanos,
          () -> {
            try {
              task.run();
            } catch (UncheckedIOException e) {
              if (!failsNextSync) {
                throw e;
              }
              crash();
            }
          });
    }
  }
}
