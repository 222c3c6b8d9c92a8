package com.vadelma.vault.provider;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The repair of one extent at this node, from its peers. Belongs to the writer thread. */
abstract sealed class RepairJob permits CopyRepairJob, StripeRepairJob {
  static final long SOURCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Keeps gets small, because a gateway's request may wait for one at the source. */
  static final int SHARES_PER_GET = 64;

  final StorageEnvironment environment;

  /** Once this is set, the job stores nothing more. */
  @Nullable String failure;

  private final Catalog catalog;
  private final StreamWriter log;
  private final Label extent;
  private final Consumer<RepairJob> onFinished;

  RepairJob(
      StorageEnvironment environment,
      Catalog catalog,
      StreamWriter log,
      Label extent,
      Consumer<RepairJob> onFinished) {
    this.environment = environment;
    this.catalog = catalog;
    this.log = log;
    this.extent = extent;
    this.onFinished = onFinished;
  }

  abstract void start();

  void cancelIfRepairing(Label deletedExtent) {
    if (extent.equals(deletedExtent)) {
      failure = "the extent was deleted during its repair";
    }
  }

  boolean isMissing(Label label) {
    return catalog.isMissing(label);
  }

  void sendToSource(Request.Source source, Request message, Consumer<Response> handler) {
    environment
        .peers()
        .send(
            source.toMember(environment.provider()),
            message,
            SOURCE_TIMEOUT_NANOS,
            response -> environment.writer().execute(() -> handler.accept(response)));
  }

  /** Appends {@code put}, and runs {@code nextStep} once it is durable or has failed the job. */
  void storeShares(Request.Put put, Runnable nextStep) {
    log.appendDurably(
        new Append(
            put,
            null,
            appendFailure -> {
              failure = failure == null ? appendFailure : failure;
              environment.writer().execute(nextStep);
            }));
  }

  void reportResult() {
    onFinished.accept(this);
  }
}
