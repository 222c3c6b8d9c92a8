package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class DescriptorBudgetTest {
  private final long limit =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
          .getMaxFileDescriptorCount();

  @Test
  void reservationIsWithheldFromClientsUntilItIsClosed() throws Exception {
    long initialCount = DescriptorBudget.getMaxClientConnections();
    long unreservedCount = limit - Math.min(limit / 2, 8192);

    try (var _ = DescriptorBudget.reserveDescriptors(() -> unreservedCount - limit / 8)) {
      assertThat(DescriptorBudget.getMaxClientConnections()).isEqualTo(Math.min(30_000, limit / 8));
    }

    assertThat(DescriptorBudget.getMaxClientConnections()).isEqualTo(initialCount);
  }

  @Test
  void clientsKeepSomeDescriptorsWhateverIsReserved() throws Exception {
    try (var _ = DescriptorBudget.reserveDescriptors(() -> limit)) {
      assertThat(DescriptorBudget.getMaxClientConnections())
          .isEqualTo(Math.min(30_000, limit / 16));
    }
  }
}
