package com.vadelma.vault.common;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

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

  private DescriptorBudget() {}

  /** Reserves half of the descriptors, up to 8,192, for everything else. */
  public static long getMaxClientConnections() {
    long limit = SYSTEM.getMaxFileDescriptorCount();
    return Math.min(MAX_CLIENT_CONNECTIONS, limit - Math.min(limit / 2, MAX_RESERVED_DESCRIPTORS));
  }

  /** Returns how many connections to one port for other gateways may be unauthenticated. */
  public static long getMaxPeerHandshakes() {
    return Math.min(MAX_PEER_HANDSHAKES, SYSTEM.getMaxFileDescriptorCount() / 16);
  }
}
