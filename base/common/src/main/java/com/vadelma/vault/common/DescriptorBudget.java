package com.vadelma.vault.common;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Divides a gateway's file descriptors, so that its logs and its links to other nodes always have
 * some. Each call reads the process's limit, which an operator can change at any time.
 */
public final class DescriptorBudget {
  private static final int MAX_CLIENT_CONNECTIONS = 30_000;
  private static final int MAX_RESERVED_DESCRIPTORS = 8192;
  private static final int MAX_PEER_HANDSHAKES = 1024;
  private static final UnixOperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);

  /** Clients keep this part of the limit whatever is reserved, so that an operator can connect. */
  private static final int MIN_CLIENT_SHARE_DIVISOR = 16;

  private static final List<LongSupplier> RESERVATIONS = new CopyOnWriteArrayList<>();

  private DescriptorBudget() {}

  /** Withholds {@code descriptorCount} descriptors from clients until the result is closed. */
  public static AutoCloseable reserveDescriptors(LongSupplier descriptorCount) {
    RESERVATIONS.add(descriptorCount);
    return () -> RESERVATIONS.remove(descriptorCount);
  }

  /** Leaves the reservations, and half of the descriptors, up to 8,192, for everything else. */
  public static long getMaxClientConnections() {
    long limit = SYSTEM.getMaxFileDescriptorCount();
    long reservedCount =
        Math.min(limit / 2, MAX_RESERVED_DESCRIPTORS)
            + RESERVATIONS.stream().mapToLong(LongSupplier::getAsLong).sum();
    return Math.min(
        MAX_CLIENT_CONNECTIONS, Math.max(limit / MIN_CLIENT_SHARE_DIVISOR, limit - reservedCount));
  }

  /** Returns how many connections to one port for other gateways may be unauthenticated. */
  public static long getMaxPeerHandshakes() {
    return Math.min(MAX_PEER_HANDSHAKES, SYSTEM.getMaxFileDescriptorCount() / 16);
  }
}
