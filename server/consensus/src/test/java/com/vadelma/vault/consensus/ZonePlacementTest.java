package com.vadelma.vault.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.ZoneLayout;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a layout such as "aabbcc", letter N is the zone of gateway N. */
class ZonePlacementTest {
  @Test
  void noZoneHoldsAMajorityInAnyAcceptedLayout() {
    var random = new Random(1);
    int acceptedCount = 0;
    for (int round = 0; round < 2000; round++) {
      var layout = new StringBuilder();
      random
          .ints(random.nextInt(3, 20), 'a', 'c' + random.nextInt(5))
          .forEach(layout::appendCodePoint);
      Membership membership = createMembership(layout.toString());
      ZoneLayout zones = membership.getZoneLayout();
      int replicaCount = random.nextBoolean() ? 3 : 5;
      if (zones.findShortage(replicaCount).isPresent()) {
        continue;
      }
      acceptedCount++;
      int maxZoneCount = zones.groupGatewaysByZone().size() >= replicaCount ? 1 : 2;
      for (List<String> members : placeShards(membership, random.nextInt(1, 33), replicaCount)) {
        assertThat(members).hasSize(replicaCount).doesNotHaveDuplicates();
        assertThat(zones.countLargestZone(members))
            .as("%s in %s", members, layout)
            .isLessThanOrEqualTo(maxZoneCount);
      }
    }
    assertThat(acceptedCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @CsvSource({
    "aabbcc, 6, 3",
    "abcabc, 12, 3",
    "aaaabbbbcccc, 12, 3",
    "aabbccdd, 8, 3",
    "aabbccddee, 20, 5"
  })
  void equalZonesGetEvenLoadsAndTheLeadersOfAClusterWithoutZones(
      String layout, int shardCount, int replicaCount) {
    Membership membership = createMembership(layout);
    List<List<String>> groups = placeShards(membership, shardCount, replicaCount);

    List<String> replicas = groups.stream().flatMap(List::stream).toList();
    IntSummaryStatistics loads =
        membership.listGatewayNames().stream()
            .mapToInt(name -> Collections.frequency(replicas, name))
            .summaryStatistics();
    assertThat(loads.getMax()).isLessThanOrEqualTo((int) loads.getAverage() + 1);
    for (int shard = 0; shard < shardCount; shard++) {
      assertThat(groups.get(shard)).startsWith("g" + shard % layout.length());
    }
  }

  @Test
  void eachOfSixteenShardsHasAStandbyInAnotherZoneThanItsLeader() {
    Membership membership = createMembership("abcabcabcabcabcabca");
    List<String> standbys = List.of("g16", "g17", "g18");

    List<List<String>> groups = placeShards(membership, 16, 3);

    assertThat(groups).allMatch(members -> standbys.contains(members.get(1)));
    List<String> replicas = groups.stream().flatMap(List::stream).toList();
    assertThat(standbys).allMatch(name -> Collections.frequency(replicas, name) <= 6);
  }

  @Test
  void splitWithoutStandbysMovesNoReplica() {
    Membership membership = createMembership("aabbcc");
    assertThat(placeShards(membership, 18, 3).subList(0, 6))
        .isEqualTo(placeShards(membership, 6, 3));
  }

  private static List<List<String>> placeShards(
      Membership membership, int shardCount, int replicaCount) {
    return IntStream.range(0, shardCount)
        .mapToObj(shard -> Placement.selectMembers(membership, shard, shardCount, replicaCount))
        .toList();
  }

  private static Membership createMembership(String layout) {
    return new Membership(
        1,
        IntStream.range(0, layout.length())
            .mapToObj(
                index ->
                    new GatewayMember(
                        "g" + index, "host", 0, 0, 0, false, "" + layout.charAt(index)))
            .toList(),
        List.of());
  }
}
