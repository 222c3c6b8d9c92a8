package com.vadelma.vault.gateway.http;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.access.Authenticator;
import com.vadelma.vault.gateway.access.Caller;
import com.vadelma.vault.gateway.audit.AuditLog;
import com.vadelma.vault.gateway.routing.MemoryBudget;
import com.vadelma.vault.shard.api.Requester;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the HTTP API takes from the rest of the gateway.
 *
 * @param keyring used only for keyed hashes, which no rotation changes
 * @param credentialsCurrent whether this gateway has lately compared its credentials with enough
 *     others to know of every revocation
 */
public record ApiEnvironment(
    Keyring keyring,
    Authenticator authenticator,
    BooleanSupplier credentialsCurrent,
    AuditLog auditLog,
    MemoryBudget budget,
    RequestMetrics metrics) {
  public ApiEnvironment {
    keyring = keyring.retainIndexSecretOnly();
  }

  Requester selectRequester(@Nullable Caller caller, boolean isBulk) {
    if (caller == null) {
      return Requester.DEFAULT;
    }
    return isBulk ? caller.getRequester().toBulk() : caller.getRequester();
  }
}
