package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.ProviderAccess;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  }

  @ParameterizedTest(name = "this gateway {0} at {1} ms, the peer {2} at {3} ms")
  @CsvSource({
    "CONNECTED, 3, CONNECTED, 56, 0",
    "CONNECTED, 3, CONNECTED, 57, 300",
    "CONNECTED, 80, CONNECTED, 200, 0",
    "CONNECTED, 0, CONNECTED, 200, 0",
    "CONNECTED, 3, CUT_OFF, 3, 20",
    "UNSTABLE, 3, CUT_OFF, 200, 0"
  })
  void peerIsHeldDownOnlyIfItAloneIsImpaired(
      ProviderAccess access,
      int millis,
      ProviderAccess peerAccess,
      int peerMillis,
      int expectedSeconds) {
    var holdDowns = new HoldDowns();
    var report =
        new PeerReport(
            1, false, peerAccess, Set.of(), Map.of(), Set.of(), false, peerMillis, null, null);
    holdDowns.updateHoldDowns(access, millis, Map.of("g1", report), 0);

    int seconds = 0;
    while (holdDowns.isHeldDown("g1") && seconds < 1000) {
      holdDowns.updateHoldDowns(access, millis, Map.of(), ++seconds * 1_000_000_000L + 1);
    }
    assertThat(seconds).isEqualTo(expectedSeconds);
  }
}
