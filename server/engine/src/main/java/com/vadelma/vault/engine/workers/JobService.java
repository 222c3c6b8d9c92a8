package com.vadelma.vault.engine.workers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.engine.jobs.LocalJobRunner.ObservableJob;
import com.vadelma.vault.engine.workers.Message.JobId;
import com.vadelma.vault.engine.workers.Message.JobRate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the jobs that other processes' leaders send, and keeps nothing of a job after its end.
 *
 * <p>A job only reads, and writes under names that belong to its attempt alone. So that of a
 * deposed leader destroys nothing. It ends with its lease, and listings find its puts as orphans.
 *
 * <p>The public methods are thread-safe. All state is confined to the scheduler.
 */
public final class JobService {
  /** Outlasts a leader's pauses, up to those that depose it. */
  static final long LEASE_NANOS = SECONDS.toNanos(2);

  private static final Logger LOG = LoggerFactory.getLogger(JobService.class);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  private final Scheduler scheduler;
  private final JobThreads threads;
  private final Supplier<Keyring> keyringSource;
  private final Supplier<Membership> membership;
  private final HostLoad load;
  private final long maxOutputBytes;
  private final Map<JobId, HostedJob> jobs = new LinkedHashMap<>();
  private final AtomicLong finishedJobCount = new AtomicLong();
  private Keyring keyring;
  private long outputBytes;
  private boolean isTickScheduled;
  private volatile int runningJobCount;
  private volatile boolean isDraining;

  private static final class HostedJob {
    final Message.Start start;
    @Nullable ObservableJob runningJob;
    long leaseEndNanos;

    /** Takes the job's next event. Null while the leader decides about bad slots. */
    @Nullable Consumer<byte @Nullable []> onEvent;

    @Nullable Consumer<Boolean> onDecided;

    HostedJob(Message.Start start) {
      this.start = start;
    }
  }

  /** {@code maxOutputBytes} bounds the jobs' buffers, except that one job can always run. */
  public JobService(
      Scheduler scheduler,
      JobThreads threads,
      Supplier<Keyring> keyringSource,
      Supplier<Membership> membership,
      HostLoad load,
      long maxOutputBytes) {
    this.scheduler = scheduler;
    this.threads = threads;
    this.keyringSource = keyringSource;
    this.membership = membership;
    this.load = load;
    this.maxOutputBytes = maxOutputBytes;
    keyring = keyringSource.get();
    threads.setKeyring(keyring);
  }

  /**
   * Serves one request, and overwrites it with zeros.
   *
   * @param onReply runs once, on the scheduler, with null if the request is malformed
   */
  public void handleRequest(byte[] request, Consumer<byte @Nullable []> onReply) {
    scheduler.execute(
        () -> {
          applyKeyring();
          switch (decodeRequest(request)) {
            case Message.Start start -> startJob(start, onReply);
            case Message.Decide decide -> resumeJob(decide, onReply);
            case Message.Poll poll -> onReply.accept(MessageCodec.encodeMessage(handlePoll(poll)));
            case null, default -> onReply.accept(null);
          }
        });
  }

  /** Drops the jobs and keys of retired generations. Call it when the keyring has changed. */
  public void onKeyringChanged() {
    scheduler.execute(this::applyKeyring);
  }

  /** Refuses all later jobs. */
  public void startDraining() {
    isDraining = true;
  }

  public int getRunningJobCount() {
    return runningJobCount;
  }

  public long getFinishedJobCount() {
    return finishedJobCount.get();
  }

  private static @Nullable Message decodeRequest(byte[] request) {
    try {
      return MessageCodec.decodeMessage(request);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      LOG.warn("A request for a job is malformed; run the same release on all members", e);
      return null;
    } finally {
      SpecificationCodec.eraseBytes(request);
    }
  }

  private void startJob(Message.Start start, Consumer<byte @Nullable []> onReply) {
    JobSpecification specification = start.specification();
    long byteCount = countOutputBytes(specification);
    if (isDraining
        || !getConfiguration().canRunJobsOf(start.configuration())
        || lacksKeys(specification, keyring)
        || (!jobs.isEmpty() && outputBytes + byteCount > maxOutputBytes)) {
      SpecificationCodec.eraseSpecification(specification);
      onReply.accept(MessageCodec.encodeMessage(new Message.Refused()));
      return;
    }
    var job = new HostedJob(start);
    job.onEvent = onReply;
    job.leaseEndNanos = scheduler.nanoTime() + LEASE_NANOS;
    jobs.put(start.id(), job);
    outputBytes += byteCount;
    runningJobCount = jobs.size();
    load.addSlots(specification.countOutputSlots(), scheduler.nanoTime());
    job.runningJob =
        threads
            .getRunner(start.shard())
            .startJob(
                specification,
                start.bytesPerSecond(),
                (slots, onDecided) ->
                    scheduler.execute(
                        () -> {
                          job.onDecided = onDecided;
                          sendEvent(job, new Message.BadSlots(slots));
                        }),
                receipts ->
                    scheduler.execute(
                        () ->
                            endJob(
                                job,
                                receipts == null
                                    ? new Message.Failed()
                                    : new Message.Finished(receipts))));
    scheduleTick();
  }

