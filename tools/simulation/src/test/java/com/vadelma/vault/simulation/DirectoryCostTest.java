package com.vadelma.vault.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class DirectoryCostTest {
  @Test
  void everyCheckpointRestoresAllRecordsOfItsShard() throws IOException, InterruptedException {
    var command = new DirectoryCostCommand();
    command.recordCount = 20_000;
    command.shardCount = 2;
    assertThat(command.measureCosts().get("restored_records").getSum()).isEqualTo(20_000);
  }
}
