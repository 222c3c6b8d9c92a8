package com.vadelma.vault.verification.obliviousness.virtual;

import static com.vadelma.vault.directory.blocks.Addresses.BUCKET_COUNT;
import static com.vadelma.vault.directory.blocks.Addresses.PROVIDER_COUNT;
import static com.vadelma.vault.directory.blocks.Addresses.TIER_COUNT;
import static com.vadelma.vault.directory.blocks.Addresses.TOP_LEVEL;
import static com.vadelma.vault.verification.obliviousness.virtual.NaiveBayes.packFeature;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.verification.obliviousness.Check;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Score;
import com.vadelma.vault.verification.obliviousness.virtual.NaiveBayes.Trial;
import com.vadelma.vault.verification.obliviousness.virtual.RoundTrace.ArrayView;
import com.vadelma.vault.verification.obliviousness.virtual.RoundTrace.Fetch;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Classifiers that know the round of a fetch and that of its blocks' previous steps, and see the
 * reads of all four providers. They use each read's partition, position and put time.
 *
 * <p>A fetch's <em>decoy</em> is the same number of rounds just before or after it, so both have
 * the same schedule of jobs and the same interval. No two samples share a round.
 */
final class LinkingClassifiers {
  /** Records are sampled from the fifth with the shortest intervals, which leaks most easily. */
  private static final double RECENT_FRACTION = 0.2;

  private static final int MAX_WINDOW_ROUNDS = 64;
  private static final int ACCESS_CANDIDATE_COUNT = 8;
  private static final int BUCKETS_PER_BIN = 256;
  private static final int POSITION_BIN_COUNT = 8;

  /** The types of features. */
  private static final int SAME_PARTITION = 0;

  private static final int SCHEDULE_PHASE = 1;
  private static final int PUT_TIME = 2;
  private static final int POSITION = 3;

  private record Sample(Fetch fetch, int roundCount, int decoyRound, int index) {}

  private final RoundTrace trace;
  private final SplittableRandom random;

  LinkingClassifiers(RoundTrace trace, long seed) {
    this.trace = trace;
    random = new SplittableRandom(seed);
  }

  /** Each finding's subject starts with {@code subject}. */
  List<Finding> runClassifiers(String subject) {
    List<Fetch> recordFetches = trace.fetches.stream().filter(fetch -> !fetch.isChart).toList();
    int[] intervals = recordFetches.stream().mapToInt(Fetch::getInterval).sorted().toArray();
    int maxInterval =
        intervals.length == 0 ? 0 : intervals[(int) (RECENT_FRACTION * intervals.length)];
    List<Sample> records =
        selectSamples(recordFetches.stream().filter(fetch -> fetch.getInterval() <= maxInterval));
    List<Sample> charts = selectSamples(trace.fetches.stream().filter(fetch -> fetch.isChart));

    var findings = new ArrayList<Finding>();
    findings.addAll(
        NaiveBayes.measureConfirmation(
            Check.RECORD_CONFIRMATION, subject, records, this::createConfirmationTrial));
    findings.addAll(
        NaiveBayes.measureConfirmation(
            Check.CHART_CONFIRMATION, subject, charts, this::createConfirmationTrial));
    findings.add(
        namePreviousAccess(records).toFinding(Check.PREVIOUS_ACCESS, subject + ", of a record"));
    findings.add(
        namePreviousAccess(charts).toFinding(Check.PREVIOUS_ACCESS, subject + ", of a chart"));
    findings.add(
        NaiveBayes.measureSelection(records, sample -> createLabelTrial(sample, 0))
            .toFinding(Check.LABEL_NAMING, subject + ", closing provider"));
    findings.add(
        NaiveBayes.measureSelection(
                records, sample -> createLabelTrial(sample, selectPadShare(sample, 0)))
            .toFinding(Check.LABEL_NAMING, subject + ", pad providers"));
    findings.add(
        NaiveBayes.measureSelection(records, sample -> createPairingTrial(sample, 0))
            .toFinding(Check.LABEL_PAIRING, subject + ", closing and pad"));
    findings.add(
        NaiveBayes.measureSelection(
                records, sample -> createPairingTrial(sample, selectPadShare(sample, 1)))
            .toFinding(Check.LABEL_PAIRING, subject + ", two pads"));
    return findings;
  }

