package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ratis.MemberState;
import com.vadelma.vault.consensus.ratis.VoteThreshold;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The threshold of g0, one of five members, is at index 72. */
class ThresholdReviewerTest {
  private static final List<String> MEMBERS = List.of("g0", "g1", "g2", "g3", "g4");

  private final List<String> gateways = new ArrayList<>(MEMBERS);
  @TempDir Path root;
  private ThresholdReviewer reviewer;

  @BeforeEach
  void createReviewer() throws IOException {
    readThreshold().raiseDurably(TermIndex.valueOf(1, 72));
    reviewer = new ThresholdReviewer(0, readThreshold());
  }

  @Test
  void secondRoundLowersTheThresholdToTheGreatestLog() throws IOException {
    reviewLastIndexes(60, 68, 65, 60, -1);
    assertThresholdIndex(72);

    reviewLastIndexes(60, 68, 65, 60, -1);
    assertThresholdIndex(68);
  }

  @Test
  void silentMemberKeepsTheThreshold() throws IOException {
    reviewTwice(68, 68, 68, 68);

    assertThresholdIndex(72);
  }

  @Test
  @ExpectedFailure(issue = "N-silent-gateway-keeps-threshold", message = "i:68")
  void silentGatewayWithoutAReplicaDoesNotKeepTheThreshold() throws IOException {
    gateways.add("g5");

    reviewTwice(68, 68, 68, 68, 68);

    assertThresholdIndex(68);
  }

  @Test
  void memberWithoutALogKeepsTheThreshold() throws IOException {
    reviewTwice(-1, 68, 68, 68, 68);

    assertThresholdIndex(72);
  }

  @Test
  void thresholdStillCoversLostEntriesAfterARestart() throws IOException {
    readThreshold().raiseMinimumDurably(TermIndex.valueOf(1, 70));
    createReviewer();

    reviewTwice(60, 68, 68, 68, 68);

    assertThresholdIndex(70);
  }

  private VoteThreshold readThreshold() throws IOException {
    return new VoteThreshold(root.resolve("vote-floor"));
  }

  private void assertThresholdIndex(long expectedIndex) throws IOException {
    assertThat(readThreshold()).hasToString(TermIndex.valueOf(1, expectedIndex).toString());
  }

  private void reviewTwice(long... lastIndexes) throws IOException {
    reviewLastIndexes(lastIndexes);
    reviewLastIndexes(lastIndexes);
  }

  private void reviewLastIndexes(long... lastIndexes) throws IOException {
    var states = new HashMap<String, MemberState>();
    for (long lastIndex : lastIndexes) {
      states.put(
          MEMBERS.get(states.size()),
          new MemberState(
              true,
              Role.FOLLOWER,
              1,
              lastIndex < 0 ? 0 : 1,
              lastIndex,
              -1,
              -1,
              null,
              MEMBERS,
              List.of(),
              false,
              false,
              0,
              -1));
    }
    reviewer.reviewStates("g0", states, gateways);
  }
}
