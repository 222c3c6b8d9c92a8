package com.vadelma.vault.verification.obliviousness.defects;

import static com.vadelma.vault.directory.blocks.Addresses.BUCKET_COUNT;
import static com.vadelma.vault.directory.blocks.Addresses.PROVIDER_COUNT;

import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.blocks.Window;
import com.vadelma.vault.directory.damage.SlotState;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.JobSchedule;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.schedule.PublicSizes;
import com.vadelma.vault.directory.schedule.SeedStream;
import com.vadelma.vault.directory.state.DamageView;
import com.vadelma.vault.verification.obliviousness.Defect;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.reflect.Method;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Implements each {@link Defect}. {@link DefectiveClassLoader} redirects calls to the static
 * methods of equal name, which behave like the originals except for the calling thread's defect.
 */
public final class DefectHooks {
  private static final ThreadLocal<DefectHooks> CURRENT = new ThreadLocal<>();

  /** A biased bucket is uniform within this many. */
  private static final int BIASED_BUCKET_COUNT = BUCKET_COUNT / 4;

  private static final int SLOTS_PER_LIVE_SLOT = 4;

  private final Defect defect;

  /** By block, the buckets of its four shares at its last step, if that was a miss. */
  private final Int2ObjectMap<int[]> readBucketsByBlock = new Int2ObjectOpenHashMap<>();

  private final Int2IntMap stashBucketsByBlock = new Int2IntOpenHashMap();
  private final Map<ExtentName, BitSet> plannedLiveRanks = new HashMap<>();
  private final Map<Long, BitSet> realRanksByCounter = new HashMap<>();

  /** By share index, the end bucket of the array that was planned last. */
  private final int[] scheduleCursors = new int[PROVIDER_COUNT];

  private final IntList evictedBlocks = new IntArrayList();
  private int @Nullable [] stepBuckets;
  private @Nullable BlockTable finishedBlocks;
  private boolean isFinishing;
  private int evictingBlock;
  private int boundPadCount;
  private boolean hasDrawnPadBucket;
  private int liveSlotCount;
  private long lastReadSlot = -1;

  private DefectHooks(Defect defect) {
    this.defect = defect;
  }

  /** Gives the shard that this thread creates next {@code defect}. */
  public static void activateDefect(Defect defect) {
    CURRENT.set(new DefectHooks(defect));
  }

  public static long unsignedMultiplyHigh(long first, long second) {
    // With round functions of zero, an even number of Feistel rounds is the identity.
    return CURRENT.get().defect == Defect.NO_PERMUTATION
        ? 0
        : Math.unsignedMultiplyHigh(first, second);
  }

  /** Is called for each real slot of a step. */
  public static void markRead(SlotArray array, int rank) {
    DefectHooks hooks = CURRENT.get();
    if (hooks.stepBuckets == null) {
      hooks.stepBuckets = new int[PROVIDER_COUNT];
    }
    hooks.stepBuckets[Addresses.getShareIndex(array.getTier())] = array.getFirstBucket();
    if (hooks.defect == Defect.RETRY_REAL_SLOTS) {
      hooks
          .realRanksByCounter
          .computeIfAbsent(array.getStoredArray().name().counter(), _ -> new BitSet())
          .set(rank);
    }
    array.markRead(rank);
  }

  public static void addToStash(JobSchedule jobs, int bucket, long step, int block) {
    jobs.addToStash(CURRENT.get().selectStashBucket(bucket, block), step, block);
  }

  private int selectStashBucket(int drawnBucket, int block) {
    int[] readBuckets = stepBuckets;
    stepBuckets = null;
    if (defect == Defect.KEEP_PAD_PARTITIONS && readBuckets != null) {
      readBucketsByBlock.put(block, readBuckets);
    } else if (defect == Defect.SHARED_BUCKET) {
      stashBucketsByBlock.put(block, drawnBucket);
    }
    return switch (defect) {
      case KEEP_CLOSING_PARTITION -> readBuckets == null ? drawnBucket : readBuckets[0];
      case EVICT_TO_NEXT_PARTITION ->
          (scheduleCursors[0] + drawnBucket % BIASED_BUCKET_COUNT) % BUCKET_COUNT;
      default -> drawnBucket;
    };
  }

  /** Is called for each stashed block by its job's plan, and again by the job's finish. */
  public static boolean isHeldByStep(BlockTable blocks, int block, long step) {
    DefectHooks hooks = CURRENT.get();
    boolean isHeld = blocks.isHeldByStep(block, step);
    hooks.evictingBlock = block;
    hooks.boundPadCount = 0;
    if (isHeld && hooks.isFinishing) {
      hooks.finishedBlocks = blocks;
      hooks.evictedBlocks.add(block);
    }
    return isHeld;
  }

  public static int drawBucket(SeedStream random) {
    return CURRENT.get().selectPadBucket(random.drawBucket());
  }

