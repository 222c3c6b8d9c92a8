package com.vadelma.vault.engine.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.TableSlice;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.records.SavedResult;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SplitCodecTest {
  @Test
  void requestsSurviveARoundTripAndEachTruncationIsRejected() {
    for (int seed = 0; seed < 10; seed++) {
      var random = new SplittableRandom(seed);
      for (SplitRequest.Body body : drawBodies(random)) {
        var request = new SplitRequest(random.nextLong(), random.nextLong(), body);
        byte[] bytes = SplitCodec.encodeRequest(request);

        assertThat(SplitCodec.decodeRequest(bytes))
            .usingRecursiveComparison()
            .withStrictTypeChecking()
            .withEqualsForType(List::equals, List.class)
            .isEqualTo(request);
        for (int length = 0; length < bytes.length; length++) {
          byte[] truncated = Arrays.copyOf(bytes, length);
          assertThatIllegalArgumentException()
              .isThrownBy(() -> SplitCodec.decodeRequest(truncated));
        }
      }
    }
  }

  @Test
  void replySurvivesARoundTrip() {
    var reply = new SplitReply(SplitReply.Status.DONE, -1, 2, Map.of(new RecordTag(3, -4), 5L));

    assertThat(SplitCodec.decodeReply(SplitCodec.encodeReply(reply))).isEqualTo(reply);
  }

  @Test
  void largestRecordFitsInAMessage() {
    var record =
        new Outcome.Found(
            1,
            new byte[Operation.MAX_ID_BYTES],
            new byte[Operation.MAX_BODY_BYTES],
            MediaType.fromText("a".repeat(MediaType.MAX_LENGTH)));
    var request = new SplitRequest(1, 1, new SplitRequest.PutRecord(new RecordTag(1, 1), record));

    assertThat(SplitCodec.encodeRequest(request).length)
        .isLessThanOrEqualTo(SplitEnvironment.MAX_MESSAGE_BYTES);
  }

  private static List<SplitRequest.Body> drawBodies(RandomGenerator random) {
    var tag = new RecordTag(random.nextLong(), random.nextInt());
    var key = new IdempotencyKey(random.nextLong(), random.nextInt(), random.nextLong());
    byte[] body = new byte[random.nextInt(50)];
    random.nextBytes(body);
    var mediaType =
        MediaType.fromText(List.of("", "application/json", "x/y").get(random.nextInt(3)));
    return List.of(
        new SplitRequest.OpenSession(random.nextInt()),
        new SplitRequest.ListVersions(new TableSlice(random.nextInt(100), 100)),
        new SplitRequest.PutRecord(
            tag,
            new Outcome.Found(
                random.nextLong(),
                new byte[] {1},
                body,
                mediaType,
                IndexKeys.of(List.of("a", "b")))),
        new SplitRequest.PutCover(
            new SplitRequest.PutRecord(tag, new Outcome.Found(1, new byte[1], body, mediaType))),
        new SplitRequest.RemoveRecord(tag),
        new SplitRequest.PutResults(
            List.of(new SavedResult(key, Result.Status.CREATED, random.nextLong()))),
        new SplitRequest.PutPlaceholder(
            new Command.ImportPlaceholder(
                tag, random.nextLong(), random.nextInt(), new IndexEntry(1, new long[] {2, -3}))),
        new SplitRequest.ListPlaceholders(List.of(tag)),
        new SplitRequest.FillPlaceholder(
            new SplitRequest.PutRecord(tag, new Outcome.Found(1, new byte[1], body, mediaType))),
        new SplitRequest.Activate());
  }
}
