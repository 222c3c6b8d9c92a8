package com.vadelma.vault.migration.converter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.GatewayMember;
import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.consensus.ratis.StoredLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConversionPlanTest {
  private static final List<String> MEMBERS = List.of("g0", "g1", "g2");
  private static final Membership MEMBERSHIP =
      new Membership(
          1,
          Stream.of("g0", "g1", "g2", "g3")
              .map(name -> new GatewayMember(name, name, 1, 2, 3, false))
              .toList(),
          List.of());

  @Test
  void higherTermWinsOverLongerLog() throws IOException {
    ConversionPlan plan = createPlan(false, createLog(2, 90), createLog(2, 80), createLog(3, 70));
    assertThat(plan.shards().getFirst().members()).hasSize(3).first().isEqualTo("g2");
    assertThat(plan.shards()).allMatch(ConversionPlan.ShardPlan::hasLogMajority);
  }

  @Test
  void equalLogsSpreadTheShards() throws IOException {
    ConversionPlan plan = createPlan(false, createLog(2, 9), createLog(2, 9), createLog(2, 9));
    assertThat(plan.shards())
        .extracting(shard -> shard.members().getFirst())
        .containsExactlyInAnyOrderElementsOf(MEMBERS);
  }

  @Test
  void minorityOfIntactLogsNeedsTheBackupOption() throws IOException {
    var damaged = new StoredLog.Summary(2, 5, MEMBERS, List.of(), false);
    assertThatThrownBy(() -> createPlan(false, createLog(2, 9), damaged))
        .hasMessageContaining("--from-backup");
    assertThat(createPlan(true, createLog(2, 9), damaged).shards())
        .noneMatch(ConversionPlan.ShardPlan::hasLogMajority);
  }

  @Test
  void jointConfigurationNeedsBothMajorities() {
    var joint = new StoredLog.Summary(2, 9, MEMBERS, List.of("g1", "g2", "g3"), true);
    assertThatThrownBy(() -> createPlan(false, joint, joint)).hasMessageContaining("no majority");
  }

  @Test
  void committedPlanRefusesALogThatHasGrown() throws IOException {
    ConversionPlan plan = createPlan(false, createLog(2, 9), createLog(2, 8));
    plan.checkLogsAreConverted(createReports(createLog(2, 9), createLog(2, 8)));
    assertThatThrownBy(() -> plan.checkLogsAreConverted(createReports(createLog(3, 9))))
        .hasMessageContaining("gateway g0 has changed shard 0");
  }

  private static StoredLog.Summary createLog(long term, long index) {
    return new StoredLog.Summary(term, index, MEMBERS, List.of(), true);
  }

  private static ConversionPlan createPlan(boolean allowsBackup, StoredLog.Summary... logs)
      throws IOException {
    var options = new ConversionOptions(PadFormat.FULL, 1.5, allowsBackup, false, 0);
    return ConversionPlan.createPlan(MEMBERSHIP, 3, 3, options, createReports(logs));
  }

  /** Gateway N has the log N for each of three shards. */
  private static List<GatewayReport> createReports(StoredLog.Summary... logs) {
    return IntStream.range(0, logs.length)
        .mapToObj(
            index ->
                new GatewayReport(
                    "g" + index, "", Map.of(0, logs[index], 1, logs[index], 2, logs[index]), null))
        .toList();
  }
}
