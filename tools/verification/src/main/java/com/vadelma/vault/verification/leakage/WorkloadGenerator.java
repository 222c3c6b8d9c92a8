package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws the requests of a seeded {@link Workload}. Record 0 is the most popular one. */
final class WorkloadGenerator {
  private static final int ID_LENGTH = 6;
  static final int MEAN_RECORD_BYTES = 2048;
  private static final double SIZE_SIGMA = 0.8;

  /** The records of a chart are always stored together and fetched together. */
  private static final int RECORDS_PER_CHART = 32;

  private static final double CHART_RECORD_FRACTION = 0.1;

  /** The accesses of each chart in as many operations as there are records. */
  private static final double CHART_ACCESS_RATE = 0.5;

  /** An entry's header and a typical id, at the default page size. */
  private static final int ENTRY_OVERHEAD_BYTES = 56;

  /** A store or fetch of a record of {@code size} bytes. */
  record RecordRequest(boolean isStore, int record, int size) {
    String id() {
      return HexFormat.of().toHexDigits(record, ID_LENGTH);
    }
  }

  private final Workload workload;
  private final Scale scale;
  private final Random random;
  private final int[] recordSizes;
  private final double[] cumulativeWeights;
  final int chartCount;

  WorkloadGenerator(Workload workload, Scale scale, long seed) {
    this.workload = workload;
    this.scale = scale;
    random = new Random(seed);
    recordSizes = IntStream.range(0, scale.getRecordCount(workload)).map(this::drawSize).toArray();
    chartCount =
        workload.hasCharts()
            ? (int) (CHART_RECORD_FRACTION * recordSizes.length) / RECORDS_PER_CHART
            : 0;
    cumulativeWeights = new double[recordSizes.length - chartCount * RECORDS_PER_CHART];
    Arrays.setAll(cumulativeWeights, record -> Math.pow(record + 1.0, -workload.zipfExponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  int getRecordCount() {
    return recordSizes.length;
  }

  boolean isInChart(int record) {
    return record >= cumulativeWeights.length;
  }

  /**
   * Returns the first record of the chart of {@code record}, or {@code record} if it is in none.
   */
  int findUnit(int record) {
    return isInChart(record)
        ? record - (record - cumulativeWeights.length) % RECORDS_PER_CHART
        : record;
  }

  boolean fitsInOnePage(int record) {
    return recordSizes[record]
        <= PageCodec.getFragmentCapacity(scale.getPageBytes(workload), ID_LENGTH);
  }

  /** Returns the size that fills the same fraction of the suite's pages as of default pages. */
  private int scaleRecordSize(int size) {
    int pageBytes = scale.getPageBytes(workload);
    int capacity = PageCodec.getCapacity(ShardSettings.DEFAULT.pageBytes());
    int fullFragmentCount = (size - 1) / (capacity - ENTRY_OVERHEAD_BYTES);
    int lastEntrySize =
        size - fullFragmentCount * (capacity - ENTRY_OVERHEAD_BYTES) + ENTRY_OVERHEAD_BYTES;
    int scaledEntrySize = lastEntrySize * PageCodec.getCapacity(pageBytes) / capacity;
    return fullFragmentCount * PageCodec.getFragmentCapacity(pageBytes, ID_LENGTH)
        + Math.max(1, scaledEntrySize - PageEntry.HEADER_BYTES - ID_LENGTH);
  }

  /** Returns one store of every record, in random order. */
  List<RecordRequest> listInitialStores() {
    List<Integer> records =
        new ArrayList<>(IntStream.range(0, recordSizes.length).boxed().toList());
    Collections.shuffle(records, random);
    return records.stream().map(record -> createRequest(true, record)).toList();
  }

  private int drawSize(int record) {
    double logMean = Math.log(MEAN_RECORD_BYTES) - SIZE_SIGMA * SIZE_SIGMA / 2;
    int size =
        random.nextDouble() < workload.largeFraction
            ? workload.getLargeRecordBytes()
            : 1 + (int) Math.exp(random.nextGaussian(logMean, SIZE_SIGMA));
    return scaleRecordSize(record == 0 ? MEAN_RECORD_BYTES : size);
  }

  RecordRequest drawRequest() {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    int record = index >= 0 ? index : -index - 1;
    if (random.nextDouble() < Workload.STORE_FRACTION) {
      return createRequest(true, random.nextDouble() < workload.hotStoreFraction ? 0 : record);
    }
    return createRequest(false, record);
  }

  /**
   * Returns the requests for a chart that accompany one operation, which are usually none. Half of
   * a chart's accesses are stores.
   *
   * @param periodFraction the factor by which the run's load shortens the period of the sweep; a
   *     chart is accessed equally often in a period at every load
   */
  List<RecordRequest> drawChartRequests(double periodFraction) {
    double probability = CHART_ACCESS_RATE * chartCount / recordSizes.length / periodFraction;
    return chartCount > 0 && random.nextDouble() < probability
        ? listChartRequests(random.nextBoolean(), random.nextInt(chartCount))
        : List.of();
  }

  List<RecordRequest> listChartRequests(boolean isStore, int chart) {
    int firstRecord = cumulativeWeights.length + chart * RECORDS_PER_CHART;
    return IntStream.range(firstRecord, firstRecord + RECORDS_PER_CHART)
        .mapToObj(record -> createRequest(isStore, record))
        .toList();
  }

  private RecordRequest createRequest(boolean isStore, int record) {
    return new RecordRequest(isStore, record, recordSizes[record]);
  }
}
