package com.vadelma.vault.tools;

import com.vadelma.vault.cli.VadelmaCommand;
import com.vadelma.vault.verification.VerifyCommand;
import java.util.List;

/** Runs {@code vadelma bench} and {@code vadelma verify}, on the class path of the test tools. */
public final class ToolsMain {
  private ToolsMain() {}

  public static void main(String[] arguments) {
    VadelmaCommand.executeAndExit(List.of(BenchCommand.class, VerifyCommand.class), arguments);
  }
}
