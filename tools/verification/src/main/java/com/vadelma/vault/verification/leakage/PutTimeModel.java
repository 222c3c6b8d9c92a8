package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.verification.leakage.ReadTrace.Fetch;
import com.vadelma.vault.verification.leakage.ReadTrace.LabelRead;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A learned model of the put times of the labels that a fetch reads. Those that it needs are a
 * Poisson process on top of the round's other labels, with a density that depends on their
 * <em>lag</em> after the previous access. Times are those of a {@link SweepTimeline}.
 */
final class PutTimeModel {
  /** The rounds over which the reads of a chart are observed. */
  static final int CHART_ROUNDS = 2;

  // Lags from -0.5 to 3 delay scales have fine bins, and the others coarse ones.
  private static final int FINE_BINS_PER_SCALE = 24;
  private static final int FINE_BIN_COUNT = 84;
  private static final int COARSE_BINS_PER_PERIOD = 32;
  private static final double MAX_LAG = 1.5;
  private static final int LAG_BIN_COUNT = FINE_BIN_COUNT + 3 * COARSE_BINS_PER_PERIOD;
  private static final int WIDTH_STEPS_PER_SCALE = 2000;

  private static final int INTERVAL_BINS_PER_SCALE = 3;
  private static final int INTERVAL_BINS_PER_PERIOD = 8;
  private static final int INTERVAL_BIN_COUNT = INTERVAL_BINS_PER_SCALE + INTERVAL_BINS_PER_PERIOD;

  // Age bins are even in the square root of the age.
  private static final int AGE_BINS_PER_PERIOD = 32;
  private static final int AGE_BIN_COUNT = 48;
  private static final double[] AGE_BIN_WIDTHS =
      IntStream.range(0, AGE_BIN_COUNT)
          .mapToDouble(bin -> (2.0 * bin + 1) / AGE_BINS_PER_PERIOD / AGE_BINS_PER_PERIOD)
          .toArray();

  /** A larger product of likelihoods is converted to its logarithm, before it can overflow. */
  private static final double MAX_PRODUCT = 1e200;

  private final ReadTrace trace;
  private final SweepTimeline timeline;
  private final double delayScale;
  private final List<BinnedDensity> neededLagsByInterval;
  private final BinnedDensity neededAges = new BinnedDensity(AGE_BIN_WIDTHS);
  private final BinnedDensity otherAges = new BinnedDensity(AGE_BIN_WIDTHS);

  /** Trains on {@code fetches}. {@code delayScale} is about the shuffle pool's longest delay. */
  PutTimeModel(ReadTrace trace, SweepTimeline timeline, double delayScale, List<Fetch> fetches) {
    this.trace = trace;
    this.timeline = timeline;
    this.delayScale = delayScale;
    double[] lagBinWidths = new double[LAG_BIN_COUNT];
    double step = delayScale / WIDTH_STEPS_PER_SCALE;
    for (long index = 0; index * step < 2 * MAX_LAG; index++) {
      lagBinWidths[findLagBin(index * step - MAX_LAG)] += step;
    }
    neededLagsByInterval =
        Stream.generate(() -> new BinnedDensity(lagBinWidths)).limit(INTERVAL_BIN_COUNT).toList();
    fetches.forEach(this::trainOnFetch);
    neededLagsByInterval.forEach(BinnedDensity::normalizeCounts);
    neededAges.normalizeCounts();
    otherAges.normalizeCounts();
  }

