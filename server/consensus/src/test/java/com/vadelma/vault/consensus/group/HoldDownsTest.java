package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HoldDownsTest {
  @Test
  void targetIsHeldDownAfterTwoFailedTransfersInARow() {
    var holdDowns = new HoldDowns();
    holdDowns.recordTransfer("g1", false, 0);
    holdDowns.recordTransfer("g1", true, 0);
    holdDowns.recordTransfer("g1", false, 0);
    assertThat(holdDowns.isHeldDown("g1")).isFalse();
    holdDowns.recordTransfer("g1", false, 0);
    assertThat(holdDowns.isHeldDown("g1")).isTrue();

    holdDowns.removeExpired(TimeUnit.SECONDS.toNanos(20));
    assertThat(holdDowns.isHeldDown("g1")).isTrue();
    holdDowns.removeExpired(TimeUnit.SECONDS.toNanos(21));
    assertThat(holdDowns.isHeldDown("g1")).isFalse();
  }
}
