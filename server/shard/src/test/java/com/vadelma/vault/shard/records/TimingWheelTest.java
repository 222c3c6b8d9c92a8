package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TimingWheelTest {
  private static final double TICK = 1.0 / TimingWheel.TICKS_PER_UNIT;

  @Test
  void elementsLeaveWithinATickAfterTheirTime() {
    var random = new Random(1);
    var wheel = new TimingWheel<Double>();
    var ticksByDueTime = new TreeMap<Double, Long>();
    double clock = 0;
    for (int step = 0; step < 20_000; step++) {
      double dueTime = clock + random.nextDouble();
      ticksByDueTime.put(dueTime, wheel.addElement(dueTime, dueTime));
      clock += random.nextInt(1000) == 0 ? 3 : random.nextDouble(0.01);
      for (Double first = wheel.findFirst(clock); first != null; first = wheel.findFirst(clock)) {
        assertThat(first).isLessThanOrEqualTo(clock).isLessThan(ticksByDueTime.firstKey() + TICK);
        long tick = ticksByDueTime.remove(first);
        assertThat(wheel.removeElement(first, tick)).isTrue();
        assertThat(wheel.removeElement(first, tick)).isFalse();
      }
      assertThat(ticksByDueTime.headMap(clock - TICK)).isEmpty();
    }
    ticksByDueTime.forEach(
        (dueTime, tick) -> assertThat(wheel.removeElement(dueTime, tick)).isTrue());
    assertThat(wheel.findFirst(clock + 2)).isNull();
  }
}
