package com.vadelma.vault.engine.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.schedule.PlannedJob.Evictions;
import com.vadelma.vault.directory.schedule.PlannedJob.Input;
import com.vadelma.vault.engine.jobs.JobSpecification;
import com.vadelma.vault.engine.jobs.JobSpecification.Output;
import com.vadelma.vault.storage.arrays.ArrayStore.Lifetime;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final int SLOT_COUNT = 128;
  private static final int EVICTION_BOUND = 40;

  private final SplittableRandom random = new SplittableRandom(1);

  private byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private Message.Start createStart(int sourceCount, int evictionCount, int correctionCount) {
    var layout = new Layout(4, List.of(1, 2, 3, 4, 5, 6), 2);
    var array = new StoredArray(new ExtentName(7, 8, 1), 2, layout, SLOT_COUNT, 1008);
    byte[][] padSeeds = new byte[3 * evictionCount][];
    Arrays.setAll(padSeeds, _ -> generateBytes(32));
    var blocks = new ArrayList<byte[]>();
    for (int index = 0; index < evictionCount; index++) {
      blocks.add(index == 1 ? null : generateBytes(index == 2 ? 5 : 1008));
    }
    var corrections = new Int2ObjectOpenHashMap<byte[]>();
    for (int rank = 0; rank < correctionCount; rank++) {
      corrections.put(rank, generateBytes(1008));
    }
    var evictions =
        new Evictions(
            new long[evictionCount],
            new int[evictionCount],
            padSeeds,
            random.ints(padSeeds.length).toArray());
    var output =
        new Output(
            array,
            generateBytes(32),
            random.ints(sourceCount).toArray(),
            evictions,
            blocks,
            corrections);
    var input = new Input(3, array, random.longs(SLOT_COUNT / Long.SIZE).toArray());
    return new Message.Start(
        new Message.JobId(4, 5),
        6,
        new Configuration(1, 2),
        1e6,
        new JobSpecification(
            2, List.of(input), List.of(output), 32, Lifetime.MEDIUM, EVICTION_BOUND, 0));
  }

  @Test
  void decodedJobEqualsTheOriginalEvenAboveItsBound() {
    Message.Start start = createStart(SLOT_COUNT, EVICTION_BOUND + 3, 9);

    assertThat(MessageCodec.decodeMessage(MessageCodec.encodeMessage(start)))
        .usingRecursiveComparison()
        .ignoringFields("specification.evictionBound")
        .isEqualTo(start);
  }

  @Test
  void sizeOfAJobDoesNotShowItsLiveSlots() {
    int emptyBytes = MessageCodec.encodeMessage(createStart(0, 0, 0)).length;

    assertThat(MessageCodec.encodeMessage(createStart(80, EVICTION_BOUND, 0))).hasSize(emptyBytes);
    assertThat(MessageCodec.encodeMessage(createStart(9, 30, 5))).hasSize(emptyBytes);
  }

  @Test
  void erasedJobHoldsNoSeedBlockOrAddress() {
    JobSpecification job = createStart(9, 3, 1).specification();

    SpecificationCodec.eraseSpecification(job);

    Output output = job.outputs().getFirst();
    var secrets = new ArrayList<>(List.of(output.evictions().padSeeds()));
    secrets.addAll(List.of(output.padSeed(), output.blocks().get(0), output.corrections().get(0)));
    assertThat(secrets).allSatisfy(bytes -> assertThat(bytes).containsOnly(0));
    assertThat(output.sources()).containsOnly(0);
    assertThat(output.evictions().padRanks()).containsOnly(0);
  }

  @Test
  void truncatedJobIsRefused() {
    byte[] encoded = MessageCodec.encodeMessage(createStart(9, 30, 0));

    for (int length = 0; length < 30_000; length += 97) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> MessageCodec.decodeMessage(truncated))
          .isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
    }
  }
}
