package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacityMeterTest {
  @Test
  void onlyTheAllowedCoresCountAsIdle() {
    BitSet cores =
        CapacityMeter.parseAffinity(List.of("Cpus_allowed:\t40d", "Cpus_allowed_list:\t0,2-3,10"));
    assertThat(cores.stream()).containsExactly(0, 2, 3, 10);

    List<String> lines =
        List.of(
            "cpu  9 9 9 999 9 0 0 0 0 0",
            "cpu0 9 9 9 100 1 0 0 0 0 0",
            "cpu1 9 9 9 500 5 0 0 0 0 0",
            "cpu10 9 9 9 20 2 0 0 0 0 0",
            "ctxt 12345");
    assertThat(CapacityMeter.sumIdleNanos(lines, cores)).isEqualTo(1_230_000_000L);
  }
}
