package com.vadelma.vault.testrunner;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Test classes of one module and kind that run in one JVM. */
record TestJob(Path module, TestKind kind, List<String> classNames, int estimatedSeconds) {
  TestJob merge(TestJob other) {
    return new TestJob(
        module,
        kind,
        Stream.concat(classNames.stream(), other.classNames.stream()).toList(),
        estimatedSeconds + other.estimatedSeconds);
  }

  /** Returns the name of the first class, which no other job has. */
  String getName() {
    return classNames.getFirst();
  }
}
