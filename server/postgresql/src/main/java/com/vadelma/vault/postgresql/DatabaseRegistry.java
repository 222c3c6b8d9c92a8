package com.vadelma.vault.postgresql;

import com.vadelma.vault.common.DatabaseIds;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Membership.StorageMember;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Decides which database holds the shares of each member. Implementations are thread-safe. */
public interface DatabaseRegistry {
  /** Returns the recorded {@code database_id}, or null. Never blocks. */
  @Nullable UUID findId(StorageMember member);

  /** Returns whether it is certain that no database holds shares of {@code member}. */
  boolean isNewMember(StorageMember member);

  /**
   * Attempts to record {@code databaseId} for a member without an id, and may block.
   *
   * @return whether the database may be used even if the member still has no id
   */
  boolean proposeId(StorageMember member, UUID databaseId, boolean holdsShares);

  /** Returns the registry of a tool, which creates no tables and records no id. */
  static DatabaseRegistry readSnapshot(GatewayConfig config) {
    Path file = DatabaseIds.getFile(config);
    DatabaseIds ids = Files.exists(file) ? DatabaseIds.read(file) : DatabaseIds.EMPTY;
    return new DatabaseRegistry() {
      @Override
      public @Nullable UUID findId(StorageMember member) {
        return ids.findId(member);
      }

      @Override
      public boolean isNewMember(StorageMember member) {
        return false;
      }

      @Override
      public boolean proposeId(StorageMember member, UUID databaseId, boolean holdsShares) {
        return true;
      }
    };
  }
}
