package com.vadelma.vault.cli;

import com.vadelma.vault.gateway.audit.AuditQuery;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that {@code audit search} and {@code audit list} share. */
final class AuditQueryOptions {
  @Parameters(
      paramLabel = "ID",
      arity = "0..*",
      description = "Only the accesses to these records, in order of time.")
  private @Nullable Set<String> ids;

  @Option(
      names = "--id-hash",
      paramLabel = "HEX",
      description = "Only the accesses to the record with this id_hash. Repeatable.")
  private @Nullable Set<String> idHashes;

  @Option(
      names = "--writes",
      description = "Only the stores and deletes that took effect, or may have.")
  private boolean writesOnly;

  @Mixin private AuditFilterOptions filter = new AuditFilterOptions();

  AuditQuery createQuery() {
    return filter.createQuery(ids, idHashes, writesOnly);
  }
}
