package com.vadelma.vault.cli;

import com.vadelma.vault.deployment.Deployment;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "certificates", description = "Manage the nodes' TLS certificates.")
final class CertificatesCommand {
  @Command(
      name = "renew",
      description = {
        "Issue each node a new certificate, valid for the topology's certificate_days.",
        "A running node loads its tls/node.pem by itself."
      })
  void renewCertificates(@Mixin DirectoryOption directory) throws IOException {
    Deployment deployment = directory.openDeployment();
    deployment.renewCertificates().forEach(System.out::println);
    System.err.println(
        "Copy each file to its node, unless the node runs from this directory."
            + " 'vadelma status' shows the expiry of the certificates in use.");
  }
}
