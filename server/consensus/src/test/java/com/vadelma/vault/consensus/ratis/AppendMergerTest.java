package com.vadelma.vault.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.consensus.transport.PeerConnection.Frame;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class AppendMergerTest {
  @Test
  void joinsConsecutiveEntriesAndKeepsTheHighestCommitIndex() throws IOException {
    AppendEntriesRequestProto merged =
        AppendMerger.mergeFrames(
            List.of(createAppend(2, 5, 5, 3), createAppend(2, 5, 7, 4), createAppend(2, 7, 8, -1)));
    assertThat(merged.toByteArray()).isEqualTo(createAppend(2, 5, 8, 4).payload());
  }

  @Test
  void rejectsGapOverlapAndOtherTermShardOrType() {
    Frame first = createAppend(2, 5, 7, -1);
    byte[] continuation = createAppend(2, 7, 8, -1).payload();
    for (Frame second :
        List.of(
            createAppend(2, 8, 9, -1),
            createAppend(2, 6, 8, -1),
            createAppend(3, 7, 8, -1),
            new Frame(FrameType.APPEND_ENTRIES, 1, continuation),
            new Frame(FrameType.STATUS, 0, continuation))) {
      assertThatThrownBy(() -> AppendMerger.mergeFrames(List.of(first, second)))
          .isInstanceOf(ProtocolException.class);
    }
  }

  private static Frame createAppend(
      long leaderTerm, long previousIndex, long lastIndex, long commitIndex) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(leaderTerm)
            .setLeaderCommit(commitIndex)
            .setPreviousLog(TermIndex.valueOf(1, previousIndex).toProto());
    for (long index = previousIndex + 1; index <= lastIndex; index++) {
      request.addEntries(LogEntryProto.newBuilder().setTerm(1).setIndex(index));
    }
    return new Frame(FrameType.APPEND_ENTRIES, 0, request.build().toByteArray());
  }
}