  private static int selectPadShare(Sample sample, int offset) {
    return 1 + (sample.index + offset) % PlannedJob.PAD_COUNT;
  }

  private List<Sample> selectSamples(Stream<Fetch> fetches) {
    var samples = new ArrayList<Sample>();
    int firstFreeRound = 0;
    for (Fetch fetch : fetches.toList()) {
      int roundCount = Math.min(MAX_WINDOW_ROUNDS, fetch.lastRound - fetch.firstRound + 1);
      if (fetch.firstRound - roundCount >= Math.max(firstFreeRound, fetch.lastPreviousRound + 1)
          && fetch.firstRound + 2 * roundCount <= trace.getRoundCount()) {
        int decoyRound = fetch.firstRound + (random.nextBoolean() ? roundCount : -roundCount);
        samples.add(new Sample(fetch, roundCount, decoyRound, samples.size()));
        firstFreeRound = Math.max(fetch.firstRound, decoyRound) + roundCount;
      }
    }
    return samples;
  }

  private Trial createConfirmationTrial(Sample sample) {
    var hypothesis = new Hypothesis(sample.fetch, sample.fetch.firstPreviousRound);
    return Trial.ofPair(
        hypothesis.extractFeatures(sample.fetch.firstRound, sample.roundCount),
        hypothesis.extractFeatures(sample.decoyRound, sample.roundCount));
  }

  /**
   * The false candidates have the intervals of other fetches. Times alone make some candidates more
   * probable, so chance is the success of the same classifier on the reads of the decoy.
   */
  private Score namePreviousAccess(List<Sample> samples) {
    var classifier = new NaiveBayes(samples, this::createConfirmationTrial);
    List<Sample> testSamples = NaiveBayes.selectTestSamples(samples);
    double successCount = 0;
    double decoySuccessCount = 0;
    int discordantCount = 0;
    for (Sample sample : testSamples) {
      Fetch fetch = sample.fetch;
      var candidates = new ArrayList<>(List.of(new Hypothesis(fetch, fetch.firstPreviousRound)));
      while (candidates.size() < ACCESS_CANDIDATE_COUNT) {
        int interval = samples.get(random.nextInt(samples.size())).fetch.getInterval();
        candidates.add(new Hypothesis(fetch, Math.max(0, fetch.firstRound - interval)));
      }
      boolean isNamed = namesFirst(classifier, candidates, fetch.firstRound, sample.roundCount);
      boolean isNamedByDecoy =
          namesFirst(classifier, candidates, sample.decoyRound, sample.roundCount);
      successCount += isNamed ? 1 : 0;
      decoySuccessCount += isNamedByDecoy ? 1 : 0;
      discordantCount += isNamed != isNamedByDecoy ? 1 : 0;
    }
    int count = testSamples.size();
    return new Score(
        successCount / count, decoySuccessCount / count, Math.sqrt(discordantCount) / count, count);
  }

  private static boolean namesFirst(
      NaiveBayes classifier, List<Hypothesis> candidates, int firstRound, int roundCount) {
    return classifier.selectsTrueCandidate(
        new Trial(
            candidates.stream().map(each -> each.extractFeatures(firstRound, roundCount)).toList(),
            1));
  }

  /** The candidates are the round's steps, each of which reads one slot of a share's top tier. */
  private @Nullable Trial createLabelTrial(Sample sample, int shareIndex) {
    var ownReads = new LongArrayList();
    for (int index = shareIndex; index < sample.fetch.topReads.size(); index += PROVIDER_COUNT) {
      ownReads.add(sample.fetch.topReads.getLong(index));
    }
    var hypothesis = new Hypothesis(sample.fetch, sample.fetch.firstPreviousRound);
    return createReadTrial(
        sample,
        shareIndex,
        ownReads,
        read -> {
          var features = new IntArrayList();
          hypothesis.addFeatures(read, features);
          return features.toIntArray();
        });
  }

