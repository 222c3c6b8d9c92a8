package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.ReplicatedLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.RetryCache;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that differ from its defaults. journal/raft-library.md gives the reasons. */
final class RatisSettings {
  /** The limit of one entry with its envelope, and of the entries of one append request. */
  static final SizeInBytes MAX_BATCH_SIZE =
      SizeInBytes.valueOf(ReplicatedLog.MAX_ENTRY_BYTES + 1024);

  private static final long MAX_SEGMENT_BYTES = 4 << 20;
  private static final long MAX_PREALLOCATED_BYTES = 1 << 20;

  private RatisSettings() {}

  static RaftProperties createProperties(ConsensusConfig config, GroupStorage storage) {
    var properties = new RaftProperties();
    properties.set(RaftConfigKeys.Rpc.TYPE_KEY, RatisTransport.Type.class.getName());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.getRatisDirectory().toFile()));

    // The election timeout is a fallback, since GroupBalancer starts most elections. It fires after
    // one to two timeouts.
    Rpc.setTimeoutMin(properties, toDuration(1100));
    Rpc.setTimeoutMax(properties, toDuration(1300));
    // The preferred leader has a shorter first timeout, so that it usually wins the first election
    // and needs no transfer.
    boolean isPreferred =
        config.getDesiredMembers(storage.shard()).indexOf(config.gatewayName()) == 0;
    Rpc.setFirstElectionTimeoutMin(properties, toDuration(isPreferred ? 100 : 700));
    Rpc.setFirstElectionTimeoutMax(properties, toDuration(isPreferred ? 150 : 900));
    LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(1000));
    RaftServerConfigKeys.setStagingTimeout(properties, toDuration(30_000));
    // Keeps Ratis from closing itself after a process pause, which it does by default after a
    // minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));

    Log.setLogMetadataEnabled(properties, false);
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.setPurgeGap(properties, 1);
    long segmentBytes = Math.min(MAX_SEGMENT_BYTES, config.checkpointIntervalBytes() / 4);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    Log.setPreallocatedSize(
        properties, SizeInBytes.valueOf(Math.min(MAX_PREALLOCATED_BYTES, segmentBytes)));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.Appender.setBufferByteLimit(properties, MAX_BATCH_SIZE);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_BATCH_SIZE.getSize() + 8));
    // Expires cached replies early, because no proposal is ever retried.
    RetryCache.setExpiryTime(properties, toDuration(100));
    return properties;
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
