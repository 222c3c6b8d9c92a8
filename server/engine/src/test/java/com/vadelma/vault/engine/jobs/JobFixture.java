package com.vadelma.vault.engine.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.codec.LogEntryCodec;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LogEntry;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.DirectoryListener;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.engine.cache.BlockCache;
import com.vadelma.vault.engine.core.Barrier;
import com.vadelma.vault.engine.core.LeaderContext;
import com.vadelma.vault.engine.core.Proposer;
import com.vadelma.vault.engine.damage.DamageTracker;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.shard.api.ShardMetrics;
import com.vadelma.vault.storage.ShardStorage;
import com.vadelma.vault.storage.StorageEnvironment;
import com.vadelma.vault.storage.StorageMetrics;
import com.vadelma.vault.storage.memory.MemoryNode;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.storage.memory.VirtualScheduler;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A leader's jobs on the real directory and storage, with providers in memory. The test takes the
 * place of the write-ahead log, the rounds and the cache.
 */
final class JobFixture implements JobScheduler.Host, ShardStorage.Host, DirectoryListener {
  static final int CLOSING_PROVIDER = 2;
  private static final long COMMIT_NANOS = 2_000_000;
  private static final long TERM = 1;
  private static final int MAX_UNCOMMITTED_COUNT = 4;

  /** An attempt that the runner was given. */
  record StartedJob(JobSpecification specification, double bytesPerSecond, long nanos) {}

  record SentRequest(int provider, Request request, long nanos) {}

  final VirtualScheduler scheduler = new VirtualScheduler();
  final MemoryProviders providers = new MemoryProviders(scheduler);
  final Membership membership = MemoryProviders.createMembership(6);
  final ShardDirectory directory = new ShardDirectory();
  final Random random = new Random(1);
  final Map<Integer, byte[]> contentsByBlock = new HashMap<>();
  final List<StartedJob> startedJobs = new ArrayList<>();
  final List<SentRequest> requests = new ArrayList<>();
  final List<LogEntry> logEntries = new ArrayList<>();
  LeaderContext context;
  ShardStorage storage;
  JobScheduler jobs;
  JobRunner runner;
  long urgentRefreshBytes;
  long maxCompletedStep = Long.MAX_VALUE;
  boolean isUrgent = true;
  boolean hasRecentRequests = true;
  int rateLimitRemovalCount;

  private final SecureRandom secrets = new SeededRandom();
  private final Keyring keyring = Keyring.generate(secrets);
  private final PadFormat padFormat;
  private final Function<JobFixture, JobRunner> runnerFactory;
  private Proposer proposer;
  private int uncommittedCount;

  JobFixture(PadFormat padFormat, int reservedBlockCount) {
    this(
        padFormat,
        reservedBlockCount,
        1.5,
        fixture ->
            new LocalJobRunner(List.of(fixture.createEnvironment(), fixture.createEnvironment())));
  }

  JobFixture(
      PadFormat padFormat,
      int reservedBlockCount,
      double dummyRatio,
      Function<JobFixture, JobRunner> runnerFactory) {
    this.padFormat = padFormat;
    this.runnerFactory = runnerFactory;
    directory.setListener(this);
    startLeader();
    commitCommand(
        new Command.Create(
            CLOSING_PROVIDER, padFormat.getPadBytes(), dummyRatio, reservedBlockCount));
    runUntil(directory::isCreated);
  }

  /** Replaces the leader, whose uncommitted log entries are lost. */
  void startLeader() {
    if (context != null) {
      jobs.stop();
      storage.stop();
      context.deactivate();
    }
    var settings = ShardSettings.DEFAULT.withPads(padFormat);
    var leader =
        new LeaderContext(
            0, settings, directory, scheduler, secrets, () -> keyring, ShardMetrics.NONE);
    context = leader;
    uncommittedCount = 0;
    proposer =
        new Proposer(
            leader,
            new Barrier(),
            (_, entry, _) -> {
              uncommittedCount++;
              leader.schedule(COMMIT_NANOS, () -> applyLogEntry(entry));
            },
            TERM,
            () -> {});
    proposer.proposeLogEntries();
    scheduler.advanceTime(Duration.ofNanos(COMMIT_NANOS));
    storage = new ShardStorage(createEnvironment(), this);
    storage.start();
    runner = runnerFactory.apply(this);
    var damage = new DamageTracker(leader, proposer, storage.getArrays(), new BlockCache());
    damage.start();
    jobs = new JobScheduler(leader, proposer, storage, recordJobs(runner), damage, this);
    leader.setPoller(this::pollLeader);
    leader.requestPoll();
  }

  /** Fills {@link #requests} from now on. */
  void recordRequests() {
    providers.setRequestListener(
        (node, request) ->
            requests.add(new SentRequest(node.provider(), request, scheduler.nanoTime())));
  }

