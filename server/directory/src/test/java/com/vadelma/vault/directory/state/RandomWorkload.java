package com.vadelma.vault.directory.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.directory.IdempotencyKey;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.directory.Result;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.commands.CommandResult;
import com.vadelma.vault.directory.commands.LoggedWrite;
import com.vadelma.vault.directory.records.RecordEntry;
import com.vadelma.vault.directory.schedule.PlannedJob;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Drives a shard with random commands, while jobs finish late and leaders change. */
final class RandomWorkload {
  private final ShardDriver driver;
  private final SplittableRandom random;
  private long uploadVersion;
  private int uploadedBytes;

  /** Records have indexes below this count. */
  int recordCount;

  RandomWorkload(ShardDriver driver, int recordCount) {
    this.driver = driver;
    this.recordCount = recordCount;
    random = driver.random.split();
  }

  void runAction() {
    int choice = random.nextInt(1000);
    ShardDirectory directory = driver.directory;
    if (choice < 220) {
      appendBatch();
    } else if (choice < 260) {
      driver.deleteRecord(drawTag());
    } else if (choice < 600) {
      takeRound();
    } else if (choice < 750) {
      driver.planDueJobs();
    } else if (choice < 965) {
      driver.finishOldestJob();
    } else if (choice < 985) {
      continueUpload();
    } else if (choice < 992 && !directory.getJobs().isEmpty()) {
      List<PlannedJob> jobs = directory.getJobs();
      long jobId = jobs.get(random.nextInt(jobs.size())).id();
      assertThat(driver.applyCommand(new Command.RetryJob(jobId, driver.keyGeneration)))
          .isInstanceOf(CommandResult.JobPlanned.class);
    } else if (choice >= 996 && choice < 999) {
      driver.startEpoch();
      uploadedBytes = 0;
    } else if (choice == 999 && !directory.isRefreshing()) {
      driver.keyGeneration++;
      driver.startRefresh();
    }
  }

  private RecordTag drawTag() {
    return ShardDriver.getTag(random.nextInt(random.nextInt(4) == 0 ? 8 : recordCount));
  }

  private void appendBatch() {
    var writes = new ArrayList<LoggedWrite>();
    for (int count = random.nextInt(24); count > 0; count--) {
      int byteCount = random.nextInt(8) == 0 ? ShardDriver.BLOCK_BYTES : random.nextInt(1, 5000);
      var precondition =
          random.nextInt(10) == 0 ? new Precondition(null, new long[1]) : Precondition.NONE;
      var key =
          random.nextBoolean() ? new IdempotencyKey(random.nextLong(20_000) << 49, 0, 1) : null;
      writes.add(
          random.nextInt(30) == 0
              ? new LoggedWrite.Gap(byteCount)
              : ShardDriver.createStore(
                  drawTag(), driver.drawVersion(), 0, byteCount, precondition, key));
    }
    driver.appendBatch(writes);
  }

  private void continueUpload() {
    if (uploadedBytes == 0) {
      uploadVersion = driver.drawVersion();
    }
    int choice = uploadedBytes == 0 ? 0 : random.nextInt(6);
    if (choice < 3) {
      int byteCount = random.nextInt(1, 100) * ShardDriver.BLOCK_BYTES;
      var part = new LoggedWrite.UploadPart(uploadVersion, uploadedBytes, byteCount);
      assertThat(driver.appendWrite(part)).isEqualTo(Result.APPLIED);
      uploadedBytes += byteCount;
      return;
    }
    if (choice == 3) {
      assertThat(driver.applyCommand(new Command.AbortUpload(uploadVersion)))
          .isEqualTo(CommandResult.APPLIED);
    } else {
      var store =
          ShardDriver.createStore(
              drawTag(),
              uploadVersion,
              uploadedBytes,
              random.nextInt(2000),
              Precondition.NONE,
              null);
      assertThat(driver.appendWrite(store).changesRecord()).isTrue();
    }
    uploadedBytes = 0;
  }

  /** Names blocks in any state, and numbers that are no block. */
  private void takeRound() {
    int readingStepCount = random.nextInt(64);
    var blocks = new IntArrayList();
    for (int count = random.nextInt(16); count > 0; count--) {
      RecordEntry entry = driver.directory.findRecord(drawTag());
      blocks.addElements(
          blocks.size(), entry == null ? new int[] {random.nextInt(-5, 50_000)} : entry.blocks());
    }
    blocks.size(Math.min(blocks.size(), readingStepCount));
    int writeOnlyCount = driver.directory.getDirtyBlockCount() > 400 ? 128 : 1;
    driver.takeRound(readingStepCount, readingStepCount + writeOnlyCount, blocks.toIntArray());
  }
}
