package com.vadelma.vault.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.bench.BenchReport.ExpectedRecords;
import com.vadelma.vault.bench.CheckedOperations.Arrival;
import com.vadelma.vault.bench.FreshnessChecker.WriteState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionTest {
  private static final int RECORD_COUNT = 5;
  private static final String PREFIX = "bench/default/";

  private final InMemoryRecords records = new InMemoryRecords();
  private final BenchOptions options = new BenchOptions();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Arrival arrival = new Arrival(new Measurement(), System.nanoTime(), random);
  private final Path directory;
  private final Path stateFile;

  PartitionTest(@TempDir Path directory) {
    this.directory = directory;
    stateFile = directory.resolve("bench-default-0-of-1.state");
  }

  @BeforeEach
  void loadRecords() throws IOException {
    options.reuse = false;
    runGenerator(
        operations ->
            IntStream.range(0, RECORD_COUNT)
                .forEach(index -> operations.storeRecord(arrival, index)));
    options.reuse = true;
  }

  @Test
  void laterRunDetectsALostStoreAStaleVersionAndAResurrectedDelete() throws IOException {
    Map<String, byte[]> loaded = Map.copyOf(records.bodies);
    runGenerator(operations -> operations.storeRecord(arrival, 1));
    runGenerator(operations -> operations.deleteRecord(arrival, 2));
    assertThat(readBackRecords()).isEmpty();

    records.bodies.put(PREFIX + 1, loaded.get(PREFIX + 1));
    records.bodies.put(PREFIX + 2, loaded.get(PREFIX + 2));
    records.bodies.remove(PREFIX + 3);
    assertThat(readBackRecords())
        .containsExactly(
            PREFIX + "1 has version 1, which is refused or older than version 2",
            PREFIX + "2 has version 1, which is refused or older than version 2",
            PREFIX + "3 is absent after version 1 was stored");
  }

  @Test
  void equalVersionOfAnEarlierLoadIsWrong() throws IOException {
    byte[] earlier = records.bodies.get(PREFIX + 0);
    loadRecords();
    records.bodies.put(PREFIX + 0, earlier);
    assertThat(readBackRecords()).hasSize(1);
  }

  @Test
  void unknownOutcomeIsAcceptedEitherWayAndCounted() throws IOException {
    try (Partition partition = acquirePartition()) {
      partition.checker().beginWrite(0, true);
    }
    assertThat(readBackRecords()).isEmpty();
    records.bodies.remove(PREFIX + 0);
    assertThat(readBackRecords()).isEmpty();
    try (Partition partition = acquirePartition()) {
      assertThat(ExpectedRecords.countRecords(partition.checker(), RECORD_COUNT))
          .isEqualTo(new ExpectedRecords(RECORD_COUNT - 1, 0, 1));
    }
  }

  @Test
  void savedCheckerGivesTheSameVerdicts() throws IOException {
    FreshnessChecker original;
    try (Partition partition = acquirePartition()) {
      original = partition.checker();
      for (int count = 0; count < 10_000; count++) {
        original.endWrite(
            original.beginWrite(random.nextInt(3000), random.nextInt(4) == 0),
            WriteState.values()[random.nextInt(WriteState.values().length)]);
      }
    }
    try (Partition partition = acquirePartition()) {
      for (int index = 0; index < 3000; index++) {
        assertThat(listVerdicts(partition.checker(), index))
            .isEqualTo(listVerdicts(original, index));
      }
    }
  }

  @Test
  void fileOfACrashedGeneratorIsRefusedUntilTheNextLoad() throws IOException {
    byte[] whileRunning;
    try (var _ = acquirePartition()) {
      whileRunning = Files.readAllBytes(stateFile);
    }
    Files.write(stateFile, whileRunning);
    assertThatThrownBy(this::acquirePartition).hasMessageContaining("is stale");
    loadRecords();
    assertThat(readBackRecords()).isEmpty();
  }

  @Test
  void truncatedCorruptOrNewerFileIsRefused() throws IOException {
    byte[] saved = Files.readAllBytes(stateFile);
    int gzipHeaderBytes = 10;
    for (int offset = StateFile.HEADER_BYTES + gzipHeaderBytes; offset < saved.length; offset++) {
      Files.write(stateFile, Arrays.copyOf(saved, offset));
      assertThatThrownBy(this::acquirePartition).hasMessageContaining("corrupt");
    }
    saved[saved.length - Long.BYTES]++;
    Files.write(stateFile, saved);
    assertThatThrownBy(this::acquirePartition).hasMessageContaining("corrupt");
    saved[7]++;
    Files.write(stateFile, saved);
    assertThatThrownBy(this::acquirePartition).hasMessageContaining("format version 1");
  }

  @Test
  void generatorWithAnOlderCopyOrAnotherFileIsRefused() throws IOException {
    byte[] older = Files.readAllBytes(stateFile);
    readBackRecords();
    Files.write(stateFile, older);
    assertThatThrownBy(this::acquirePartition).hasMessageContaining("another generator");
    Files.delete(stateFile);
    assertThatThrownBy(this::loadRecords).hasMessageContaining("another generator");
  }

  @Test
  void failedStartKeepsTheState() throws IOException {
    records.isStoreFailing = _ -> true;
    assertThatThrownBy(this::acquirePartition).hasMessageContaining("Timeout");
    records.isStoreFailing = _ -> false;
    assertThat(readBackRecords()).isEmpty();
  }

  @Test
  void reuseOfAnEmptyClusterIsRefused() {
    records.bodies.clear();
    assertThatThrownBy(this::acquirePartition).hasMessageContaining("run without --reuse");
  }

  private static List<Object> listVerdicts(FreshnessChecker checker, int recordIndex) {
    int minVersion = checker.getMinVersion(recordIndex);
    return List.of(
        checker.isAbsencePossible(recordIndex, minVersion),
        checker.isAmbiguous(recordIndex),
        IntStream.range(0, 20)
            .filter(version -> checker.isVersionPossible(recordIndex, minVersion, version))
            .boxed()
            .toList());
  }

  private Partition acquirePartition() throws IOException {
    options.seed = random.nextLong();
    return Partition.acquirePartition(options, directory, records);
  }

  /** Returns the wrong answers. */
  private List<String> runGenerator(Consumer<CheckedOperations> traffic) throws IOException {
    try (Partition partition = acquirePartition()) {
      var operations = new CheckedOperations(records, options, partition);
      traffic.accept(operations);
      return operations.getWrongAnswerExamples();
    }
  }

  private List<String> readBackRecords() throws IOException {
    return runGenerator(
        operations ->
            IntStream.range(0, RECORD_COUNT)
                .forEach(index -> operations.fetchRecord(arrival, index)));
  }
}
