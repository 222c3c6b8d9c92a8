package com.vadelma.vault.engine.workers;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reaches the {@link JobService} of other processes, over authenticated and encrypted links. */
public interface JobTransport {
  /** Returns the workers that are not draining. */
  List<String> listWorkers();

  /** Returns the gateways on other machines that are not draining. */
  List<String> listGateways();

  /**
   * Calls {@link JobService#handleRequest} at {@code host}. A call has no timeout, and a small
   * request may overtake a large one.
   *
   * @param request may run on any thread
   * @param onReply runs at most once, on any thread, with null if the link has failed
   */
  void sendRequest(String host, Supplier<byte[]> request, Consumer<byte @Nullable []> onReply);
}
