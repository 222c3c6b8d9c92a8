package com.vadelma.vault.verification.obliviousness.logs;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.deployment.ClusterFile;
import com.vadelma.vault.verification.obliviousness.Finding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The request logs that a cluster has written under any workload, with any number of shards. */
public final class ExistingLogs {
  private static final Pattern FILE_NAME = Pattern.compile("(.+?)(\\.requests)?\\.jsonl(\\.gz)?");

  private final List<LoggedRequest> requests = new ArrayList<>();
  private int nodeCount;

  private ExistingLogs() {}

  /** Reads the log of each provider node of {@code cluster}. */
  public static ExistingLogs readCluster(ClusterFile cluster) throws IOException {
    var logs = new ExistingLogs();
    for (ClusterFile.Node node : cluster.nodes()) {
      Integer provider = node.provider();
      if (provider == null) {
        continue;
      }
      Path file = node.requestLog();
      if (file == null) {
        throw new ConfigException(
            "node " + node.name() + " has no request log; start the cluster with --request-log");
      }
      logs.addFile(file, provider);
    }
    return logs;
  }

  /** Reads each of {@code directories} as the logs of one provider, with one file per node. */
  public static ExistingLogs readDirectories(List<Path> directories) throws IOException {
    var logs = new ExistingLogs();
    for (int provider = 0; provider < directories.size(); provider++) {
      for (Path file : listLogFiles(directories.get(provider))) {
        logs.addFile(file, provider);
      }
    }
    return logs;
  }

  private static List<Path> listLogFiles(Path directory) {
    List<Path> files;
    try (Stream<Path> entries = Files.list(directory)) {
      files = entries.sorted().toList();
    } catch (IOException e) {
      throw new ConfigException("cannot list the request logs in " + directory + ": " + e);
    }
    if (files.isEmpty()) {
      throw new ConfigException(directory + " has no request log");
    }
    var nodeNames = new HashSet<String>();
    for (Path file : files) {
      Matcher matcher = FILE_NAME.matcher(file.getFileName().toString());
      if (!matcher.matches() || !nodeNames.add(matcher.group(1))) {
        throw new ConfigException(
            file + " is unexpected; each node needs one file, NODE.jsonl or NODE.jsonl.gz");
      }
    }
    return files;
  }

  private void addFile(Path file, int provider) throws IOException {
    requests.addAll(RequestLogReader.readRequests(file, provider, nodeCount++));
  }

  /**
   * Returns the findings of the exact checks. With {@code hadFaults} a slot may be read again,
   * since logs do not show which reads followed a failure or a change of leader.
   */
  public List<Finding> checkRequests(boolean hadFaults) {
    requests.sort(Comparator.comparingLong(LoggedRequest::timeMicros));
    return RequestLogChecks.checkAnyWorkload(requests, hadFaults);
  }
}
