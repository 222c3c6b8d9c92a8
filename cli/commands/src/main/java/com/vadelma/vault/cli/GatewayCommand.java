package com.vadelma.vault.cli;

import com.vadelma.vault.gateway.GatewayMain;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "gateway", description = "Run one gateway in the foreground. SIGTERM drains it.")
final class GatewayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BUNDLE", description = "The gateway's bundle directory.")
  private String bundleDirectory = "";

  @Override
  public Integer call() throws Exception {
    GatewayMain.main(new String[] {bundleDirectory});
    return ExitCode.OK;
  }
}
