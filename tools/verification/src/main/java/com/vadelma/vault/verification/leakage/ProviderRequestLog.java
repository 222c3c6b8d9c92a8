package com.vadelma.vault.verification.leakage;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.deployment.ClusterFile;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The request logs of all nodes of one provider.
 *
 * @param batches in order of arrival
 * @param itemSizes the distinct sizes of the items that were put
 */
record ProviderRequestLog(List<Batch> batches, IntSet itemSizes) {
  private static final int LONG_HEX_DIGITS = 16;
  private static final Pattern FILE_NAME = Pattern.compile("(.+?)(\\.requests)?\\.jsonl(\\.gz)?");

  private record Line(
      long timeUs,
      String peer,
      long batch,
      @Nullable String requestId,
      String op,
      @Nullable String label,
      @Nullable String extent,
      @Nullable String owner,
      @Nullable String stream,
      int bytes) {}

  /** Returns one log for each provider. */
  static List<ProviderRequestLog> readLogs(ClusterFile cluster) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .parallel()
        .mapToObj(provider -> readProviderLog(cluster, provider))
        .toList();
  }

  /** Reads each file in {@code directory} as the log of the node that it is named after. */
  static ProviderRequestLog readDirectory(Path directory) {
    var filesByNode = new LinkedHashMap<String, Path>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        Matcher matcher = FILE_NAME.matcher(file.getFileName().toString());
        if (!matcher.matches() || filesByNode.put(matcher.group(1), file) != null) {
          throw new ConfigException(
              file + " is unexpected; each node needs one file, NODE.jsonl or NODE.jsonl.gz");
        }
      }
    } catch (IOException e) {
      throw new ConfigException("cannot list the request logs in " + directory + ": " + e);
    }
    if (filesByNode.isEmpty()) {
      throw new ConfigException(directory + " has no request log");
    }
    return readFiles(filesByNode);
  }

  private static ProviderRequestLog readProviderLog(ClusterFile cluster, int provider) {
    var filesByNode = new LinkedHashMap<String, Path>();
    for (ClusterFile.Node node : cluster.nodes()) {
      if (Objects.equals(node.provider(), provider)) {
        Path file = node.requestLog();
        if (file == null) {
          throw new ConfigException(
              "node " + node.name() + " has no request log; start the cluster with --request-log");
        }
        filesByNode.put(node.name(), file);
      }
    }
    return readFiles(filesByNode);
  }

  private static ProviderRequestLog readFiles(SequencedMap<String, Path> filesByNode) {
    List<String> nodeNames = List.copyOf(filesByNode.keySet());
    List<Path> files = List.copyOf(filesByNode.values());
    var log = new ProviderRequestLog(new ArrayList<>(), new IntOpenHashSet());
    for (int index = 0; index < files.size(); index++) {
      Path file = files.get(index);
      try {
        log.addFile(file, index, nodeNames);
      } catch (JsonProcessingException e) {
        throw new ConfigException(
            file + " is not a request log: line " + e.getLocation().getLineNr() + " is malformed");
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the request log " + file, e);
      }
    }
    log.batches.sort(Comparator.comparingLong(Batch::timeMicros));
    return log;
  }

  private void addFile(Path file, int node, List<String> nodeNames) throws IOException {
    List<Line> lines = new ArrayList<>();
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file));
        MappingIterator<Line> iterator =
            Json.MAPPER
                .readerFor(Line.class)
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValues(file.toString().endsWith(".gz") ? new GZIPInputStream(input) : input)) {
      while (iterator.hasNextValue()) {
        Line line = iterator.nextValue();
        if (!lines.isEmpty() && lines.getFirst().batch != line.batch) {
          addBatch(lines, node, nodeNames);
          lines.clear();
        }
        lines.add(line);
      }
    } catch (JsonProcessingException e) {
      // A node that is running or was killed may have written only a part of its last line.
      if (!e.getOriginalMessage().startsWith("Unexpected end-of-input")) {
        throw e;
      }
      // The lines of that request are incomplete too.
      if (!lines.isEmpty() && lines.getFirst().op.equals("put")) {
        lines.clear();
      }
    }
    if (!lines.isEmpty()) {
      addBatch(lines, node, nodeNames);
    }
  }

  private void addBatch(List<Line> lines, int node, List<String> nodeNames) {
    Line first = lines.getFirst();
    var labels = new LongArrayList(lines.size());
    var suffixes = new LongArrayList(lines.size());
    var missingLabels = new LongArrayList();
    for (Line line : lines) {
      String label = line.label != null ? line.label : line.extent;
      if (label != null) {
        labels.add(parsePrefix(label));
        suffixes.add(HexFormat.fromHexDigitsToLong(label, LONG_HEX_DIGITS, label.length()));
        if (line.op.equals("get") && line.bytes == 0) {
          missingLabels.add(parsePrefix(label));
        }
      }
      if (line.op.equals("put")) {
        itemSizes.add(line.bytes);
      }
    }
    if (!labels.isEmpty()) {
      boolean isFromStorageNode = nodeNames.stream().anyMatch(first.peer::contains);
      batches.add(
          new Batch(
              node,
              first.timeUs,
              first.peer.intern(),
              isFromStorageNode ? Batch.REPAIR : first.op.intern(),
              Objects.requireNonNullElse(first.requestId, ""),
              Objects.requireNonNullElse(first.owner, "").intern(),
              first.extent == null ? 0 : parsePrefix(first.extent),
              Objects.requireNonNullElse(first.stream, "").intern(),
              first.bytes,
              labels.toLongArray(),
              suffixes.toLongArray(),
              missingLabels.toLongArray()));
    }
  }

  private static long parsePrefix(String label) {
    return HexFormat.fromHexDigitsToLong(label, 0, LONG_HEX_DIGITS);
  }
}
