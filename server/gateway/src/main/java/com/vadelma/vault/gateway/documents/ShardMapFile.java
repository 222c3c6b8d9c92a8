package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ChecksummedFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.gateway.routing.ShardMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The stored form of a {@link ShardMap}, in a gateway's bundle. */
public final class ShardMapFile {
  public static final String FILE_NAME = "shards.json";

  private record Content(
      int formatVersion, @Nullable String clusterId, @Nullable String sha256, ShardMap shardMap) {}

  private ShardMapFile() {}

  /** Returns the file's path. A bundle without the file gets the initial map. */
  public static Path createIfAbsent(GatewayConfig config) throws IOException {
    Path file = config.membershipFile().resolveSibling(FILE_NAME);
    if (!Files.exists(file)) {
      writeDurably(ShardMap.createInitial(config.shardCount()), file, config.clusterId());
    }
    return file;
  }

  public static ShardMap read(Path file) {
    Content content = ChecksummedFiles.readFile(file, Content.class);
    return content.shardMap();
  }

  /** Writes a file that names no cluster. */
  public static void writeDurably(ShardMap shardMap, Path file) throws IOException {
    writeDurably(shardMap, file, null);
  }

  public static void writeDurably(ShardMap shardMap, Path file, @Nullable String clusterId)
      throws IOException {
    ChecksummedFiles.writeFileDurably(
        file, new Content(ChecksummedFiles.FORMAT_VERSION, clusterId, null, shardMap), clusterId);
  }
}
