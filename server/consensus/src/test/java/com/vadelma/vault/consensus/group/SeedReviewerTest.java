package com.vadelma.vault.consensus.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.consensus.GroupStatus.Role;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.consensus.ratis.MemberState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeedReviewerTest {
  private static final MemberState SEEDED = createState(-1, List.of());

  private final Map<String, MemberState> states =
      new HashMap<>(Map.of("g0", MemberState.UNKNOWN, "g1", SEEDED));

  private static MemberState createState(long lastIndex, List<String> members) {
    long term = lastIndex < 0 ? 0 : 2;
    TermIndex threshold = GroupStorage.FIRST_ENTRY;
    return new MemberState(
        true,
        Role.WAITING,
        term,
        term,
        lastIndex,
        -1,
        -1,
        null,
        members,
        List.of(),
        false,
        false,
        threshold.getTerm(),
        threshold.getIndex());
  }

  private static GroupStorage seedGroup(Path directory) throws IOException {
    var seed = new GroupSeeder.Seed(output -> output.write(1), 1, 0);
    GroupSeeder.seedMember(directory, 0, List.of("g0", "g1", "g2"), seed, Instant.now());
    return GroupStorage.locateGroup(directory, 0);
  }

  @Test
  void seededMajoritySufficesWhereNoSubstituteCanExist(@TempDir Path directory) throws IOException {
    assertThat(new SeedReviewer(seedGroup(directory), 3).reviewStates(states, false)).isTrue();
  }

  @Test
  void seededMajorityOfThePlacementDoesNotReplaceAGroupOfSubstitutes(@TempDir Path directory)
      throws IOException {
    GroupStorage storage = seedGroup(directory);
    var reviewer = new SeedReviewer(storage, 5);
    assertThat(reviewer.reviewStates(states, false)).isFalse();

    List<String> members = List.of("g2", "g3", "g4");
    var intact = createState(9, members);
    members.forEach(name -> states.put(name, intact));

    assertThat(reviewer.reviewStates(states, true)).isTrue();
    assertThat(storage.getSeedFile()).doesNotExist();
    assertThat(storage.getCheckpointFile()).doesNotExist();
  }
}
