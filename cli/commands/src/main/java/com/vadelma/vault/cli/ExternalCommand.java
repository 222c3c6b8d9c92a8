package com.vadelma.vault.cli;

import com.vadelma.vault.common.ConfigException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * The help text of a command that launcher.sh runs as another program, on that program's class
 * path.
 */
abstract class ExternalCommand implements Callable<Integer> {
  @Command(name = "gateway", description = "Run one gateway in the foreground. SIGTERM drains it.")
  static final class Gateway extends ExternalCommand {
    @Parameters(paramLabel = "BUNDLE", description = "The gateway's bundle directory.")
    String bundleDirectory = "";
  }

  @Command(name = "provider", description = "Run one provider node in the foreground.")
  static final class Provider extends ExternalCommand {
    @Parameters(paramLabel = "BUNDLE", description = "The node's bundle directory.")
    String bundleDirectory = "";
  }

  @Command(name = "bench", description = "Generate load, check every answer and report latencies.")
  static final class Bench extends ExternalCommand {}

  @Command(name = "verify", description = "Check the promises on a running cluster.")
  static final class Verify extends ExternalCommand {}

  @Override
  public Integer call() {
    throw new ConfigException(
        "this command has a class path of its own; give it as the first argument of bin/vadelma");
  }
}
