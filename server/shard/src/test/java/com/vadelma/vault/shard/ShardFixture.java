package com.vadelma.vault.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import com.vadelma.vault.consensus.ReplicatedLog;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.RecordLocator;
import com.vadelma.vault.shard.api.SegmentedLruCache;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.shard.api.SplitEnvironment;
import com.vadelma.vault.shard.api.WriteEffect;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.store.backup.BackupName;
import com.vadelma.vault.shard.store.backup.BackupRestorer;
import com.vadelma.vault.shard.store.backup.BackupRestorer.RestoredShard;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.shard.store.nodes.StorageNodes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One shard leader in virtual time, with an instant log and twelve storage nodes in memory. */
public final class ShardFixture implements Scheduler {
  public static final ShardSettings SETTINGS = new ShardSettings(512, 3, 1000, 3600, 60, 64, 16);
  private static final long LATENCY_NANOS = 500_000;

  /** The limit of a real node. */
  private static final int MAX_REPLY_BYTES = 16 << 20;

  private record Event(long timeNanos, long sequence, Runnable task) {}

  public final List<StorageMember> members =
      IntStream.range(0, 12)
          .mapToObj(
              id ->
                  new StorageMember(
                      id + 1,
                      "n" + id,
                      id / 3,
                      "o" + id / 3,
                      StorageKind.NATIVE,
                      "m" + id,
                      "",
                      0,
                      false))
          .collect(Collectors.toCollection(ArrayList::new));
  public final Map<StorageMember, Map<Label, Map<Label, byte[]>>> disks = new HashMap<>();
  public final Set<StorageMember> stoppedNodes = new HashSet<>();

  /** When the first node received each write of a log segment. */
  public final List<Long> logWriteNanos = new ArrayList<>();

  public final SecureRandom random;
  public Keyring keyring;
  public ShardReplica replica;
  SplitEnvironment splitEnvironment = SplitEnvironment.NONE;
  public Predicate<BackupName> isWriteDropped = _ -> false;
  public BiPredicate<StorageMember, Request.Put> isReplyDropped = (_, _) -> false;

  public boolean isSpaceLow;

  /** The provider at which every put times out, or -1. */
  public int hangingProvider = -1;

  /** The value of {@link ReplicatedLog#getStartTerm}. */
  public long startTerm = -1;

  /** The time from a proposal until it is applied. Lowering it reorders pending proposals. */
  public long commitLatencyNanos = LATENCY_NANOS;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private final Map<StorageMember, Set<Label>> writtenLabels = new HashMap<>();
  private final Map<StorageMember, Map<BackupName, Request.Put>> lastBackupPuts = new HashMap<>();
  private final ShardKeys keys;
  private long nowNanos;
  private long nextSequence;
  private long term;

  public ShardFixture(long seed) throws Exception {
    random = SecureRandom.getInstance("SHA1PRNG");
    // setSeed(long) would ignore a seed of 0.
    random.setSeed(
        ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(seed).array());
    keyring = Keyring.generate(random);
    keys = new ShardKeys(0, () -> keyring);
    members.forEach(node -> disks.put(node, new HashMap<>()));
    startReplica(null);
  }

  /** Replaces the leader by one that starts from {@code checkpoint}, or empty if that is null. */
  public void startReplica(Checkpoint checkpoint) throws IOException {
    events.clear();
    var started = new ShardReplica(createEnvironment(), splitEnvironment);
    if (checkpoint != null) {
      var bytes = new ByteArrayOutputStream();
      checkpoint.writeTo(bytes);
      started.readCheckpoint(new ByteArrayInputStream(bytes.toByteArray())).run();
    }
    replica = started;
    started.startLeading(
        new ReplicatedLog() {
          @Override
          public void propose(long entryTerm, byte[] entry, Runnable onFailure) {
            schedule(commitLatencyNanos, () -> started.applyLogEntry(entryTerm, entry));
          }

          @Override
          public long getStartTerm() {
            return startTerm;
          }
        },
        ++term);
  }