  private StorageEnvironment createEnvironment() {
    return new StorageEnvironment(
        0,
        () -> 1,
        scheduler,
        random,
        () -> keyring,
        () -> membership,
        providers,
        StorageMetrics.NONE);
  }

  private JobRunner recordJobs(JobRunner runner) {
    return (specification, bytesPerSecond, badSlotHandler, onComplete) -> {
      startedJobs.add(new StartedJob(specification, bytesPerSecond, scheduler.nanoTime()));
      JobRunner.RunningJob job =
          runner.startJob(specification, bytesPerSecond, badSlotHandler, onComplete);
      return new JobRunner.RunningJob() {
        @Override
        public void setBytesPerSecond(double rate) {
          rateLimitRemovalCount += rate == JobRunner.UNLIMITED_RATE ? 1 : 0;
          job.setBytesPerSecond(rate);
        }

        @Override
        public void cancel() {
          job.cancel();
        }
      };
    };
  }

  private void pollLeader() {
    jobs.pollJobs();
    // Expediting requests a poll, so repeating it while the log is full would stop virtual time.
    if (proposer.hasQueuedWork() && uncommittedCount < MAX_UNCOMMITTED_COUNT) {
      proposer.expediteLogEntry();
      proposer.proposeLogEntries();
    }
  }

  private void applyLogEntry(byte[] bytes) {
    LogEntry entry = LogEntryCodec.decodeLogEntry(bytes);
    logEntries.add(entry);
    uncommittedCount--;
    assertThat(directory.applyLogEntry(TERM, entry, proposer::onCommandApplied)).isTrue();
    proposer.onLogEntryApplied();
  }

  /** Returns as soon as {@code command} is applied, before the leader has polled. */
  CommandResult commitCommand(Command command) {
    var results = new ArrayList<CommandResult>();
    proposer.enqueueCommand(command, results::add);
    runUntil(() -> !results.isEmpty());
    assertThat(results.getFirst()).isNotInstanceOf(CommandResult.Rejected.class);
    return results.getFirst();
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, Duration.ofSeconds(60))).as("within 60 s").isTrue();
  }

  void advanceTime(Duration duration) {
    context.requestPoll();
    scheduler.advanceTime(duration);
  }

  void finishAllJobs() {
    advanceTime(Duration.ofMillis(10));
    runUntil(() -> directory.getJobs().isEmpty());
  }

  List<MemoryNode> listNodes(int provider) {
    return membership.listActiveNodes(provider).stream()
        .map(member -> providers.getNode(member.id()))
        .toList();
  }

  <T extends Command> List<T> listCommands(Class<T> type) {
    return logEntries.stream()
        .flatMap(entry -> entry.commands().stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  @Override
  public long getCompletedStep() {
    return Math.min(maxCompletedStep, directory.getStepCount());
  }

  @Override
  public byte[] getPinnedBlock(int block) {
    assertThat(directory.isPinned(block)).isTrue();
    return contentsByBlock.get(block);
  }

  @Override
  public double getCacheFraction() {
    return 0.05;
  }

  @Override
  public boolean isUrgent() {
    return isUrgent;
  }

  @Override
  public boolean hasRecentRequests() {
    return hasRecentRequests;
  }

  @Override
  public long getUrgentRefreshBytes() {
    return urgentRefreshBytes;
  }

  @Override
  public void onBlockLogged(int block, int writeIndex, int batchOffset, int byteCount) {
    byte[] contents = new byte[byteCount];
    random.nextBytes(contents);
    contentsByBlock.put(block, contents);
  }

  @Override
  public void onBlockRemoved(int block) {
    contentsByBlock.remove(block);
  }

  @Override
  public void onArrayReleased(StoredArray array) {
    context.execute(() -> storage.deleteArray(array));
  }

  @Override
  public long getBarrierTicket() {
    return 0;
  }

  @Override
  public void onProviderReplied(int provider, long ticket) {
    context.requestPoll();
  }

  @Override
  public void awaitBarrier(Runnable action) {
    proposer.awaitCommit(action);
  }

  @Override
  public long getNextExtentCounter() {
    return directory.getNextExtentCounter();
  }

  @Override
  public boolean isReferenced(long epoch, long counter) {
    return directory.isReferenced(epoch, counter);
  }

  @Override
  public void forEachArray(Consumer<StoredArray> visitor) {
    directory.forEachArray(visitor);
  }

  @Override
  public List<LogExtent> listLogExtents() {
    return directory.listLogExtents();
  }

  /** Makes every run of a test the same. */
  private static final class SeededRandom extends SecureRandom {
    private final Random source = new Random(2);

    @Override
    public void nextBytes(byte[] bytes) {
      source.nextBytes(bytes);
    }
  }
}