  private void trainOnFetch(Fetch fetch) {
    double start = findDelayStart(fetch.round(), fetch.getInterval());
    BinnedDensity neededLags = selectLagDensity(fetch.round(), start);
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      for (LabelRead label : listLabels(fetch, provider)) {
        if (label.fetchIndex() == fetch.index()) {
          neededLags.addSample(
              findLagBin(timeline.getTime(label.putRound()) - start), label.isPaired(), 1);
          neededAges.addSample(findAgeBin(fetch, label), label.isPaired(), 1);
        } else {
          otherAges.addSample(findAgeBin(fetch, label), label.isPaired(), getWeight(label));
        }
      }
    }
  }

  private List<LabelRead> listLabels(Fetch fetch, int provider) {
    var labels = new ArrayList<LabelRead>();
    for (int offset = 0; offset < (fetch.isChart() ? CHART_ROUNDS : 1); offset++) {
      labels.addAll(trace.listLabels(fetch.round() + offset, provider));
    }
    return labels;
  }

  /** A label and its decoy count as one. */
  private static double getWeight(LabelRead label) {
    return label.isPaired() ? 0.5 : 1;
  }

  private double findDelayStart(int round, int interval) {
    return timeline.findDelayStart(round, interval, delayScale / 2);
  }

  private int findLagBin(double lag) {
    double fineBin = (lag / delayScale + 0.5) * FINE_BINS_PER_SCALE;
    return fineBin >= 0 && fineBin < FINE_BIN_COUNT
        ? (int) fineBin
        : Math.clamp(
            FINE_BIN_COUNT + (long) ((lag + MAX_LAG) * COARSE_BINS_PER_PERIOD),
            FINE_BIN_COUNT,
            LAG_BIN_COUNT - 1);
  }

  private int findAgeBin(Fetch fetch, LabelRead label) {
    double age = Math.max(0, timeline.getTime(fetch.round()) - timeline.getTime(label.putRound()));
    return Math.min((int) (AGE_BINS_PER_PERIOD * Math.sqrt(age)), AGE_BIN_COUNT - 1);
  }

  private BinnedDensity selectLagDensity(int round, double start) {
    double elapsed = Math.max(0, timeline.getTime(round) - start);
    double bin =
        elapsed < delayScale
            ? INTERVAL_BINS_PER_SCALE * elapsed / delayScale
            : INTERVAL_BINS_PER_SCALE + INTERVAL_BINS_PER_PERIOD * elapsed;
    return neededLagsByInterval.get(Math.min((int) bin, INTERVAL_BIN_COUNT - 1));
  }

  Evidence observeFetch(Fetch fetch, int provider) {
    return new Evidence(fetch, listLabels(fetch, provider));
  }

  /** One provider's view of one fetch. The provider is told how many of the labels it needed. */
  final class Evidence {
    private final Fetch fetch;
    private final List<LabelRead> labels;
    private final double[] putTimes;

    /** For each label, the number of needed labels divided by the intensity of the others. */
    private final double[] factors;

    private Evidence(Fetch fetch, List<LabelRead> labels) {
      this.fetch = fetch;
      this.labels = labels;
      long neededCount =
          labels.stream().filter(label -> label.fetchIndex() == fetch.index()).count();
      double otherCount =
          Math.max(2, labels.stream().mapToDouble(PutTimeModel::getWeight).sum() - neededCount);
      putTimes = labels.stream().mapToDouble(label -> timeline.getTime(label.putRound())).toArray();
      factors =
          labels.stream()
              .mapToDouble(
                  label -> otherAges.getDensity(findAgeBin(fetch, label), label.isPaired()))
              .map(density -> neededCount / otherCount / density)
              .toArray();
    }

    /**
     * For a fetch that needs one label, returns the likelihood that its previous access was {@code
     * interval} rounds ago, divided by the likelihood of an arbitrary record.
     */
    double computeSingleRatio(int interval) {
      double start = findDelayStart(fetch.round(), interval);
      BinnedDensity neededLags = selectLagDensity(fetch.round(), start);
      double knownSum = 0;
      double otherSum = 0;
      for (int index = 0; index < factors.length; index++) {
        LabelRead label = labels.get(index);
        double weight = getWeight(label) * factors[index];
        knownSum +=
            weight * neededLags.getDensity(findLagBin(putTimes[index] - start), label.isPaired());
        otherSum += weight * neededAges.getDensity(findAgeBin(fetch, label), label.isPaired());
      }
      return knownSum / otherSum;
    }

    /**
     * Returns the log likelihood that the previous access was {@code interval} rounds ago, up to a
     * constant.
     */
    double computeLogLikelihood(int interval) {
      double start = findDelayStart(fetch.round(), interval);
      BinnedDensity neededLags = selectLagDensity(fetch.round(), start);
      double logSum = 0;
      // Squaring applies the weights without a root.
      double squaredProduct = 1;
      for (int index = 0; index < factors.length; index++) {
        boolean isPaired = labels.get(index).isPaired();
        double term =
            1
                + factors[index]
                    * neededLags.getDensity(findLagBin(putTimes[index] - start), isPaired);
        squaredProduct *= isPaired ? term : term * term;
        if (squaredProduct > MAX_PRODUCT) {
          logSum += Math.log(squaredProduct);
          squaredProduct = 1;
        }
      }
      return (logSum + Math.log(squaredProduct)) / 2;
    }
  }
}
