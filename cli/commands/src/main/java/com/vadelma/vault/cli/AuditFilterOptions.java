package com.vadelma.vault.cli;

import com.vadelma.vault.gateway.audit.AuditQuery;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select audit entries by credential and time. */
final class AuditFilterOptions {
  @Option(
      names = "--credential",
      paramLabel = "NAME",
      description = "Only the requests of credentials with this name.")
  private @Nullable String caller;

  @Option(
      names = "--credential-id",
      paramLabel = "HEX",
      description =
          "Only those of one credential, as audit entries name it. A reissued name has a new id.")
  private @Nullable String credentialId;

  @Option(
      names = "--end-user",
      paramLabel = "USER",
      description = "Only the requests with this Vadelma-End-User header.")
  private @Nullable String endUser;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Only from TIME on, such as 2027-01-07T10:15Z or 2027-01-07T12:15+02:00.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Only before TIME.")
  private @Nullable String to;

  AuditQuery createQuery(
      @Nullable Set<String> ids, @Nullable Set<String> idHashes, boolean writesOnly) {
    var query = new AuditQuery(ids, idHashes, caller, credentialId, endUser, from, to, writesOnly);
    query.checkTimeRange();
    return query;
  }
}