  private int selectPadBucket(int drawnBucket) {
    // A second draw for one pad follows an overflow.
    if (hasDrawnPadBucket) {
      return drawnBucket;
    }
    hasDrawnPadBucket = true;
    int shareIndex = boundPadCount + 1;
    return switch (defect) {
      case SHARED_BUCKET -> stashBucketsByBlock.get(evictingBlock);
      case KEEP_PAD_PARTITIONS -> {
        int[] buckets = readBucketsByBlock.get(evictingBlock);
        yield buckets == null ? drawnBucket : buckets[shareIndex];
      }
      case BIND_NEWEST_PADS ->
          Math.floorMod(
              scheduleCursors[shareIndex] - 1 - drawnBucket % BIASED_BUCKET_COUNT, BUCKET_COUNT);
      default -> drawnBucket;
    };
  }

  public static int bindPad(SlotArray array, int block) {
    DefectHooks hooks = CURRENT.get();
    hooks.hasDrawnPadBucket = false;
    if (++hooks.boundPadCount == PlannedJob.PAD_COUNT) {
      hooks.readBucketsByBlock.remove(block);
    }
    return array.bindPad(block);
  }

  public static BitSet computeLiveRanks(SlotArray input) {
    BitSet liveRanks = input.computeLiveRanks();
    DefectHooks hooks = CURRENT.get();
    hooks.liveSlotCount = liveRanks.cardinality();
    if (hooks.defect == Defect.BULK_READ_LIVE_SLOTS) {
      hooks.plannedLiveRanks.put(input.getStoredArray().name(), liveRanks);
    }
    return liveRanks;
  }

  /** Is called to size an array of the top level or of pads. */
  public static int getBlockCount(PublicSizes sizes) {
    DefectHooks hooks = CURRENT.get();
    boolean isDefective = hooks.defect == Defect.SIZE_BY_OCCUPANCY;
    return sizes.getBlockCount() + (isDefective ? SLOTS_PER_LIVE_SLOT * hooks.liveSlotCount : 0);
  }

  public static SlotArray planArray(
      ArrayTable arrays, int tier, int firstBucket, int bucketCount, int slotCount, int[] owners) {
    CURRENT.get().scheduleCursors[Addresses.getShareIndex(tier)] = firstBucket + bucketCount;
    return arrays.planArray(tier, firstBucket, bucketCount, slotCount, owners);
  }

  /** Begins the finish of a job. */
  public static void installArray(ArrayTable arrays, SlotArray array, StoredArray storedArray) {
    CURRENT.get().isFinishing = true;
    arrays.installArray(array, storedArray);
  }

  /** Ends the finish of a job. */
  public static void advanceStart(Window window, long newStart, IntConsumer onUnpinned) {
    DefectHooks hooks = CURRENT.get();
    if (hooks.defect == Defect.UNPIN_AT_EVICTION) {
      for (int block : hooks.evictedBlocks.toIntArray()) {
        hooks.unpinBlock(block);
        onUnpinned.accept(block);
      }
    }
    hooks.evictedBlocks.clear();
    hooks.isFinishing = false;
    window.advanceStart(newStart, onUnpinned);
  }

  private void unpinBlock(int block) {
    try {
      Method method = BlockTable.class.getDeclaredMethod("unpinBlock", int.class);
      method.setAccessible(true);
      method.invoke(finishedBlocks, block);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot call BlockTable.unpinBlock", e);
    }
  }

  /** Is called for each slot that the leader reads for a round, and again in a refill. */
  public static int getAddress(TakenRound round, int stepIndex, int tier) {
    DefectHooks hooks = CURRENT.get();
    long slot = (round.getFirstStep() + stepIndex) * Addresses.TIER_COUNT + tier;
    boolean isRefill = slot <= hooks.lastReadSlot;
    hooks.lastReadSlot = Math.max(hooks.lastReadSlot, slot);
    int realTiers = round.getRealTiers(stepIndex);
    boolean isOmitted =
        switch (hooks.defect) {
          case NO_DUMMY_READS -> realTiers != 0 && (realTiers & 1 << tier) == 0;
          case NO_COVER_READS -> realTiers == 0;
          case REFILL_REAL_STEPS -> isRefill && realTiers == 0;
          default -> false;
        };
    return isOmitted ? Addresses.NONE : round.getAddress(stepIndex, tier);
  }

  /** Is called to select the slots to retry. */
  public static BitSet copyRanks(DamageView damage, long counter, int provider, SlotState state) {
    DefectHooks hooks = CURRENT.get();
    BitSet ranks = damage.copyRanks(counter, provider, state);
    if (hooks.defect == Defect.RETRY_REAL_SLOTS) {
      ranks.and(hooks.realRanksByCounter.getOrDefault(counter, new BitSet()));
    }
    return ranks;
  }

  /** Is called for each input slot of a job. */
  public static boolean wasRead(PlannedJob.Input input, int rank) {
    DefectHooks hooks = CURRENT.get();
    BitSet liveRanks = hooks.plannedLiveRanks.get(input.array().name());
    return input.wasRead(rank) || (liveRanks != null && !liveRanks.get(rank));
  }
}
