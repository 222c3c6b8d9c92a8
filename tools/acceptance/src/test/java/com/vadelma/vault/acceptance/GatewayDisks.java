package com.vadelma.vault.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.vadelma.vault.deployment.LocalCluster;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Directory;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.LogEntryCodec;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/** Reads the disks of running gateways. */
final class GatewayDisks {
  /** The checksum, version, term and index that start a checkpoint file. */
  private static final int CHECKPOINT_PREFIX_BYTES = 24;

  private GatewayDisks() {}

  static List<File> listFiles(LocalCluster nodes) {
    return nodes.getGatewayNames().stream()
        .flatMap(name -> ProviderDisks.listFiles(nodes.getDataDirectory(name).toFile()))
        .toList();
  }

  /** Returns the wrapped pad seeds in all logs and checkpoints, one character per byte. */
  static Set<String> findPadSeeds(LocalCluster nodes) throws IOException {
    var seeds = new ArrayList<byte[]>();
    readLogEntries(nodes).forEach(entry -> addLoggedSeeds(entry, seeds));
    for (File file : listFiles(nodes)) {
      try {
        if (file.getName().equals("checkpoint")) {
          var input =
              new DataInputStream(new ByteArrayInputStream(Files.readAllBytes(file.toPath())));
          input.skipNBytes(CHECKPOINT_PREFIX_BYTES);
          input.skipNBytes(input.readInt());
          new Directory(input)
              .getPages().getExtents().stream().map(Extent::getWrappedSeed).forEach(seeds::add);
        }
      } catch (NoSuchFileException deleted) {
        continue;
      }
    }
    return seeds.stream()
        .filter(Objects::nonNull)
        .map(seed -> new String(seed, ISO_8859_1))
        .collect(Collectors.toSet());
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

  private static void addLoggedSeeds(byte[] entry, List<byte[]> seeds) {
    for (Command command : LogEntryCodec.decodeLogEntry(entry).commands()) {
      if (command instanceof Command.OpenExtent open) {
        seeds.add(open.wrappedSeed());
      }
    }
  }
}
