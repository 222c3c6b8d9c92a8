package com.vadelma.vault.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.deployment.SettingsOverrides;
import com.vadelma.vault.provider.ShareReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SeededSharesTest {
  private static final int PAGE_BYTES = 4608;

  @Test
  void providersStoreMostSharesAsSeedsAndRecordsSurviveRestart() throws IOException {
    var settings = new ShardSettings(PAGE_BYTES, 3, 6000, 86_400, 60, 64, 16);
    var overrides =
        new SettingsOverrides(
            Map.of("pad_seed_bytes", BigDecimal.valueOf(ShardSettings.PAD_SEED_BYTES)));
    try (var cluster =
        TestCluster.start(
            TestCluster.createOptions()
                .setShardCount(1)
                .setShardSettings(settings)
                .overrideSettings(overrides))) {
      var records = new HashMap<>(TestCluster.generateRecords("small", 1000, 2000, 1));
      records.putAll(TestCluster.generateRecords("large", 3, 50_000, 2));
      cluster.storeRecords(records);
      cluster.nodes.killAll();

      try (var reader = ShareReader.open(cluster.nodes.getDataDirectory("p0-n0"))) {
        var countsByLength =
            reader.listShares().stream()
                .collect(
                    Collectors.groupingBy(ShareReader.StoredShare::length, Collectors.counting()));
        int seedItemBytes = ShardSettings.PAD_SEED_BYTES + ShareAuthenticator.MAC_BYTES;
        assertThat(countsByLength).containsOnlyKeys(PAGE_BYTES, seedItemBytes);
        assertThat(countsByLength.get(seedItemBytes)).isGreaterThan(countsByLength.get(PAGE_BYTES));
      }

      cluster.restoreNodes();
      cluster.assertRecords(records);
    }
  }
}
