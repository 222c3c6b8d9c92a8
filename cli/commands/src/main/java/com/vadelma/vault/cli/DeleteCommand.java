package com.vadelma.vault.cli;

import com.vadelma.vault.client.VaultClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete one record.")
final class DeleteCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "Deleting an absent record succeeds.")
  private String id = "";

  @Mixin private ConditionOptions condition = new ConditionOptions();
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    try (VaultClient client = cluster.openClient()) {
      client.delete(id, condition.toWriteOptions(false));
    }
    return ExitCode.OK;
  }
}
