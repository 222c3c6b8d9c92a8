package com.vadelma.vault.gateway.http;

import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.gateway.access.Authenticator;
import com.vadelma.vault.gateway.audit.AuditLog;
import com.vadelma.vault.gateway.routing.MemoryBudget;
import java.util.function.BooleanSupplier;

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
}
