package com.vadelma.vault.gateway.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.api.RecordLocator;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies an {@link AuditQuery} to events. Not thread-safe. */
final class AuditFilter {
  final long fromMillis;
  final long toMillis;
  private final AuditQuery query;
  private final RecordLocator locator;

  /** The tags of the query's ids, for events of format 1. */
  private final Set<RecordTag> tags = new HashSet<>();

  AuditFilter(AuditQuery query, RecordLocator locator) {
    this.query = query;
    this.locator = locator;
    fromMillis = query.parseFromMillis();
    toMillis = query.parseToMillis();
    if (query.ids() != null) {
      query.ids().forEach(id -> tags.add(locator.computeTag(id.getBytes(UTF_8))));
    }
  }

  boolean matchesEvent(AuditEvent event) {
    return event.timeMillis() >= fromMillis
        && event.timeMillis() < toMillis
        && (!query.writesOnly() || event.isWrite())
        && matchesCaller(event.actor().caller())
        && matchesText(query.credentialId(), event.actor().credentialId())
        && matchesText(query.endUser(), event.actor().endUser())
        && (query.ids() == null || query.ids().contains(event.id()) || tags.contains(event.tag()))
        && (query.idHashes() == null
            || query.idHashes().contains(AuditEntry.computeIdHash(event, locator)));
  }

  /** An issuer's name with a slash selects all its subjects, and no credential of that name. */
  private boolean matchesCaller(String caller) {
    int slashIndex = caller.indexOf('/');
    return matchesText(query.caller(), caller)
        || (slashIndex > 0 && matchesText(query.caller(), caller.substring(0, slashIndex + 1)));
  }

  private static boolean matchesText(@Nullable String expected, String actual) {
    return expected == null || expected.equals(actual);
  }
}
