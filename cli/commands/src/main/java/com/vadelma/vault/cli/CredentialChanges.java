package com.vadelma.vault.cli;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.OutcomeUnknownException;
import com.vadelma.vault.client.PreconditionFailedException;
import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.Grant;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.IssuedToken;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.ListedGrant;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.Listing;
import com.vadelma.vault.gateway.http.Route;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Issues and revokes credentials with requests that are tied to a listing, so that a repeated or
 * delayed copy of one changes nothing.
 */
final class CredentialChanges {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int SEED_BYTES = 32;

  private final VaultClient client;
  private final long startNanos = System.nanoTime();

  CredentialChanges(VaultClient client) {
    this.client = client;
  }

  Listing fetchListing() {
    return Json.fromBytes(
        client.call(ApiRequest.of("GET", CredentialsCommand.PATH)).getBody(), Listing.class);
  }

  /** Returns the token. */
  String issueCredential(Grant grant) {
    ApiRequest request =
        ApiRequest.of("POST", CredentialsCommand.PATH).withBody(Json.toBytes(grant));
    while (true) {
      Listing listing = fetchListing();
      Long version = listing.version();
      try {
        ApiRequest attempt =
            version == null
                ? request
                : request.withHeader(Route.TOKEN_SEED_HEADER, generateSeed(version));
        return Json.fromBytes(client.call(attempt).getBody(), IssuedToken.class).token();
      } catch (PreconditionFailedException e) {
        waitForNewerListing(e);
      } catch (OutcomeUnknownException e) {
        if (e.getStatus() != 412) {
          throw e;
        }
        if (mayHaveBeenIssuedSince(listing, grant.name())) {
          throw e.withContext("it may have been issued and then revoked by another administrator");
        }
      }
    }
  }

  private boolean mayHaveBeenIssuedSince(Listing earlier, String name) {
    try {
      return mayHaveBeenIssuedBetween(earlier, fetchListing(), name);
    } catch (RefusedException _) {
      return true;
    }
  }

  /**
   * Returns false only if each version since {@code earlier} is a visible change of another name.
   */
  static boolean mayHaveBeenIssuedBetween(Listing earlier, Listing current, String name) {
    long changeCount =
        Stream.concat(
                current.credentials().stream()
                    .filter(each -> !earlier.credentials().contains(each)),
                earlier.credentials().stream()
                    .filter(each -> !current.credentials().contains(each)))
            .map(ListedGrant::name)
            .filter(changedName -> !changedName.equals(name))
            .distinct()
            .count();
    return changeCount == 0
        || earlier.version() == null
        || current.version() == null
        || current.version() - earlier.version() != changeCount;
  }

  private static String generateSeed(long version) {
    byte[] secret = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(secret);
    return version + "-" + HexFormat.of().formatHex(secret);
  }

  void revokeCredential(String name) {
    ApiRequest request =
        ApiRequest.of(
            "DELETE",
            CredentialsCommand.PATH + "/" + URLEncoder.encode(name, StandardCharsets.UTF_8));
    while (true) {
      Listing listing = fetchListing();
      Optional<ListedGrant> listed = findGrant(listing, name);
      // An unlisted name is sent too, because the listing may be outdated. It then gets 409.
      String id = listed.isEmpty() ? "none" : listed.get().id();
      try {
        client.call(id == null ? request : request.withHeader(Route.CREDENTIAL_ID_HEADER, id));
        return;
      } catch (VaultException e) {
        // A retry, by the client or by a proxy, gets 404 if the first attempt took effect.
        if (listed.isPresent() && e.getStatus() == 404 && isRevokedSince(listing, name)) {
          return;
        }
        if (listed.isPresent()
            || e.getStatus() != 409
            || !(e instanceof RefusedException refusal)) {
          throw e;
        }
        waitForNewerListing(refusal);
      }
    }
  }

  private static Optional<ListedGrant> findGrant(Listing listing, String name) {
    return listing.credentials().stream().filter(each -> each.name().equals(name)).findAny();
  }

  private boolean isRevokedSince(Listing earlier, String name) {
    Listing current;
    try {
      current = fetchListing();
    } catch (RefusedException _) {
      // The revocation's own failure is the one to report.
      return false;
    }
    return earlier.version() != null
        && current.version() != null
        && current.version() > earlier.version()
        && findGrant(current, name).isEmpty();
  }

  /** Throws {@code refusal} after the timeout. */
  private void waitForNewerListing(RefusedException refusal) {
    if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
      throw refusal;
    }
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_BACKOFF_NANOS));
  }
}
