package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PageCostTest {
  @Test
  void recordsThatFillAPageCostOnePagePerStoreAndMiss() {
    Map<String, Double> costs = measureCosts("--uniform --record-bytes 441 --without CACHE");
    assertThat(costs.get("pages.stores")).isCloseTo(0.23, withinPercentage(10));
    assertThat(costs.get("pages.missed_records")).isCloseTo(0.76, withinPercentage(10));
    assertThat(costs.get("pages.colocated_entries")).isZero();
    assertThat(costs.get("failed_operations")).isZero();
  }

  private static Map<String, Double> measureCosts(String options) {
    String smallStore =
        "--records 5000 --shards 1 --rate 17000 --set page_bytes=512 --set relocation_floor=20 ";
    return CommandLine.populateCommand(new PageCostCommand(), (smallStore + options).split(" "))
        .measureCosts();
  }
}
