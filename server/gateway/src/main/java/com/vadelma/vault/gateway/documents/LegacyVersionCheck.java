package com.vadelma.vault.gateway.documents;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.ChecksummedFiles;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.MembershipFile;
import com.vadelma.vault.gateway.documents.DocumentReplica.Proposal;
import com.vadelma.vault.gateway.routing.ShardMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;

/**
 * Detects a damaged version number in a document of a release before 0.4.0, which has no checksum.
 * A raised number would replace the changes that this gateway has missed, at all gateways.
 *
 * <p>The ballot file holds a second copy of the document. A recovery from an old bundle can also
 * raise only the version, so the operator decides which of the two files is wrong.
 */
final class LegacyVersionCheck {
  private static final String VERSION_KEY = "version";

  private LegacyVersionCheck() {}

  /** Throws ConfigException if a document differs from its ballot's only by a higher version. */
  static void checkVersions(GatewayConfig config) {
    checkVersion(
        config.credentialsFile(),
        Credentials::read,
        bytes -> Json.fromBytes(bytes, Credentials.class));
    checkVersion(config.membershipFile(), MembershipFile::read, MembershipMessage::decode);
    checkVersion(
        config.membershipFile().resolveSibling(ShardMapFile.FILE_NAME),
        ShardMapFile::read,
        bytes -> Json.fromBytes(bytes, ShardMap.class));
  }

  private static <T> void checkVersion(
      Path file, Function<Path, T> reader, Function<byte[], T> decoder) {
    Path ballotFile = Path.of(file + GatewayConfig.BALLOT_SUFFIX);
    if (!Files.exists(file)
        || !Files.exists(ballotFile)
        || ChecksummedFiles.readTree(file).path("format_version").asInt()
            >= ChecksummedFiles.FORMAT_VERSION) {
      return;
    }
    JsonNode proposal = ChecksummedFiles.readTree(ballotFile).path("accepted");
    if (!proposal.isObject()) {
      return;
    }
    byte[] value = Json.fromBytes(Json.toBytes(proposal), Proposal.class).value();
    ObjectNode accepted = Json.MAPPER.valueToTree(decoder.apply(value));
    ObjectNode committed = Json.MAPPER.valueToTree(reader.apply(file));
    long acceptedVersion = accepted.remove(VERSION_KEY).asLong();
    long committedVersion = committed.remove(VERSION_KEY).asLong();
    if (committedVersion > acceptedVersion && committed.equals(accepted)) {
      throw new ConfigException(
          "%s has version %d, but %s has the same content with version %d, so it may be damaged; replace it with the file of another gateway of this cluster, or delete the ballot file if that gateway has version %2$d too"
              .formatted(file, committedVersion, ballotFile, acceptedVersion));
    }
  }
}
