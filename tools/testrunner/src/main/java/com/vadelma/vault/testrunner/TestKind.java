package com.vadelma.vault.testrunner;

import java.util.Arrays;
import java.util.regex.Pattern;

/** What a test class needs. A class is of the first kind whose pattern occurs in its source. */
enum TestKind {
  SIMULATION("package com.vadelma.vault.simulation[.;]", 4, 20),
  /** The scenarios limit refusals, and the time until service resumes. */
  FAULT_SCENARIOS("\n@Tag\\(\"faults\"\\)", 16, 300),
  /** On four cores, a cluster of 27 nodes can need more than a store's timeout for 16 MiB. */
  LARGE_RECORDS("SharedCluster.class\\)\nclass (OpenApi|Limits|MediaType)Test ", 8, 60),
  /** The classes of one JVM use the same cluster. */
  SHARED_CLUSTER("@ExtendWith\\(SharedCluster.class\\)", 8, 30),
  /** On a slow host an idle cluster fills four cores, and starved nodes then waste more. */
  ACCEPTANCE("package com.vadelma.vault.acceptance[.;]", 8, 60),
  /** With fewer than four cores, a gateway would have only one event loop of each type. */
  UNIT("", 4, 3);

  private final Pattern sourcePattern;
  final int coreCount;

  /** The estimated wall time of a class that has no recorded one. */
  final int defaultSeconds;

  TestKind(String sourcePattern, int coreCount, int defaultSeconds) {
    this.sourcePattern = Pattern.compile(sourcePattern);
    this.coreCount = coreCount;
    this.defaultSeconds = defaultSeconds;
  }

  static TestKind classifySource(String source) {
    return Arrays.stream(values())
        .filter(kind -> kind.sourcePattern.matcher(source).find())
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns whether the nodes need the default thresholds of the JIT compiler. The fault scenarios'
   * closed loop would send fewer calls.
   */
  boolean needsFullSpeed() {
    return this == FAULT_SCENARIOS || this == LARGE_RECORDS;
  }

  /** Returns whether the results are independent of the speed, so that idle CPU time suffices. */
  boolean usesVirtualTime() {
    return this == SIMULATION;
  }
}
