package com.vadelma.vault.cli;

import com.vadelma.vault.provider.ProviderMain;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "provider", description = "Run one provider node in the foreground.")
final class ProviderCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BUNDLE", description = "The node's bundle directory.")
  private String bundleDirectory = "";

  @Override
  public Integer call() throws Exception {
    ProviderMain.main(new String[] {bundleDirectory});
    return ExitCode.OK;
  }
}
