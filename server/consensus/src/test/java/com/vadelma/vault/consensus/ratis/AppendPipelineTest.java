package com.vadelma.vault.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.ratis.AppendPipeline.SentRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class AppendPipelineTest {
  private final List<Long> sentIndexes = new ArrayList<>();
  private int failureCount;
  private boolean isBroken;
  private final AppendPipeline pipeline = new AppendPipeline(this::sendEntry, () -> failureCount++);

  @Test
  void sendsConsecutiveEntriesWithoutRepliesUpToTheLimit() {
    pipeline.addFirstRequest(createRequest(1), true);
    for (int attempt = 0; attempt < 10; attempt++) {
      pipeline.sendNextRequest();
    }
    assertThat(sentIndexes).containsExactly(2L, 3L, 4L);

    assertThat(pipeline.completeRequest(true)).isEqualTo(createRequest(2));
    pipeline.sendNextRequest();
    assertThat(sentIndexes).containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void sendsNothingWhileEmptyOrDisabled() {
    pipeline.addFirstRequest(createRequest(1), true);
    assertThat(pipeline.completeRequest(true)).isNull();
    pipeline.sendNextRequest();
    pipeline.addFirstRequest(createRequest(2), true);
    pipeline.discardRequests();
    pipeline.sendNextRequest();
    pipeline.addFirstRequest(createRequest(2), false);
    pipeline.sendNextRequest();
    assertThat(sentIndexes).isEmpty();
  }

  @Test
  void reportsFailedWriteAndStopsSending() {
    pipeline.addFirstRequest(createRequest(1), true);
    isBroken = true;
    pipeline.sendNextRequest();
    isBroken = false;
    pipeline.sendNextRequest();
    assertThat(failureCount).isEqualTo(1);
    assertThat(sentIndexes).isEmpty();
  }

  private SentRequest sendEntry(TermIndex previous) throws IOException {
    if (isBroken) {
      throw new IOException("connection reset");
    }
    sentIndexes.add(previous.getIndex() + 1);
    return createRequest(previous.getIndex() + 1);
  }

  private static SentRequest createRequest(long index) {
    return new SentRequest(TermIndex.valueOf(1, index), true, 0);
  }
}
