package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.transport.PeerConnection.Frame;
import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Group commit at a follower: the append requests that arrived during one fsync share the next. The
 * reply to the merged request answers each of them, because the leader derives the match index from
 * its own request.
 */
public final class AppendMerger {
  private AppendMerger() {}

  /**
   * Returns one request with the effect of all {@code frames}.
   *
   * @throws ProtocolException if a frame is not an append that continues the one before it
   */
  public static AppendEntriesRequestProto mergeFrames(List<Frame> frames) throws IOException {
    Frame first = frames.getFirst();
    var merged = AppendEntriesRequestProto.parseFrom(first.payload()).toBuilder();
    for (Frame frame : frames.subList(1, frames.size())) {
      if (frame.type() != FrameType.APPEND_ENTRIES || frame.shard() != first.shard()) {
        throw new ProtocolException(
            "a frame with type=%s, shard=%d follows an unanswered append to shard %d"
                .formatted(frame.type(), frame.shard(), first.shard()));
      }
      var next = AppendEntriesRequestProto.parseFrom(frame.payload());
      TermIndex lastEntry =
          merged.getEntriesCount() == 0
              ? TermIndex.valueOf(merged.getPreviousLog())
              : TermIndex.valueOf(merged.getEntries(merged.getEntriesCount() - 1));
      TermIndex previous = TermIndex.valueOf(next.getPreviousLog());
      if (next.getLeaderTerm() != merged.getLeaderTerm() || !previous.equals(lastEntry)) {
        throw new ProtocolException(
            "an append with leaderTerm=%d, previous=%s follows one with leaderTerm=%d, lastEntry=%s"
                .formatted(next.getLeaderTerm(), previous, merged.getLeaderTerm(), lastEntry));
      }
      merged.addAllEntries(next.getEntriesList());
      merged.setLeaderCommit(Math.max(merged.getLeaderCommit(), next.getLeaderCommit()));
    }
    return merged.build();
  }
}
