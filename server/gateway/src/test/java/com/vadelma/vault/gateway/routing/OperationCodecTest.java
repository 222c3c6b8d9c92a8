package com.vadelma.vault.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteEffect;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OperationCodecTest {
  private final Random random = new Random(1);
  private final ClusterClock clock = new ClusterClock(() -> 0);
  private final ByteBuf buffer = Unpooled.buffer();

  private long[] createVersions() {
    return random.nextBoolean() ? null : random.longs(random.nextInt(65)).toArray();
  }

  private byte[] createBytes() {
    byte[] bytes = new byte[random.nextInt(257)];
    random.nextBytes(bytes);
    return bytes;
  }

  private MediaType createMediaType() {
    return MediaType.fromText(List.of("", "text/html", "a/literal").get(random.nextInt(3)));
  }

  @Test
  void operationsRoundTrip() {
    for (int round = 0; round < 100; round++) {
      var tag = new RecordTag(random.nextLong(), random.nextInt());
      var precondition = new Precondition(createVersions(), createVersions());
      var key =
          round % 2 == 0
              ? null
              : new IdempotencyKey(random.nextLong(), random.nextInt(), random.nextLong());
      var deadline = new ClusterDeadline(clock, new ClusterTime(-round, round));
      for (Operation operation :
          List.of(
              new Operation.Fetch(tag, precondition, random.nextBoolean()),
              new Operation.Fetch(tag, precondition, false, random.nextInt(1 << 20)),
              new Operation.Store(
                  tag, precondition, key, createBytes(), createBytes(), createMediaType()),
              new Operation.Store(
                  tag,
                  precondition,
                  key,
                  createBytes(),
                  createBytes(),
                  createMediaType(),
                  deadline),
              new Operation.Fetch(tag, precondition, true, Operation.MAX_BODY_BYTES, true),
              new Operation.Delete(tag, precondition, key, deadline),
              new Operation.Delete(tag, precondition, key))) {
        OperationCodec.writeOperation(buffer, operation);
        assertThat(OperationCodec.readOperation(buffer, OperationCodec.getBody(operation), clock))
            .usingRecursiveComparison()
            .withStrictTypeChecking()
            .isEqualTo(operation);
      }
    }
  }

  @Test
  void outcomesRoundTrip() {
    for (Outcome.RefusalCause cause : Outcome.RefusalCause.values()) {
      for (Outcome outcome :
          List.of(
              new Outcome.Found(random.nextLong(), createBytes(), createBytes(), createMediaType()),
              new Outcome.Metadata(random.nextLong(), random.nextInt(), createMediaType()),
              new Outcome.Metadata(random.nextLong(), random.nextInt(), null),
              new Outcome.NotModified(random.nextLong()),
              new Outcome.NotFound(),
              new Outcome.NotFound(-7),
              new Outcome.Stored(random.nextLong(), random.nextBoolean()),
              new Outcome.Deleted(),
              new Outcome.Deleted(new WriteEffect(false, 1, 2, 3, 4)),
              new Outcome.Stored(5, true, WriteEffect.REPEATED),
              new Outcome.PreconditionFailed(),
              new Outcome.IdempotencyConflict(),
              new Outcome.Refused(cause),
              new Outcome.Unknown())) {
        OperationCodec.writeOutcome(buffer, outcome);
        assertThat(OperationCodec.readOutcome(buffer, OperationCodec.getBody(outcome)))
            .usingRecursiveComparison()
            .withStrictTypeChecking()
            .isEqualTo(outcome);
      }
    }
  }
}
