package com.vadelma.vault.migration.converter;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.DataDirectory;
import com.vadelma.vault.common.DurableFiles;
import com.vadelma.vault.common.GatewayConfig;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.consensus.ConsensusConfig;
import com.vadelma.vault.consensus.group.GroupSeeder;
import com.vadelma.vault.consensus.ratis.FileEraser;
import com.vadelma.vault.consensus.ratis.StoredLog;
import com.vadelma.vault.migration.converter.ConversionListener.CommitStep;
import com.vadelma.vault.migration.reader.PagedFormat;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of one stopped gateway during a conversion. It holds the lock of the data directory.
 *
 * <pre>
 * conversion/shard-N  the seed of a converted shard, until the groups are seeded
 * conversion.json     the plan. It is committed once identity.json names the new format.
 *
 * seed: last term (8) | recovery count (8) | checkpoint
 * </pre>
 */
public final class GatewayFiles implements AutoCloseable {
  private static final String PLAN_FILE = "conversion.json";

  private final Path bundle;
  private final GatewayConfig config;
  private final DataDirectory directory;
  private final Path stagingDirectory;
  private final Map<Integer, StoredLog> logs = new TreeMap<>();

  /** Locks the data directory, and changes nothing that an earlier release would refuse. */
  public GatewayFiles(Path bundle) throws IOException {
    this.bundle = bundle;
    config = GatewayConfig.load(bundle);
    directory = DataDirectory.openForConversion(config);
    stagingDirectory = directory.getPath().resolve(DataDirectory.CONVERSION_DIRECTORY);
  }

  public GatewayConfig getConfig() {
    return config;
  }

  PagedFormat readPagedFormat() {
    return PagedFormat.readBundle(bundle);
  }

  boolean isCommitted() {
    return directory.readPadFormat() != null;
  }

  GatewayReport createReport(String inputs, int shardCount) throws IOException {
    Path planFile = directory.getPath().resolve(PLAN_FILE);
    if (isCommitted() && Files.exists(planFile)) {
      return new GatewayReport(
          config.name(), inputs, Map.of(), Json.readFile(planFile, ConversionPlan.class));
    }
    if (isCommitted() || !config.needsConversion()) {
      throw new ConfigException(
          "gateway %s has the current format already, and has nothing to convert"
              .formatted(config.name()));
    }
    var summaries = new TreeMap<Integer, StoredLog.Summary>();
    for (int shard = 0; shard < shardCount; shard++) {
      StoredLog log = StoredLog.openLog(ConsensusConfig.getDirectory(config), shard);
      if (log != null) {
        logs.put(shard, log);
        summaries.put(shard, log.getSummary());
      }
    }
    return new GatewayReport(config.name(), inputs, summaries, null);
  }

  @Nullable StoredLog findLog(int shard) {
    return logs.get(shard);
  }

  /** Discards the seeds of an earlier attempt. The format must not be committed. */
  void beginAttempt() throws IOException {
    discardAttempt();
    DurableFiles.createDirectories(stagingDirectory);
  }

  /** A seed holds salts and pad seeds, so its blocks are zeroed. */
  void discardAttempt() throws IOException {
    DurableFiles.deleteRecursively(directory.getPath().resolve(PLAN_FILE));
    FileEraser.eraseRecursively(stagingDirectory);
  }

  void writeSeedDurably(int shard, GroupSeeder.Seed seed) throws IOException {
    try (var file = new FileOutputStream(getSeedFile(shard).toFile())) {
      var output = new DataOutputStream(new BufferedOutputStream(file));
      output.writeLong(seed.lastTerm());
      output.writeLong(seed.recoveryCount());
      seed.checkpoint().writeTo(output);
      output.flush();
      file.getChannel().force(true);
    }
    DurableFiles.syncDirectory(stagingDirectory);
  }

  /** From now on no gateway starts on this directory, until {@link #installShards} has ended. */
  void commitFormat(ConversionPlan plan, ConversionListener listener) throws IOException {
    listener.onCommitStep(config.name(), CommitStep.COMMIT_FORMAT);
    if (!isCommitted()) {
      // A gateway whose disk was lost after the shards were converted has no such directory.
      DurableFiles.createDirectories(stagingDirectory);
      Json.writeFileDurably(directory.getPath().resolve(PLAN_FILE), plan);
    }
    directory.commitFormatDurably(plan.padFormat());
  }

