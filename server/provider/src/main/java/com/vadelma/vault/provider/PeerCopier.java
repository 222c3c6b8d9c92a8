package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Queues each {@link RepairJob} and runs a few at a time. Belongs to the writer thread. */
final class PeerCopier {
  private static final int MAX_QUEUED_JOBS = 256;

  /** Two jobs run at once, because one waits for each batch and would not reach the rate limit. */
  private static final int MAX_RUNNING_JOBS = 2;

  private final StorageEnvironment environment;
  private final Catalog catalog;
  private final StreamWriter log;

  /** In order of arrival. The first {@link #MAX_RUNNING_JOBS} are running. */
  private final List<RepairJob> jobs = new ArrayList<>();

  PeerCopier(StorageEnvironment environment, Catalog catalog, StreamWriter log) {
    this.environment = environment;
    this.catalog = catalog;
    this.log = log;
  }

  /** Calls {@code callback} with null once the copies are durable, or with the failure. */
  void repairExtent(Request.Repair request, Consumer<@Nullable String> callback) {
    addJob(
        onFinished -> new CopyRepairJob(environment, catalog, log, request, onFinished), callback);
  }

  /** Calls {@code callback} with null once the column is durable, or with the failure. */
  void repairStripes(Request.RepairStripes request, Consumer<@Nullable String> callback) {
    addJob(
        onFinished -> new StripeRepairJob(environment, catalog, log, request, onFinished),
        callback);
  }

  private void addJob(
      Function<Consumer<RepairJob>, RepairJob> createJob, Consumer<@Nullable String> callback) {
    if (jobs.size() >= MAX_QUEUED_JOBS) {
      callback.accept("the repair queue is full");
      return;
    }
    jobs.add(
        createJob.apply(
            job -> {
              removeJob(job);
              callback.accept(job.failure);
            }));
    if (jobs.size() <= MAX_RUNNING_JOBS) {
      jobs.getLast().start();
    }
  }

  /** Keeps repairs that are under way from bringing a deleted extent back. */
  void cancelRepairs(Label extent) {
    jobs.forEach(job -> job.cancelIfRepairing(extent));
  }

  private void removeJob(RepairJob job) {
    jobs.remove(job);
    if (jobs.size() >= MAX_RUNNING_JOBS) {
      environment.writer().execute(jobs.get(MAX_RUNNING_JOBS - 1)::start);
    }
  }
}
