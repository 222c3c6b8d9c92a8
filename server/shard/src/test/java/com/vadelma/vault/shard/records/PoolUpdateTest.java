package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.RecordTag;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PoolUpdateTest {
  private static final List<String> MEDIA_TYPES = List.of("", "application/json", "x-test/literal");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void randomUpdatesSurviveTheirEncoding() {
    for (int count = 0; count < 50; count++) {
      PoolUpdate update = drawUpdate();

      assertThat(PoolUpdate.decodeUpdate(update.encodeUpdate()))
          .usingRecursiveComparison()
          .isEqualTo(update);
    }
  }

  @Test
  void everyTruncationIsRejected() {
    for (int count = 0; count < 10; count++) {
      byte[] bytes = drawUpdate().encodeUpdate();
      for (int length = 0; length < bytes.length; length++) {
        byte[] prefix = Arrays.copyOf(bytes, length);

        assertThatIllegalArgumentException()
            .isThrownBy(() -> PoolUpdate.decodeUpdate(prefix))
            .withMessageContaining("truncated");
      }
    }
  }

  @Test
  void laterFormatIsRejected() {
    byte[] bytes = drawUpdate().encodeUpdate();
    bytes[0]++;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> PoolUpdate.decodeUpdate(bytes))
        .withMessageContaining("format version 2");
  }

  private PoolUpdate drawUpdate() {
    return new PoolUpdate(
        random.nextLong(),
        random.nextLong(),
        random.nextLong(),
        random.nextLong(),
        random.nextLong(),
        Stream.generate(this::drawEntry).limit(random.nextInt(5)).toList());
  }

  private PoolCopy.Entry drawEntry() {
    var body =
        new PageEntry(
            drawBytes(),
            random.nextLong(),
            random.nextInt(-1, 3),
            drawBytes(),
            MediaType.fromText(MEDIA_TYPES.get(random.nextInt(MEDIA_TYPES.size()))));
    return new PoolCopy.Entry(
        new RecordTag(random.nextLong(), random.nextInt()), body, random.nextLong());
  }

  private byte[] drawBytes() {
    byte[] bytes = new byte[random.nextInt(40)];
    random.nextBytes(bytes);
    return bytes;
  }
}