  /** Given a step's read of share {@code givenShareIndex}, names its read of a pad. */
  private @Nullable Trial createPairingTrial(Sample sample, int givenShareIndex) {
    long givenRead = sample.fetch.topReads.getLong(givenShareIndex);
    int shareIndex = selectPadShare(sample, 0);
    ArrayView given = trace.getArray(givenRead);
    int round = sample.fetch.firstRound;
    return createReadTrial(
        sample,
        shareIndex,
        LongList.of(sample.fetch.topReads.getLong(shareIndex)),
        read -> {
          ArrayView array = trace.getArray(read);
          int distance = Math.floorMod(array.firstBucket() - given.firstBucket(), BUCKET_COUNT);
          return new int[] {
            packFeature(SAME_PARTITION, 0, 0, distance / (BUCKET_COUNT / 128)),
            packFeature(POSITION, 0, computePositionBin(givenRead), computePositionBin(read)),
            packFeature(
                PUT_TIME,
                0,
                computeOctave(round - given.writeRound()),
                computeOctave(round - array.writeRound()))
          };
        });
  }

  /** Returns null for a hedged round, whose further reads of whole stripes are no candidates. */
  private @Nullable Trial createReadTrial(
      Sample sample, int shareIndex, LongList trueReads, LongFunction<int[]> extractFeatures) {
    var candidates = new ArrayList<int[]>();
    int trueCount = 0;
    for (long read : trace.getReads(sample.fetch.firstRound)) {
      if (trace.getArray(read).tier() == TOP_LEVEL + shareIndex) {
        candidates.add(
            trueReads.contains(read) ? trueCount++ : candidates.size(),
            extractFeatures.apply(read));
      }
    }
    boolean isUsable =
        trueCount > 0 && trueCount < candidates.size() && !trace.isHedged(sample.fetch.firstRound);
    return isUsable ? new Trial(candidates, trueCount) : null;
  }

  private int computePositionBin(long read) {
    return POSITION_BIN_COUNT
        * RoundTrace.getPosition(read)
        / trace.getArray(read).array().slotCount();
  }

  private static int computeOctave(int roundCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(roundCount);
  }

  /** The claim that the previous steps of a fetch's blocks began in one round. */
  private final class Hypothesis {
    private final int previousRound;
    private final int intervalOctave;
    private final Int2IntOpenHashMap readCountsByPartition = new Int2IntOpenHashMap();
    private final int[] readCountsByTier = new int[TIER_COUNT];

    Hypothesis(Fetch fetch, int previousRound) {
      this.previousRound = previousRound;
      intervalOctave = computeOctave(fetch.firstRound - previousRound);
      int span = Math.min(MAX_WINDOW_ROUNDS, fetch.lastPreviousRound - fetch.firstPreviousRound);
      for (int round = previousRound;
          round <= Math.min(previousRound + span, trace.getRoundCount() - 1);
          round++) {
        for (long read : trace.getReads(round)) {
          ArrayView array = trace.getArray(read);
          readCountsByPartition.addTo(array.tier() * BUCKET_COUNT + array.firstBucket(), 1);
          readCountsByTier[array.tier()]++;
        }
      }
    }

    int[] extractFeatures(int firstRound, int roundCount) {
      var features = new IntArrayList();
      for (int round = firstRound; round < firstRound + roundCount; round++) {
        for (long read : trace.getReads(round)) {
          addFeatures(read, features);
        }
      }
      return features.toIntArray();
    }

    void addFeatures(long read, IntList features) {
      ArrayView array = trace.getArray(read);
      int tier = array.tier();
      features.add(
          packFeature(
              PUT_TIME,
              tier,
              intervalOctave,
              NaiveBayes.computeLogBin(array.writeRound() - previousRound)));
      features.add(packFeature(POSITION, tier, intervalOctave, computePositionBin(read)));
      // The lower levels of a step have the partition of its top level.
      if (tier >= TOP_LEVEL) {
        int cursor = trace.getScheduleCursor(previousRound, Addresses.getShareIndex(tier));
        int phase = Math.floorMod(array.firstBucket() - cursor, BUCKET_COUNT) / BUCKETS_PER_BIN;
        features.add(packFeature(SCHEDULE_PHASE, tier, 0, phase));
        double mean =
            (double) Math.max(1, readCountsByTier[tier]) * array.bucketCount() / BUCKET_COUNT;
        int count = readCountsByPartition.get(tier * BUCKET_COUNT + array.firstBucket());
        double deviation = Math.clamp((count - mean) / Math.sqrt(mean), -4, 4);
        features.add(packFeature(SAME_PARTITION, tier, 0, 8 + (int) Math.round(2 * deviation)));
      }
    }
  }
}
