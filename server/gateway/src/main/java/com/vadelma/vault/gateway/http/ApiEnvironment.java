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
 * @param isolatesRequesters false with the paged engine, whose shards have one queue for all
 */
public record ApiEnvironment(
    Keyring keyring,
    Authenticator authenticator,
    BooleanSupplier credentialsCurrent,
    AuditLog auditLog,
    MemoryBudget budget,
    RequestMetrics metrics,
    boolean isolatesRequesters) {
  public ApiEnvironment {
    keyring = keyring.retainIndexSecretOnly();
  }

  Requester selectRequester(@Nullable Caller caller, boolean isBulk) {
    if (caller == null || !isolatesRequesters) {
      return Requester.DEFAULT;
    }
    return isBulk ? caller.getRequester().toBulk() : caller.getRequester();
  }
}
