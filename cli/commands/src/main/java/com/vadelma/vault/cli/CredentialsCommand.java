package com.vadelma.vault.cli;

import com.vadelma.vault.cli.transfer.StandardStreams;
import com.vadelma.vault.client.OutcomeUnknownException;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.access.AdminReset;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.Grant;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.ListedGrant;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "credentials", description = "Issue, list and revoke the callers' tokens.")
final class CredentialsCommand {
  static final String PATH = "/v1/admin/credentials";

  @Command(name = "issue", description = "Print a new token. It cannot be shown again.")
  void issueCredential(
      @Parameters(paramLabel = "NAME", description = "The caller's name in the audit log.")
          String name,
      @Option(
              names = "--rights",
              required = true,
              split = ",",
              paramLabel = "RIGHT",
              description = "Any of read, write, delete, export, monitor and admin.")
          Set<Right> rights,
      @Option(
              names = "--id-prefix",
              paramLabel = "PREFIX",
              description =
                  "Allow only ids that start with PREFIX. One without final punctuation, such as"
                      + " east, allows east and east/..., but not eastlake/... Repeatable.")
          @Nullable List<String> idPrefixes,
      @Option(
              names = "--byte-prefixes",
              description = "Let each PREFIX end within a name, so that east allows eastlake/...")
          boolean bytePrefixes,
      @Option(
              names = "--rate",
              paramLabel = "N",
              description = "Allow N requests a second at each gateway (default: no limit).")
          int requestsPerSecond,
      @Option(
              names = "--expires",
              paramLabel = "WHEN",
              description =
                  "A time such as 2030-01-31T12:00:00Z, or a lifetime such as 90d, 12h, 30m or 45s"
                      + " (default: never).")
          @Nullable String expiry,
      @Mixin ClusterOption cluster)
      throws IOException {
    var grant =
        new Grant(
            name,
            rights,
            idPrefixes,
            requestsPerSecond,
            expiry == null ? null : resolveExpiry(expiry),
            bytePrefixes ? true : null);
    String token;
    try (VaultClient client = cluster.openClient()) {
      token = new CredentialChanges(client).issueCredential(grant);
    } catch (OutcomeUnknownException e) {
      // A credential of this name may be another administrator's, so it is not revoked here.
      throw e.withContext(
          "an attempt had no result, so credential %s may exist without a known token; unless it is someone else's, run 'vadelma credentials revoke %s' and issue it again"
              .formatted(name, name));
    }
    try {
      StandardStreams.printLine(token);
      StandardStreams.syncStandardOutput();
    } catch (IOException e) {
      throw new IOException(e.getMessage() + "; " + revokeUnwrittenToken(name, cluster), e);
    }
  }

  private static String resolveExpiry(String expiry) {
    if (!expiry.matches("[0-9]{1,9}[dhms]")) {
      return expiry;
    }
    return Instant.now()
        .plus(Duration.parse((expiry.endsWith("d") ? "P" : "PT") + expiry))
        .truncatedTo(ChronoUnit.MILLIS)
        .toString();
  }

  @Command(
      name = "reset-admin",
      description = {
        "Print a new token with all rights, and revoke the old one of that name.",
        "It needs no token. Run it on the machine of a running gateway."
      })
  int resetAdmin(
      @Parameters(paramLabel = "BUNDLE", description = "That gateway's bundle directory.")
          Path bundle,
      @Option(
              names = "--name",
              paramLabel = "NAME",
              defaultValue = "admin",
              description = "The credential's name (default: admin).")
          String name)
      throws IOException, InterruptedException {
    AdminReset.Result result = AdminReset.requestReset(GatewayConfig.load(bundle), name);
    StandardStreams.printLine(result.token());
    StandardStreams.syncStandardOutput();
    if (result.isConfirmed()) {
      return ExitCode.OK;
    }
    System.err.println(
        "vadelma: the new token works, but too few gateways or providers confirmed the change, so"
            + " a recovery could restore the old one; repeat the command when 'vadelma status'"
            + " reaches them");
    return ExitCode.OUTCOME_UNKNOWN;
  }

  /** Revokes a credential whose only token is lost, and returns the result and the next step. */
  private static String revokeUnwrittenToken(String name, ClusterOption cluster) {
    try {
      sendRevocation(name, cluster);
      return "credential " + name + " is revoked, so issue it again with a writable output";
    } catch (IOException | VaultException e) {
      return "revoking the credential failed too (%s); run 'vadelma credentials revoke %s'"
          .formatted(e.getMessage(), name);
    }
  }

  private static void sendRevocation(String name, ClusterOption cluster) throws IOException {
    try (VaultClient client = cluster.openClient()) {
      new CredentialChanges(client).revokeCredential(name);
    }
  }

  @Command(name = "list", description = "Print one line of JSON for each credential.")
  void listCredentials(@Mixin ClusterOption cluster) throws IOException {
    try (VaultClient client = cluster.openClient()) {
      for (ListedGrant grant : new CredentialChanges(client).fetchListing().credentials()) {
        System.out.println(Json.toText(grant));
        grant
            .describeUnsafePrefixes()
            .ifPresent(text -> System.err.println("vadelma: warning: " + text));
      }
    }
  }

  @Command(name = "revoke", description = "Make a token invalid at every gateway.")
  void revokeCredential(
      @Parameters(paramLabel = "NAME", description = "The name given when it was issued.")
          String name,
      @Mixin ClusterOption cluster)
      throws IOException {
    sendRevocation(name, cluster);
    System.out.println("Credential " + name + " is revoked.");
  }
}