  private ShardEnvironment createEnvironment() {
    return new ShardEnvironment(
        0,
        SETTINGS,
        this,
        random,
        () -> keyring,
        this::getMembership,
        this::sendRequest,
        new SegmentedLruCache(4096),
        ShardMetrics.NONE,
        ShardObserver.NONE);
  }

  /** Returns a context on the leader's directory, for testing one part by itself. */
  public LeaderContext createContext() {
    return createEnvironment().createLeaderContext(replica.getDirectory());
  }

  public StorageNodes createNodes(LeaderContext context, StorageTransport transport) {
    return new StorageNodes(context, () -> 1, this::getMembership, transport);
  }

  public long findPageSlot(int id) {
    return replica.getDirectory().getRecords().findRecord(toTag(id)).address();
  }

  public RestoredShard restoreShard() throws IOException {
    return restoreShard(getMembership());
  }

  public RestoredShard restoreShard(Membership membership) throws IOException {
    return BackupRestorer.restoreShard(
        0,
        SETTINGS,
        keyring,
        membership,
        (node, request, _, callback) -> callback.accept(handleRequest(node, request)));
  }

  public Outcome storeRecord(int id, String body) {
    return runOperation(
        new Operation.Store(
            toTag(id),
            Precondition.NONE,
            null,
            ("id" + id).getBytes(StandardCharsets.UTF_8),
            body.getBytes(StandardCharsets.UTF_8)));
  }

  public Outcome deleteRecord(int id) {
    return runOperation(new Operation.Delete(toTag(id), Precondition.NONE, null));
  }

  /** Returns the body, or null if the record is absent. */
  public String fetchRecord(int id) {
    Outcome outcome = runOperation(new Operation.Fetch(toTag(id), Precondition.NONE, false));
    assertThat(outcome).isInstanceOfAny(Outcome.Found.class, Outcome.NotFound.class);
    return outcome instanceof Outcome.Found found
        ? new String(found.body(), StandardCharsets.UTF_8)
        : null;
  }

  public RecordTag toTag(int id) {
    return new RecordLocator(keyring).computeTag(("id" + id).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the backup extents of {@code node}, with their shares. */
  public Map<BackupName, Map<Label, byte[]>> listBackups(StorageMember node) {
    Map<BackupName, Map<Label, byte[]>> backups = new HashMap<>();
    disks
        .get(node)
        .forEach(
            (label, shares) -> {
              ItemId id = keys.decodeExtentLabel(node.provider(), label);
              if (id.kind() == ItemId.KIND_BACKUP) {
                backups.put(BackupName.fromItemId(id), shares);
              }
            });
    return backups;
  }

  /** Removes the last batch of the last log segment, whose loss a recovery takes for a crash. */
  public void removeLastBackupBatch() {
    BackupName segment =
        listBackups(members.getFirst()).keySet().stream()
            .filter(name -> name.kind() == BackupName.Kind.SEGMENT)
            .max(Comparator.comparingLong(BackupName::position))
            .orElseThrow();
    for (StorageMember node : members) {
      Request.Put put = lastBackupPuts.get(node).get(segment);
      put.labels().forEach(disks.get(node).get(put.extent())::remove);
    }
  }

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    runUntil(() -> nowNanos >= endNanos);
  }

  /** Advances the time without running any event, like a pause of the process. */
  void skipTime(Duration duration) {
    nowNanos += duration.toNanos();
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, nextSequence++, task));
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  private Membership getMembership() {
    return new Membership(1, List.of(), members);
  }

  Outcome runOperation(Operation operation) {
    var outcome = new AtomicReference<Outcome>();
    replica.submit(operation, outcome::set);
    runUntil(() -> outcome.get() != null);
    return outcome.get();
  }

