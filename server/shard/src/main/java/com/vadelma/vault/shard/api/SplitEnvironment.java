package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.Handover;
import com.vadelma.vault.directory.Ownership;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What one shard replica takes from outside in order to split.
 *
 * @param isSettled false for a child until the shard map records the end of its split. From then on
 *     it serves even if a recovery has lost its activation, which no parent would repeat.
 * @param handovers every handover that was ever planned with this shard as the parent, in order. It
 *     is polled on the shard thread, and may lag, but a handover is never changed or withdrawn.
 */
public record SplitEnvironment(
    BooleanSupplier isSettled, Supplier<List<Handover>> handovers, Transport transport) {
  /** The longest request or reply. */
  public static final int MAX_MESSAGE_BYTES = Operation.MAX_BODY_BYTES + 8192;

  /** The environment of an initial shard that never splits. */
  public static final SplitEnvironment NONE =
      new SplitEnvironment(() -> true, List::of, (_, _) -> new CompletableFuture<>());

  /** Returns whether the shard serves, given its directory's {@code ownership}. */
  public boolean isActive(Ownership ownership) {
    return ownership.isActivated() || isSettled.getAsBoolean();
  }

  /** Carries a parent's requests, which hold plaintext records, to its children. */
  public interface Transport {
    /**
     * Passes {@code request} at most once to {@link Shard#handleSplitRequest} at the presumed
     * leader of shard {@code child}. It must not block. The result may complete on any thread,
     * fail, or never complete.
     */
    CompletableFuture<byte[]> sendRequest(int child, byte[] request);
  }
}
