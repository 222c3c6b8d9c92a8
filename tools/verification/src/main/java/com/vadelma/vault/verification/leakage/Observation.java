package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.verification.leakage.GroundTruth.Access;
import com.vadelma.vault.verification.leakage.GroundTruth.ReadKind;
import com.vadelma.vault.verification.leakage.ProviderView.Item;
import com.vadelma.vault.verification.leakage.ProviderView.Read;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The input of the linking tests from one run.
 *
 * @param view the provider that runs the tests
 * @param otherView a second provider, for tests across providers
 * @param dataDirectories those of the first provider's nodes
 * @param scoredRounds the rounds after loading and warm-up, or just after a change of leader
 * @param chartsByRecord the chart of each record that is in one
 */
record Observation(
    GroundTruth truth,
    ProviderView view,
    ProviderView otherView,
    List<Path> dataDirectories,
    List<Path> otherDataDirectories,
    BitSet scoredRounds,
    Map<Long, Integer> chartsByRecord,
    Random random) {
  static final int MAX_QUERY_COUNT = 4000;

  List<Item> listItems() {
    return scoredRounds.stream().boxed().flatMap(round -> view.getPuts(round).stream()).toList();
  }

  List<Read> listReads() {
    return scoredRounds.stream().boxed().flatMap(round -> view.getReads(round).stream()).toList();
  }

  List<Access> listAccesses(Predicate<Access> filter) {
    return truth.accesses.stream()
        .filter(access -> scoredRounds.get(access.round()) && filter.test(access))
        .toList();
  }

  /** Returns the items of each batch of {@code stream} that was put in a scored round. */
  List<List<Item>> listBatches(Request.Put.Stream stream) {
    return view.listBatches(stream).stream()
        .filter(batch -> scoredRounds.get(batch.getFirst().putRound))
        .toList();
  }

  /** Returns the indexes of the scored read requests of these {@code kinds}. */
  List<Integer> listRequests(ReadKind... kinds) {
    Set<ReadKind> selectedKinds = Set.of(kinds);
    return IntStream.range(0, truth.readRequests.size())
        .filter(
            index ->
                selectedKinds.contains(truth.readRequests.get(index).kind())
                    && scoredRounds.get(truth.readRequests.get(index).round()))
        .boxed()
        .toList();
  }

  /** Samples read requests so that they have about {@code pairCount} pairs of reads in all. */
  List<Integer> sampleRequests(long pairCount, ReadKind... kinds) {
    List<Integer> requests = listRequests(kinds);
    double totalPairCount =
        requests.stream()
            .mapToDouble(request -> Math.pow(view.getRequestReads(request).size(), 2))
            .sum();
    return sampleValues(requests, (long) (pairCount * requests.size() / (1 + totalPairCount)));
  }

  /** Returns a uniform sample of at most {@code limit} values, in their original order. */
  <T> List<T> sampleValues(List<T> values, long limit) {
    if (values.size() <= limit) {
      return values;
    }
    IntStream indexes = random.ints(0, values.size()).distinct().limit(limit);
    return indexes.sorted().mapToObj(values::get).toList();
  }
}
