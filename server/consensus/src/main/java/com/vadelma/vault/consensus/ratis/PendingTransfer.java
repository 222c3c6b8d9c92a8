package com.vadelma.vault.consensus.ratis;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;

/**
 * Works around RATIS-2834. If a leadership transfer fails before Ratis 3.3.0 has scheduled its
 * timeout, Ratis reports the failure but keeps the transfer pending. The leader then rejects every
 * proposal and every other transfer, while its heartbeats prevent an election.
 */
final class PendingTransfer {
  private PendingTransfer() {}

  /** Call after the reply to a transfer, and before the next transfer starts. */
  @SuppressWarnings("NullAway") // Ratis stores null while no transfer is pending.
  static void clearTransfer(RaftServer.Division division) {
    try {
      Object transfers = readField(division, "transferLeadership");
      ((AtomicReference<?>) readField(transfers, "pending")).set(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Ratis version has no TransferLeadership.pending", e);
    }
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
