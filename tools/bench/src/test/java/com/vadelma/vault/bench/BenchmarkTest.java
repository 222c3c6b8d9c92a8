package com.vadelma.vault.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchmarkTest {
  private static final int SAMPLE_COUNT = 10_000;

  @ParameterizedTest
  @ValueSource(ints = {SAMPLE_COUNT, 15_000, 20_000, 320_000, 60_000_000})
  void readBackSampleIncludesRetainedDeletes(int recordCount) {
    assertThat(
            IntStream.range(0, SAMPLE_COUNT)
                .map(task -> Benchmark.selectReadBackIndex(task, SAMPLE_COUNT, recordCount))
                .distinct())
        .hasSize(SAMPLE_COUNT)
        .allMatch(index -> index >= 0 && index < recordCount)
        .filteredOn(MixedTraffic::isDeleteRetained)
        .hasSizeBetween(250, 375);
  }
}
