package com.vadelma.vault.acceptance;

import com.vadelma.vault.deployment.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/** Reads the disks of running gateways. */
final class GatewayDisks {

  private GatewayDisks() {}

  static List<File> listFiles(LocalCluster nodes) {
    return nodes.getGatewayNames().stream()
        .flatMap(name -> ProviderDisks.listFiles(nodes.getDataDirectory(name).toFile()))
        .toList();
  }

  /** Returns the shards' entries in all Raft logs. */
  static List<byte[]> readLogEntries(LocalCluster nodes) throws IOException {
    var entries = new ArrayList<byte[]>();
    for (File file : listFiles(nodes)) {
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(file.toPath());
      try {
        if (segment != null) {
          LogSegment.readSegmentFile(
              file,
              segment.getStartEnd(),
              SizeInBytes.valueOf(2 << 20),
              CorruptionPolicy.WARN_AND_RETURN,
              null,
              entry -> {
                if (entry.hasStateMachineLogEntry()) {
                  entries.add(entry.getStateMachineLogEntry().getLogData().toByteArray());
                }
              });
        }
      } catch (NoSuchFileException deleted) {
        continue;
      }
    }
    return entries;
  }
}
