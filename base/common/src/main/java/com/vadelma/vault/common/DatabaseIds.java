package com.vadelma.vault.common;

import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The database of each PostgreSQL member, on which the gateways agree. It distinguishes a new
 * member from one whose URL leads to the wrong database.
 *
 * @param version the number of recorded ids in the high 32 bits, and the version of the membership
 *     behind {@code existingMemberIds} in the low ones
 * @param existingMemberIds the members that had tables before this document was created
 * @param idsByMember the {@code database_id} for each member id
 */
public record DatabaseIds(
    long version, List<Integer> existingMemberIds, Map<Integer, UUID> idsByMember) {
  public static final DatabaseIds EMPTY = new DatabaseIds(0, List.of(), Map.of());

  private record Content(
      int formatVersion,
      @Nullable String clusterId,
      @Nullable String sha256,
      DatabaseIds databases) {}

  /** Returns the initial value at a gateway that has already run with {@code membership}. */
  public static DatabaseIds createForExistingMembers(Membership membership) {
    List<Integer> memberIds =
        membership.nodes().stream()
            .filter(node -> node.kind() == StorageKind.POSTGRESQL)
            .map(StorageMember::id)
            .toList();
    return new DatabaseIds(membership.version(), memberIds, Map.of());
  }

  public static Path getFile(GatewayConfig config) {
    return config.dataDirectory().resolve("databases.json");
  }

  public static DatabaseIds read(Path file) {
    return ChecksummedFiles.readFile(file, Content.class).databases();
  }

  public void writeDurably(Path file, String clusterId) throws IOException {
    ChecksummedFiles.writeFileDurably(
        file, new Content(ChecksummedFiles.FORMAT_VERSION, clusterId, null, this), clusterId);
  }

  public @Nullable UUID findId(StorageMember member) {
    return idsByMember.get(member.id());
  }

  /**
   * Returns whether no gateway has stored a share at {@code member}, as far as this value knows.
   */
  public boolean isNewMember(StorageMember member) {
    return findId(member) == null && !existingMemberIds.contains(member.id());
  }

  /** Returns a value with {@code databaseId}, or this one if {@code member} already has an id. */
  public DatabaseIds addId(StorageMember member, UUID databaseId) {
    var ids = new TreeMap<>(idsByMember);
    return ids.putIfAbsent(member.id(), databaseId) == null
        ? new DatabaseIds(version + (1L << Integer.SIZE), existingMemberIds, ids)
        : this;
  }
}
