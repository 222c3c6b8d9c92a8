package com.vadelma.vault.cli;

import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.deployment.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Write keys, certificates and one bundle per node from a topology file.")
final class InitCommand implements Callable<Integer> {
  @Option(
      names = "--topology",
      paramLabel = "FILE",
      required = true,
      description = "The topology; start from the commented topology.toml of the package.")
  private Path topologyFile = Path.of("");

  @Mixin private DirectoryOption output = new DirectoryOption();

  @Override
  public Integer call() throws IOException {
    Topology topology = Topology.read(topologyFile);
    Deployment deployment = Deployment.create(output.directory, topology);
    System.out.printf(
        """
        Wrote the bundles of %d gateways and %d storage nodes.
        1. Back up %s. It holds the keys; without them no record can be read.
        2. Copy each directory in %s to its own node only.
        3. Run 'vadelma gateway BUNDLE' or 'vadelma provider BUNDLE' there.
        4. Run 'vadelma status --cluster %s'.
        """,
        topology.listServingGateways().size(),
        topology.nodes().size(),
        deployment.getDirectory(),
        deployment.getBundleDirectory(""),
        deployment.getClusterFile());
    ConversionProgress.printRemovedSettings(deployment);
    if (topology.keyring() == null) {
      System.out.printf(
          """
          No bundle holds the keyring's passphrase, %s.
          Before step 3, copy its directory to BUNDLE/../.. on each gateway (/etc for /etc/vadelma/NAME).
          Transfer and back it up apart from the bundles and the authority directory.
          """,
          deployment.getPassphraseFile());
    }
    return ExitCode.OK;
  }
}
