package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.endpoints.IssuerRoutes.ListedIssuer;
import com.vadelma.vault.gateway.endpoints.IssuerRoutes.Listing;
import com.vadelma.vault.gateway.http.Route;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "issuers", description = "Accept the JWTs of identity providers.")
final class IssuersCommand {
  private static final String PATH = "/v1/admin/issuers";

  @Command(name = "set", description = "Add an issuer, or replace all its settings.")
  void setIssuer(
      @Parameters(paramLabel = "NAME", description = "Its name in the audit log.") String name,
      @Parameters(
              paramLabel = "FILE",
              description = "JSON with issuer, audience, and jwks_uri or jwks.")
          Path file,
      @Mixin ClusterOption cluster)
      throws IOException {
    ApiRequest request = ApiRequest.of("PUT", formatPath(name)).withBody(Files.readAllBytes(file));
    try (VaultClient client = cluster.openClient()) {
      String version = Long.toString(fetchListing(client).version());
      byte[] body =
          client.call(request.withHeader(Route.EXPECTED_VERSION_HEADER, version)).getBody();
      System.out.println("Issuer " + name + " is set.");
      printKeyError(Json.fromBytes(body, ListedIssuer.class));
    }
  }

  @Command(name = "list", description = "Print one line of JSON for each issuer.")
  void listIssuers(@Mixin ClusterOption cluster) throws IOException {
    try (VaultClient client = cluster.openClient()) {
      for (ListedIssuer issuer : fetchListing(client).issuers()) {
        System.out.println(Json.toText(issuer));
        printKeyError(issuer);
      }
    }
  }

  @Command(name = "remove", description = "Make an issuer's tokens invalid at every gateway.")
  void removeIssuer(
      @Parameters(paramLabel = "NAME", description = "The name given when it was set.") String name,
      @Mixin ClusterOption cluster)
      throws IOException {
    try (VaultClient client = cluster.openClient()) {
      client.call(ApiRequest.of("DELETE", formatPath(name)));
    }
    System.out.println("Issuer " + name + " is removed.");
  }

  private static Listing fetchListing(VaultClient client) {
    return Json.fromBytes(client.call(ApiRequest.of("GET", PATH)).getBody(), Listing.class);
  }

  private static String formatPath(String name) {
    return PATH + "/" + URLEncoder.encode(name, StandardCharsets.UTF_8);
  }

  private static void printKeyError(ListedIssuer issuer) {
    if (issuer.keyError() != null) {
      System.err.printf("vadelma: warning: issuer %s: %s%n", issuer.name(), issuer.keyError());
    }
  }
}
