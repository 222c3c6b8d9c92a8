package com.vadelma.vault.gateway;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.PeerGroup;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.consensus.WriteAccess;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds this gateway's {@link WriteAccess}. It sends write probes only to the providers at which
 * some gateway's writes fail, which tells a fault of that gateway's network path from one of the
 * provider. {@link #getAccess} and {@link #close} are thread-safe; the rest runs on the scheduler.
 */
final class WriteProber implements AutoCloseable {
  private static final long ROUND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A full log batch, because a path may carry only small puts. */
  private static final int PROBE_SHARE_COUNT = 64;

  /** Outlasts one failed round, by which gateways differ at the end of a provider's fault. */
  private static final int WRITABLE_AFTER_ROUNDS = 4;

  private final Scheduler scheduler;
  private final StorageTransport transport;
  private final Supplier<Membership> membership;
  private final int pageBytes;
  private final Supplier<Set<Integer>> suspectedProviders;
  private final SecureRandom random = new SecureRandom();

  /** The consecutive successful rounds of each provider that is being probed. */
  private final Map<Integer, Integer> successCounts = new HashMap<>();

  private volatile WriteAccess access = WriteAccess.UNKNOWN;
  private volatile boolean isClosed;

  WriteProber(
      Scheduler scheduler,
      StorageTransport transport,
      Supplier<Membership> membership,
      int pageBytes,
      Supplier<Set<Integer>> suspectedProviders) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.membership = membership;
    this.pageBytes = pageBytes;
    this.suspectedProviders = suspectedProviders;
  }

  void scheduleRound() {
    scheduler.schedule(ROUND_DELAY_NANOS, this::runRound);
  }

  WriteAccess getAccess() {
    return access;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void runRound() {
    if (isClosed) {
      return;
    }
    var providers = new HashSet<>(suspectedProviders.get());
    providers.addAll(access.unwritableProviders());
    successCounts.keySet().retainAll(providers);
    var _ =
        combineFutures(providers.stream().map(this::probeProvider).toList())
            .whenComplete((_, _) -> scheduler.execute(this::finishRound));
  }

  private void finishRound() {
    access =
        new WriteAccess(
            selectProviders(count -> count == 0),
            selectProviders(count -> count >= WRITABLE_AFTER_ROUNDS));
    scheduleRound();
  }

  private Set<Integer> selectProviders(IntPredicate successCountFilter) {
    return successCounts.entrySet().stream()
        .filter(entry -> successCountFilter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  private CompletableFuture<Void> probeProvider(int provider) {
    List<StorageMember> nodes =
        PeerGroup.listEligibleNodes(membership.get().listActiveNodes(provider));
    int quorum = nodes.isEmpty() ? 1 : ProviderMonitor.computeWriteQuorum(nodes);
    List<CompletableFuture<Boolean>> probes = nodes.stream().map(this::probeNode).toList();
    return combineFutures(probes)
        .thenRunAsync(
            () -> {
              if (probes.stream().filter(CompletableFuture::join).count() >= quorum) {
                successCounts.merge(provider, 1, Integer::sum);
              } else {
                successCounts.put(provider, 0);
              }
            },
            scheduler);
  }

  private CompletableFuture<Boolean> probeNode(StorageMember node) {
    Request.Put put =
        Request.Put.createWriteProbe(
            node.id(), PROBE_SHARE_COUNT, pageBytes, Request.Put.Stream.LOG, random);
    return transport
        .sendAsync(node, put, PROBE_TIMEOUT_NANOS)
        .thenApply(
            response -> {
              boolean isStored = response instanceof Response.Done;
              if (isStored) {
                transport.send(
                    node, new Request.Delete(List.of(put.extent())), PROBE_TIMEOUT_NANOS, _ -> {});
              }
              return isStored;
            });
  }

  private static CompletableFuture<Void> combineFutures(
      List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }
}
