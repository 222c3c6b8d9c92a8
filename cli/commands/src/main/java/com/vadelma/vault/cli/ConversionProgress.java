package com.vadelma.vault.cli;

import com.vadelma.vault.deployment.Deployment;
import com.vadelma.vault.migration.converter.ConversionListener;
import com.vadelma.vault.migration.converter.ConversionListener.CommitStep;
import com.vadelma.vault.migration.converter.ConversionListener.ShardStep;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Prints each step of a conversion, and the count of its records every few seconds. */
final class ConversionProgress implements ConversionListener {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final long startNanos = System.nanoTime();
  private final Map<Integer, Line> lastLinesByShard = new ConcurrentHashMap<>();

  private record Line(ShardStep step, long nanos) {}

  static void printRemovedSettings(Deployment deployment) {
    deployment
        .describeRemovedSettings()
        .ifPresent(text -> System.err.println("Note: " + text + "."));
  }

  @Override
  public void onShardProgress(int shard, ShardStep step, long doneCount, long recordCount) {
    long nowNanos = System.nanoTime();
    Line last = lastLinesByShard.get(shard);
    if (last != null && last.step == step && nowNanos - last.nanos < INTERVAL_NANOS) {
      return;
    }
    lastLinesByShard.put(shard, new Line(step, nowNanos));
    String text =
        switch (step) {
          case READ_DIRECTORY -> "reading the log and the backup";
          case CREATE_ARRAYS -> "writing empty arrays for %d records".formatted(recordCount);
          case COPY_RECORDS -> "copied %d of %d records".formatted(doneCount, recordCount);
          case COMPARE_RECORDS -> "compared %d of %d records".formatted(doneCount, recordCount);
          case PROVE_BACKUP -> "checking the new backup";
          case SAVE_CHECKPOINT -> "saving the directory";
          case DONE -> "converted";
        };
    printLine("shard " + shard + ": " + text);
  }

  @Override
  public void onCommitStep(String gatewayName, CommitStep step) {
    if (step == CommitStep.DONE) {
      printLine("gateway " + gatewayName + ": committed the new format");
    }
  }

  @Override
  public void onNotice(String text) {
    printLine(text);
  }

  private void printLine(String text) {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    System.err.printf("[%4d s] %s%n", seconds, text);
  }
}