  /** Switches the gateway to the converted shards. It can be interrupted and repeated. */
  void installShards(ConversionPlan plan, ConversionListener listener) throws IOException {
    listener.onCommitStep(config.name(), CommitStep.SEED_GROUPS);
    Path seededDirectory = stagingDirectory.resolveSibling(stagingDirectory.getFileName() + ".old");
    // No gateway starts while the directory exists, so the groups that this replaces are unused.
    if (Files.exists(stagingDirectory)) {
      for (ConversionPlan.ShardPlan shard : plan.shards()) {
        seedGroup(shard, listener);
      }
      // Its samples have the paged engine's extent numbers and backup positions.
      Files.deleteIfExists(directory.getPath().resolve(DataDirectory.ERASURE_FILE));
      Files.move(stagingDirectory, seededDirectory, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncDirectory(directory.getPath());
    }
    FileEraser.eraseRecursively(seededDirectory);
    listener.onCommitStep(config.name(), CommitStep.UPDATE_BUNDLE);
    writeConvertedConfig(config.shardSettings().withPads(plan.padFormat(), plan.dummyRatio()));
    listener.onCommitStep(config.name(), CommitStep.DONE);
  }

  private void writeConvertedConfig(ShardSettings settings) throws IOException {
    Path file = bundle.resolve(GatewayConfig.FILE_NAME);
    ObjectNode content = Json.readFile(file, ObjectNode.class);
    content.put("format_version", GatewayConfig.FORMAT_VERSION);
    // Early versions hold a default in this key.
    content.put("cache_mib", config.cacheMib());
    content.set("shard_settings", Json.MAPPER.valueToTree(settings));
    Json.writeFileDurably(file, content);
  }

  /** Prepares a gateway without paged state for the recovery of a converted cluster. */
  public void adoptFormat(ShardSettings settings) throws IOException {
    if (hasRaftState() && !isCommitted()) {
      throw new ConfigException(
          "the cluster is converted, but %s has the state of an earlier release; move that old copy aside, and repeat the command"
              .formatted(directory.getPath()));
    }
    if (!isCommitted()) {
      // A refused conversion may have begun an attempt here.
      discardAttempt();
    }
    directory.commitFormatDurably(settings.padFormat());
    writeConvertedConfig(settings);
  }

  public boolean hasRaftState() {
    return !GroupSeeder.listGroupsFrom(ConsensusConfig.getDirectory(config), 0).isEmpty();
  }

  private void seedGroup(ConversionPlan.ShardPlan plan, ConversionListener listener)
      throws IOException {
    Path raftDirectory = ConsensusConfig.getDirectory(config);
    Path seedFile = getSeedFile(plan.shard());
    boolean isConverter = plan.members().getFirst().equals(config.name());
    if (isConverter && Files.exists(seedFile)) {
      try (var input =
          new DataInputStream(new BufferedInputStream(Files.newInputStream(seedFile)))) {
        long lastTerm = input.readLong();
        var seed = new GroupSeeder.Seed(input::transferTo, lastTerm, input.readLong());
        GroupSeeder.seedMember(raftDirectory, plan.shard(), plan.members(), seed, Instant.now());
      }
      return;
    }
    if (isConverter) {
      listener.onNotice(
          "Gateway %s has lost the converted directory of shard %d. If that shard gets no leader, restore it with 'vadelma recover --replace-state --shard %2$d'."
              .formatted(config.name(), plan.shard()));
    }
    if (plan.members().contains(config.name())
        || GroupSeeder.hasGroup(raftDirectory, plan.shard())) {
      GroupSeeder.seedMember(raftDirectory, plan.shard(), plan.members(), null, Instant.now());
    }
  }

  private Path getSeedFile(int shard) {
    return stagingDirectory.resolve("shard-" + shard);
  }

  @Override
  public void close() throws IOException {
    directory.close();
  }
}
