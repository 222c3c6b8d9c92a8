package com.vadelma.vault.testrunner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CorePoolTest {
  private static final TestJob JOB = new TestJob(Path.of(""), TestKind.UNIT, List.of("Name"), 1);

  @Test
  void concurrentJobsHaveDisjointCores() throws InterruptedException {
    List<Integer> cores = IntStream.range(0, 2 * JOB.kind().coreCount + 1).boxed().toList();
    Set<Integer> busyCores = ConcurrentHashMap.newKeySet();
    var pairBarrier = new Phaser(2);

    List<Future<Long>> exclusiveCoreCounts =
        CorePool.runJobs(
            Collections.nCopies(10, JOB),
            cores,
            (_, jobCores) -> {
              long exclusiveCount = jobCores.stream().filter(busyCores::add).count();
              pairBarrier.arriveAndAwaitAdvance();
              jobCores.forEach(busyCores::remove);
              return exclusiveCount;
            });

    assertThat(exclusiveCoreCounts)
        .hasSize(10)
        .extracting(Future::resultNow)
        .containsOnly((long) JOB.kind().coreCount);
  }

  @Test
  void jobOnASmallMachineGetsAllCores() throws InterruptedException {
    assertThat(CorePool.runJobs(List.of(JOB, JOB), List.of(3, 7), (_, jobCores) -> jobCores))
        .extracting(Future::resultNow)
        .containsExactly(List.of(3, 7), List.of(3, 7));
  }
}