  public void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Event event = events.remove();
      nowNanos = Math.max(nowNanos, event.timeNanos());
      event.task().run();
    }
  }

  public void sendRequest(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    if (node.provider() == hangingProvider && request instanceof Request.Put) {
      schedule(timeoutNanos, () -> callback.accept(new Response.Unreachable("timeout")));
    } else {
      schedule(
          LATENCY_NANOS * (1 + random.nextInt(4)),
          () -> callback.accept(handleRequest(node, request)));
    }
  }

  public Response handleRequest(StorageMember node, Request request) {
    if (stoppedNodes.contains(node)) {
      return new Response.Unreachable("stopped");
    }
    var state = new Response.NodeState(1, isSpaceLow);
    Map<Label, Map<Label, byte[]>> extents = disks.get(node);
    return switch (request) {
      case Request.Put put ->
          handlePut(node, put) && !isReplyDropped.test(node, put)
              ? new Response.Done(state)
              : new Response.Unreachable("dropped");
      case Request.Get get when get.labels().size() > MAX_REPLY_BYTES / SETTINGS.pageBytes() ->
          new Response.Rejected(state, "the reply is too long");
      case Request.Get get ->
          new Response.Shares(
              state, get.labels().stream().map(label -> findShare(extents, label)).toList());
      case Request.ListExtents _ ->
          new Response.Extents(
              state,
              extents.entrySet().stream()
                  .map(
                      extent ->
                          new Response.ExtentSummary(extent.getKey(), extent.getValue().size(), 0))
                  .toList());
      case Request.ListLabels list ->
          new Response.Labels(
              state, List.copyOf(extents.getOrDefault(list.extent(), Map.of()).keySet()));
      case Request.Delete delete -> {
        delete.extents().forEach(extents::remove);
        yield new Response.Done(state);
      }
      case Request.Probe _ -> new Response.Done(state);
      default -> new Response.Rejected(state, "unsupported");
    };
  }

  private boolean handlePut(StorageMember node, Request.Put put) {
    ItemId id = keys.decodeExtentLabel(node.provider(), put.extent());
    if (id.kind() == ItemId.KIND_BACKUP) {
      if (isWriteDropped.test(BackupName.fromItemId(id))) {
        return false;
      } else if (node.id() == 1 && !BackupName.fromItemId(id).isFullBackup()) {
        logWriteNanos.add(nowNanos);
      }
      lastBackupPuts
          .computeIfAbsent(node, _ -> new HashMap<>())
          .put(BackupName.fromItemId(id), put);
    }
    int size = SETTINGS.pageBytes();
    assertThat(put.shares().length).isEqualTo(put.labels().size() * size);
    for (int index = 0; index < put.labels().size(); index++) {
      Label label = put.labels().get(index);
      assertThat(writtenLabels.computeIfAbsent(node, _ -> new HashSet<>()).add(label))
          .as("the label is new")
          .isTrue();
      disks
          .get(node)
          .computeIfAbsent(put.extent(), _ -> new HashMap<>())
          .put(label, Arrays.copyOfRange(put.shares(), index * size, (index + 1) * size));
    }
    return true;
  }

  private static byte[] findShare(Map<Label, Map<Label, byte[]>> extents, Label label) {
    return extents.values().stream()
        .filter(shares -> shares.containsKey(label))
        .findFirst()
        .map(shares -> shares.get(label))
        .orElse(null);
  }

  /** Returns the outcome that a repetition of the write with {@code firstOutcome} must have. */
  public static Outcome toRepetition(Outcome firstOutcome) {
    return switch (firstOutcome) {
      case Outcome.Stored stored ->
          new Outcome.Stored(stored.version(), stored.created(), WriteEffect.REPEATED);
      case Outcome.Deleted _ -> new Outcome.Deleted(WriteEffect.REPEATED);
      default -> throw new AssertionError("the first write ended as " + firstOutcome);
    };
  }
}
