package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.ConfigFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.gateway.routing.ShardMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The stored form of a {@link ShardMap}, in a gateway's bundle. */
public final class ShardMapFile {
  public static final String FILE_NAME = "shards.json";

  private static final int FORMAT_VERSION = 1;

  private record Content(int formatVersion, ShardMap shardMap) {}

  private ShardMapFile() {}

  /** Returns the file's path. A bundle without the file gets the initial map. */
  public static Path createIfAbsent(GatewayConfig config) throws IOException {
    Path file = config.membershipFile().resolveSibling(FILE_NAME);
    if (!Files.exists(file)) {
      writeDurably(ShardMap.createInitial(config.shardCount()), file);
    }
    return file;
  }

  public static ShardMap read(Path file) {
    Content content = Json.readFile(file, Content.class);
    ConfigFiles.checkFormatVersion(file, content.formatVersion(), FORMAT_VERSION);
    return content.shardMap();
  }

  public static void writeDurably(ShardMap shardMap, Path file) throws IOException {
    Json.writeFileDurably(file, new Content(FORMAT_VERSION, shardMap));
  }
}