  private void resumeJob(Message.Decide decide, Consumer<byte @Nullable []> onReply) {
    HostedJob job = jobs.get(decide.id());
    Consumer<Boolean> onDecided = job == null ? null : job.onDecided;
    if (job == null || onDecided == null) {
      onReply.accept(MessageCodec.encodeMessage(new Message.Dropped()));
      return;
    }
    job.onEvent = onReply;
    job.onDecided = null;
    onDecided.accept(decide.isCommitted());
  }

  private Message.Report handlePoll(Message.Poll poll) {
    var progress = new ArrayList<Message.Progress>();
    for (JobRate rate : poll.jobs()) {
      HostedJob job = jobs.get(new JobId(poll.runnerId(), rate.sequence()));
      if (job == null || job.runningJob == null) {
        progress.add(new Message.Progress(0, false));
      } else {
        job.leaseEndNanos = scheduler.nanoTime() + LEASE_NANOS;
        job.runningJob.setBytesPerSecond(rate.bytesPerSecond());
        progress.add(
            new Message.Progress(
                job.runningJob.getProcessedSlotCount(), job.runningJob.isAwaitingStraggler()));
      }
    }
    dropJobs(job -> isCancelled(job.start.id(), poll));
    return new Message.Report(
        !isDraining,
        getConfiguration(),
        jobs.size(),
        jobs.values().stream()
            .filter(job -> job.start.id().runnerId() != poll.runnerId())
            .mapToLong(job -> job.start.specification().countOutputSlots())
            .sum(),
        load.getSlotsPerSecond(scheduler.nanoTime()),
        threads.measureDelayNanos(),
        progress);
  }

  private static boolean isCancelled(JobId id, Message.Poll poll) {
    return id.runnerId() == poll.runnerId()
        && id.sequence() < poll.nextSequence()
        && poll.jobs().stream().noneMatch(rate -> rate.sequence() == id.sequence());
  }

  private Configuration getConfiguration() {
    return Configuration.of(membership.get(), keyring);
  }

  /** The cancellations reach each job's thread before the keyring that lacks its keys. */
  private void applyKeyring() {
    Keyring current = keyringSource.get();
    if (!current.equals(keyring)) {
      dropJobs(job -> lacksKeys(job.start.specification(), current));
      keyring = current;
      threads.setKeyring(current);
    }
  }

  private static boolean lacksKeys(JobSpecification job, Keyring available) {
    return Stream.concat(
            job.inputs().stream().map(PlannedJob.Input::array),
            job.outputs().stream().map(JobSpecification.Output::array))
        .anyMatch(array -> !available.getGenerations().contains(array.name().keyGeneration()));
  }

  private void scheduleTick() {
    if (!isTickScheduled && !jobs.isEmpty()) {
      isTickScheduled = true;
      scheduler.schedule(
          TICK_NANOS,
          () -> {
            isTickScheduled = false;
            dropJobs(job -> scheduler.nanoTime() - job.leaseEndNanos > 0);
            scheduleTick();
          });
    }
  }

  private void dropJobs(Predicate<HostedJob> condition) {
    List<HostedJob> dropped = jobs.values().stream().filter(condition).toList();
    dropped.forEach(job -> endJob(job, new Message.Dropped()));
  }

  private void endJob(HostedJob job, Message event) {
    if (!jobs.remove(job.start.id(), job) || job.runningJob == null) {
      return;
    }
    JobSpecification specification = job.start.specification();
    outputBytes -= countOutputBytes(specification);
    finishedJobCount.addAndGet(event instanceof Message.Finished ? 1 : 0);
    sendEvent(job, event);
    // A job that still ran would seal shares under seeds of zeros.
    job.runningJob.cancel(() -> SpecificationCodec.eraseSpecification(specification));
    runningJobCount = jobs.size();
  }

  private static void sendEvent(HostedJob job, Message event) {
    Consumer<byte @Nullable []> onEvent = job.onEvent;
    job.onEvent = null;
    if (onEvent != null) {
      onEvent.accept(MessageCodec.encodeMessage(event));
    }
  }

  private static long countOutputBytes(JobSpecification job) {
    StoredArray first = job.outputs().getFirst().array();
    return (long) job.countOutputSlots() * first.valueBytes();
  }
}
