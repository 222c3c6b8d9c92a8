package com.vadelma.vault.acceptance;

import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.postgresql.DatabaseRegistry;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The registry of a cluster with one gateway. */
final class InMemoryDatabaseRegistry implements DatabaseRegistry {
  final Map<String, UUID> idsByName = new ConcurrentHashMap<>();

  /** False while the gateway has not caught up with its peers. */
  volatile boolean hasCaughtUp = true;

  @Override
  public @Nullable UUID findId(StorageMember member) {
    return idsByName.get(toKey(member));
  }

  @Override
  public boolean isNewMember(StorageMember member) {
    return hasCaughtUp && findId(member) == null;
  }

  @Override
  public boolean proposeId(StorageMember member, UUID databaseId, boolean holdsShares) {
    if (hasCaughtUp) {
      idsByName.putIfAbsent(toKey(member), databaseId);
    }
    return holdsShares;
  }

  /** Like a gateway, tells the first member from a later one with its name. */
  private static String toKey(StorageMember member) {
    return member.id() == 1 ? member.name() : member.name() + "/" + member.id();
  }
}
