package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.gateway.http.Problem;
import com.vadelma.vault.gateway.http.ProblemException;

/** A document's value is committed at the gateways, but too few providers hold its backup. */
public final class BackupFailedException extends ProblemException {
  private static final long serialVersionUID = 1;

  BackupFailedException(String risk) {
    super(
        Problem.OUTCOME_UNKNOWN,
        risk
            + " until two providers are reachable. Restore the providers, or save a gateway's"
            + " bundle again.");
  }
}
