package com.vadelma.vault.cli;

import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.deployment.Deployment;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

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

  @Command(
      name = "revoke",
      description = {
        "Make all members refuse the present and earlier certificates of each NAME, and write a new"
            + " key and certificate into its bundle.",
        "Exit code: 0 if all other members confirm it, 7 if some do not, 1 if only the bundles have"
            + " the list."
      })
  int revokeCertificates(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--removed",
              description = "NAME is no longer in the topology, and gets no new key.")
          boolean isRemoved,
      @Parameters(paramLabel = "NAME", arity = "1..*", description = "A gateway or provider node.")
          List<String> names)
      throws IOException {
    Deployment deployment = directory.openDeployment();
    deployment.writeBundles();
    checkNames(deployment, names, isRemoved);
    try (var publisher = new RevocationPublisher(deployment, names)) {
      try {
        publisher.mergeClusterList();
      } catch (VaultException e) {
        System.err.println(
            "No gateway answers. The bundles get the revocation; when the cluster runs, "
                + "run 'vadelma certificates publish'.");
      }
      deployment.getRevocations().revokeCertificates(names);
      deployment.writeBundles();
      if (!isRemoved) {
        names.forEach(
            name -> System.out.println(deployment.getBundleDirectory(name).resolve("tls")));
        System.err.println(
            "Copy the files in each directory to its node, unless the node runs from this"
                + " directory.");
      }
      try {
        return reportDistribution(
            publisher.publishList().stream().filter(name -> !names.contains(name)).toList());
      } catch (VaultException e) {
        throw new IOException(
            "the bundles have the revocation, but no gateway confirmed it; run 'vadelma"
                + " certificates publish': "
                + e.getMessage(),
            e);
      }
    }
  }

  @Command(
      name = "publish",
      description = {
        "Send the revocation list to all members again. It is safe to repeat.",
        "Exit code: 0 if all members confirm it, 7 if some do not, 5 if no gateway takes the list."
      })
  int publishRevocations(@Mixin DirectoryOption directory) throws IOException {
    try (var publisher = new RevocationPublisher(directory.openDeployment(), List.of())) {
      return reportDistribution(publisher.publishList());
    }
  }

  /**
   * Refuses a name outside the topology without {@code --removed}, and one inside it with that
   * option. A misspelled name would otherwise revoke nothing.
   */
  private static void checkNames(Deployment deployment, List<String> names, boolean isRemoved) {
    List<String> memberNames =
        ClusterFile.read(deployment.getClusterFile()).nodes().stream()
            .map(ClusterFile.Node::name)
            .toList();
    for (String name : names) {
      if (isRemoved && memberNames.contains(name)) {
        throw new ConfigException(name + " is in the topology; omit --removed");
      }
      if (!isRemoved && !memberNames.contains(name)) {
        throw new ConfigException(
            "the topology has no node '%s' with a certificate; give one of %s, or add --removed"
                .formatted(name, memberNames));
      }
    }
  }

  private static int reportDistribution(List<String> pendingMembers) {
    System.err.println(RevocationPublisher.describeDistribution(pendingMembers));
    return pendingMembers.isEmpty() ? ExitCode.OK : ExitCode.DEGRADED;
  }
}
