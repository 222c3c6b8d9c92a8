package com.vadelma.vault.engine;

import static com.vadelma.vault.directory.extents.StoredArray.ITEM_SLOTS;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The exact test that a provider cannot tell whether a slot that it withholds is live. Two runs
 * have equal secrets and requests, and withhold a live and an unused slot of one array and node.
 * Every request and the size of every log entry must be equal, until the array is deleted.
 */
class DamageLeakageTest {
  private static final int RECORD_COUNT = 2600;

  enum Reader {
    ROUND,
    CLOSING_JOB,
    PAD_JOB
  }

  @ParameterizedTest
  @EnumSource
  void withheldLiveSlotAndWithheldUnusedSlotCauseTheSameRequests(Reader reader) {
    var live = new Run(reader, true);
    var unused = new Run(reader, false);

    assertThat(live.maxIncompleteBlockCount).isEqualTo(1);
    assertThat(unused.maxIncompleteBlockCount).isZero();
    assertThat(live.trace).hasSizeGreaterThan(10_000).anyMatch(line -> line.endsWith("retry"));
    for (int index = 0; index < Math.min(live.trace.size(), unused.trace.size()); index++) {
      assertThat(live.trace.get(index)).as("event %d", index).isEqualTo(unused.trace.get(index));
    }
    assertThat(live.trace.size()).isEqualTo(unused.trace.size());
  }

  private static final class Run {
    final List<String> trace = new ArrayList<>();
    int maxIncompleteBlockCount;

    private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);
    private final SlotForger forger = new SlotForger(fixture);
    private Set<Label> stripeLabels = Set.of();
    private int withheldMask;
    private SlotId liveSlot;
    private SlotId unusedSlot;
    private int nextId;

    Run(Reader reader, boolean withholdsLiveSlot) {
      fixture.storeRecords(0, RECORD_COUNT, 1);
      long lastJobId = listJobIds().max(Long::compare).orElse(0L);
      for (int count = 0; liveSlot == null; count++) {
        assertThat(count).as("fetches until a pair of slots").isLessThan(2000);
        submitFetch();
        long stepCount = getDirectory().getStepCount();
        fixture.scheduler.runUntil(
            () ->
                reader == Reader.ROUND ? selectInRound(stepCount) : selectInJob(reader, lastJobId),
            Duration.ofMillis(10));
      }
      if (reader != Reader.ROUND) {
        forger.affectedGets = get -> get.trafficClass() == TrafficClass.BULK;
      }
      withholdSlot(withholdsLiveSlot ? liveSlot : unusedSlot);
      runFetches(1500);
      forger.returnAllSlots();
      for (int count = 0; getDirectory().getDamage().listExtents().size() > 0; count++) {
        assertThat(count).as("seconds until the slot is dropped").isLessThan(60);
        runFetches(200);
      }
      runFetches(100);
    }

    private Stream<Long> listJobIds() {
      return getDirectory().getJobs().stream().map(PlannedJob::id);
    }

    private ShardDirectory getDirectory() {
      return fixture.shard.getDirectory();
    }

    private void submitFetch() {
      fixture.submit(createFetch(nextId++ % RECORD_COUNT));
    }

    /** Sends fetches at fixed times, since a client's reaction to a refusal is a volume. */
    private void runFetches(int count) {
      for (int index = 0; index < count; index++) {
        submitFetch();
        fixture.scheduler.advanceTime(Duration.ofMillis(5));
        maxIncompleteBlockCount =
            Math.max(maxIncompleteBlockCount, getDirectory().getDamage().getIncompleteBlockCount());
      }
    }

    private void withholdSlot(SlotId slot) {
      forger.forgeSlot(slot);
      StoredArray array = getDirectory().findArray(slot.counter());
      stripeLabels = new HashSet<>(forger.listStripeLabels(array, computePosition(slot)));
      withheldMask = 1 << computePosition(slot) % ITEM_SLOTS;
      fixture.entrySizeListener = size -> trace.add(fixture.scheduler.nanoTime() + " " + size);
      fixture.providers.setRequestListener(
          (node, request) ->
              trace.add(fixture.scheduler.nanoTime() + " " + node.id() + " " + describe(request)));
    }

    private String describe(Request request) {
      return switch (request) {
        case Request.GetSlots get when isRetry(get) -> "retry";
        case Request.GetSlots get ->
            Arrays.hashCode(get.labelWords()) + Arrays.toString(get.masks());
        case Request.Put put ->
            put.extent() + " " + put.labels().hashCode() + " " + put.shares().length;
        case Request.Delete delete -> delete.extents().toString();
        default -> request.getClass().getSimpleName();
      };
    }

    /** A retry names the withheld slot, which the provider has chosen itself. */
    private boolean isRetry(Request.GetSlots get) {
      return get.getItemCount() == 1
          && stripeLabels.contains(get.getLabel(0))
          && get.getMask(0) == withheldMask;
    }

    private int computePosition(SlotId slot) {
      return forger
          .createPermutation(getDirectory().findArray(slot.counter()))
          .getPosition(slot.rank());
    }

    private boolean selectInRound(long stepCount) {
      if (getDirectory().getStepCount() == stepCount) {
        return false;
      }
      TakenRound round = getDirectory().listWindowRounds().getLast();
      int tier = Addresses.TIER_COUNT - 1;
      var liveSlots = new ArrayList<SlotId>();
      var unusedSlots = new ArrayList<SlotId>();
      for (int index = 0; index < round.getReadingStepCount(); index++) {
        (round.getRealTiers(index) == 0 ? unusedSlots : liveSlots)
            .add(getDirectory().getSlotId(round.getAddress(index, tier)));
      }
      for (SlotId live : liveSlots) {
        for (SlotId unused : unusedSlots) {
          int distance = computePosition(live) / ITEM_SLOTS - computePosition(unused) / ITEM_SLOTS;
          int width = getDirectory().findArray(live.counter()).layout().width();
          if (live.counter() == unused.counter() && distance != 0 && distance % width == 0) {
            liveSlot = live;
            unusedSlot = unused;
          }
        }
      }
      return true;
    }

    private boolean selectInJob(Reader reader, long lastJobId) {
      for (PlannedJob job : getDirectory().getJobs()) {
        int[] sources = job.outputs().getFirst().sources();
        if (job.id() > lastJobId
            && sources.length > 0
            && job.tier() <= Addresses.TOP_LEVEL == (reader == Reader.CLOSING_JOB)) {
          selectInItem(job, sources[sources.length - 1]);
        }
      }
      return liveSlot != null;
    }

    private void selectInItem(PlannedJob job, int liveAddress) {
      var sources = new HashSet<SlotId>();
      job.outputs().stream()
          .flatMapToInt(output -> IntStream.of(output.sources()))
          .forEach(address -> sources.add(getDirectory().getSlotId(address)));
      PlannedJob.Input input =
          job.inputs().stream()
              .filter(other -> other.handle() == Addresses.getHandle(liveAddress))
              .findFirst()
              .orElseThrow();
      SlotId live = getDirectory().getSlotId(liveAddress);
      int[] ranks = forger.createPermutation(input.array()).computeRanks();
      int firstPosition = computePosition(live) / ITEM_SLOTS * ITEM_SLOTS;
      for (int position = firstPosition; position < firstPosition + ITEM_SLOTS; position++) {
        SlotId slot = SlotId.forArray(input.array(), ranks[position]);
        if (!input.wasRead(ranks[position]) && !sources.contains(slot)) {
          liveSlot = live;
          unusedSlot = slot;
        }
      }
    }
  }
}
