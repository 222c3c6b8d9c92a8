package com.vadelma.vault.storage.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response.ExtentSummary;
import com.vadelma.vault.storage.inventory.BackupInspector;
import com.vadelma.vault.storage.nodes.NodeTable;
import com.vadelma.vault.storage.nodes.ProviderHealth;
import com.vadelma.vault.storage.nodes.StorageNode;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Backs up the directory for one leader: its log continuously, and now and then a full backup that
 * makes everything before it garbage. It tells all replicas what is proven, and holds the writes
 * that must wait for the backup.
 */
public final class BackupWriter implements DirectoryBackup, BackupInspector {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final int TICKS_PER_CONFIRMATION = 10;
  private static final int TICKS_PER_SCAN = 20;

  /** Stores wait for a backup that is older than this, which bounds the loss window. */
  private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(900);

  /** The time that is allowed for a log entry to commit. */
  private static final long COMMIT_MARGIN_NANOS = MILLISECONDS.toNanos(300);

  /** Longer than the timeout of a delete. */
  private static final long MAX_ADMISSION_NANOS = MILLISECONDS.toNanos(5000);

  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(10_000);

  private final BackupContext context;
  private final BackupTail tail;
  private final BooleanSupplier isDirectoryCurrent;
  private final BackupLog log;
  private final InheritedBackup inherited;
  private final FullBackups fullBackups;

  /** Each node's last listing before this leader's first full backup, which supersedes it. */
  private final Map<StorageNode, List<BackupName>> earlyListings = new LinkedHashMap<>();

  private final ArrayDeque<WaitingDelete> waitingDeletes = new ArrayDeque<>();

  private boolean isStarted;
  private int tickCount;
  private @Nullable Confirmation proposedConfirmation;

  /** The full backup that confirmations name, from the proposal of the first one on. */
  private @Nullable BackupExtent namedFullBackup;

  /** The oldest key generation of the directory's extents at a proven position. */
  private int provenKeyGeneration;

  // The same at a later position, which becomes the proven one in turn.
  private int sampledKeyGeneration;
  private long sampledPosition;

  /** When the proof last advanced, or no release waited for it. */
  private long progressNanos;

  private long progressPosition;

  private record WaitingDelete(Runnable proposal, long arrivalNanos) {}

  /** {@code isDirectoryCurrent} tells whether the providers hold nothing newer than the tail. */
  public BackupWriter(
      NodeTable table, ProviderHealth health, BackupHost host, BooleanSupplier isDirectoryCurrent) {
    this.isDirectoryCurrent = isDirectoryCurrent;
    context = new BackupContext(table, health, host);
    tail = context.tail;
    log = new BackupLog(context);
    inherited = new InheritedBackup(context);
    fullBackups = new FullBackups(context, log, inherited, this::confirmFullBackup);
  }

  /** Call it when the directory has applied the epoch's first entry, before any listing. */
  public void onEpochBegun() {
    inherited.start();
  }

  /** Starts to write, unless it has. The providers must have been checked. */
  public void start() {
    if (isStarted) {
      return;
    }
    isStarted = true;
    log.start();
    sampledKeyGeneration = context.host.getOldestKeyGeneration();
    sampledPosition = tail.getPosition();
    provenKeyGeneration = Math.min(sampledKeyGeneration, tail.getConfirmation().keyGeneration());
    progressNanos = context.nanoTime();
    runTick();
  }

  /** A new leader's stores wait for its first batch, whose pads need listings that end later. */
  public void onHealthChanged() {
    if (tickCount == 1) {
      context.table.schedule(
          0,
          () -> {
            if (isDirectoryCurrent.getAsBoolean()) {
              log.runTick();
            }
          });
    }
  }

  /** Records a client's request, refused or not. Only requests keep retries going. */
  public void recordRequest() {
    context.recordRequest();
  }

  /** Call it after each of this leader's log entries. */
  public void onLogEntryApplied() {
    log.recordNewEntries();
  }

  private void runTick() {
    if (!isDirectoryCurrent.getAsBoolean()) {
      return;
    }
    log.runTick();
    admitWaitingDeletes();
    // Rounds can stall, and a delete would then be a batch of its own.
    if (context.isInUse() && canAdmitDelete()) {
      context.host.proposeCover();
    }
    if (tickCount % TICKS_PER_SCAN == 0) {
      fullBackups.scanExtents();
    }
    fullBackups.startIfDue();
    if (++tickCount % TICKS_PER_CONFIRMATION == 0) {
      confirmProgress();
    }
    long provenPosition = log.getProvenPosition();
    if (provenPosition > progressPosition || !tail.hasReleaseAfter(provenPosition)) {
      progressPosition = provenPosition;
      progressNanos = context.nanoTime();
    }
    context.table.schedule(TICK_NANOS, this::runTick);
  }

  private void confirmProgress() {
    // Before any progress it would tell a restored directory that it has a backup of its own.
    if (proposedConfirmation != null
        || log.getProvenPosition() > tail.getConfirmation().position()) {
      Confirmation confirmation = createConfirmation();
      if (!confirmation.equals(proposedConfirmation)) {
        proposedConfirmation = confirmation;
        context.host.proposeConfirmation(confirmation, () -> {});
      }
    }
  }

  private void confirmFullBackup(BackupExtent fullBackup, Runnable onApplied) {
    namedFullBackup = fullBackup;
    proposedConfirmation = createConfirmation();
    context.host.proposeConfirmation(
        proposedConfirmation,
        () -> {
          onApplied.run();
          // Leaders that change before their second listings would otherwise never delete a backup.
          var listings = new LinkedHashMap<>(earlyListings);
          earlyListings.clear();
          listings.forEach(this::collectGarbage);
        });
  }

  private Confirmation createConfirmation() {
    long fullBackupPosition =
        namedFullBackup == null
            ? tail.getConfirmation().fullBackupPosition()
            : namedFullBackup.name.position();
    long position = Math.max(log.getProvenPosition(), fullBackupPosition);
    if (position >= sampledPosition) {
      provenKeyGeneration = sampledKeyGeneration;
      sampledKeyGeneration = context.host.getOldestKeyGeneration();
      sampledPosition = tail.getPosition();
    }
    int keyGeneration =
        Math.min(provenKeyGeneration, fullBackups.findKeyGeneration(namedFullBackup));
    return new Confirmation(position, keyGeneration, fullBackupPosition);
  }

  @Override
  public void awaitProvenBackup(Runnable action) {
    log.awaitProof(action);
  }

  @Override
  public void awaitRecentBackup(Runnable action) {
    if (log.getLagNanos() < MAX_LAG_NANOS) {
      action.run();
    } else {
      log.awaitRecoverable(action);
    }
  }

  @Override
  public boolean canAnswerNewStore() {
    return log.getLagNanos() < MAX_LAG_NANOS - COMMIT_MARGIN_NANOS;
  }

  @Override
  public void admitDelete(Runnable proposal) {
    waitingDeletes.add(new WaitingDelete(proposal, context.nanoTime()));
    if (waitingDeletes.size() == 1) {
      admitWaitingDeletes();
    }
  }

  private boolean canAdmitDelete() {
    return !fullBackups.isNearLogLimit() && log.canProveNewEntry();
  }

  private void admitWaitingDeletes() {
    if (waitingDeletes.isEmpty()) {
      return;
    }
    boolean isAdmitted = canAdmitDelete();
    long limitNanos = context.nanoTime() - MAX_ADMISSION_NANOS;
    while (!waitingDeletes.isEmpty()
        && (isAdmitted || waitingDeletes.element().arrivalNanos - limitNanos < 0)) {
      Runnable proposal = waitingDeletes.remove().proposal;
      if (isAdmitted) {
        proposal.run();
      }
    }
  }

  /** Returns whether only a full backup can continue the backup, and none has failed yet. */
  public boolean isAwaitingFullBackup() {
    return log.isInterrupted() && !fullBackups.hasFailed();
  }

  /** Returns whether only a full backup can continue the backup, and those fail. */
  public boolean isBlocked() {
    return log.isInterrupted() && fullBackups.hasFailed();
  }

  /**
   * Returns whether released extents have waited long for their proof. No array may be written
   * then, or a provider that fails only the backup would fill the others' disks.
   */
  public boolean isProofOverdue() {
    return isStarted && context.nanoTime() - progressNanos > OVERDUE_NANOS;
  }

  @Override
  public boolean isReleaseProven(long counter) {
    long position = Math.max(log.getProvenPosition(), tail.getConfirmation().position());
    return tail.isReleasedAt(position, counter);
  }

  /** Visits every extent, and counts those that lack a copy. A blocked backup counts as one. */
  public int countBacklog() {
    return fullBackups.countBacklog() + (isBlocked() ? 1 : 0);
  }

  /** Returns by node id how many backup extents need it; those of earlier leaders count as one. */
  public IntUnaryOperator countExtentsByNode() {
    var counts = new Int2IntOpenHashMap();
    counts.defaultReturnValue(fullBackups.getConfirmed() == null ? 1 : 0);
    for (BackupExtent extent : context.extents.values()) {
      extent.streamNodeIds().forEach(nodeId -> counts.addTo(nodeId, 1));
    }
    return counts::get;
  }

  @Override
  public Inspection prepareInspection(StorageNode node) {
    Map<BackupName, IntConsumer> comparisons = new HashMap<>();
    for (BackupExtent extent : context.extents.values()) {
      IntConsumer comparison = extent.prepareComparison(node.getId());
      if (comparison != null) {
        comparisons.put(extent.name, comparison);
      }
    }
    return (summaries, ids, onComplete) -> {
      Map<BackupName, Integer> itemCounts = decodeListing(summaries, ids);
      comparisons.forEach((name, compare) -> compare.accept(itemCounts.getOrDefault(name, 0)));
      inspectExtents(node, itemCounts, onComplete);
    };
  }

  private static Map<BackupName, Integer> decodeListing(List<ExtentSummary> summaries, long[] ids) {
    Map<BackupName, Integer> itemCounts = new HashMap<>();
    for (int index = 0; index < summaries.size(); index++) {
      BackupName name = BackupName.decodeId(ids[2 * index], ids[2 * index + 1]);
      if (name != null) {
        itemCounts.put(name, summaries.get(index).shareCount());
      }
    }
    return itemCounts;
  }

  private void inspectExtents(
      StorageNode node, Map<BackupName, Integer> itemCounts, Consumer<Verdict> onComplete) {
    if (fullBackups.getConfirmed() == null) {
      inherited.recordListing(node, itemCounts);
    }
    Consumer<Verdict> onChecked =
        verdict -> {
          if (verdict == Verdict.CONSISTENT && fullBackups.getConfirmed() == null) {
            earlyListings.put(node, new ArrayList<>(itemCounts.keySet()));
          }
          if (verdict == Verdict.CONSISTENT && isStarted) {
            collectGarbage(node, new ArrayList<>(itemCounts.keySet()));
          }
          onComplete.accept(verdict);
        };
    new BackupEndCheck(context, node, onChecked).start(itemCounts.keySet());
  }

  /** A later leader's extents look like garbage too. The barrier shows that none existed. */
  private void collectGarbage(StorageNode node, List<BackupName> names) {

    names.removeIf(name -> !fullBackups.isGarbage(name));
    if (!names.isEmpty()) {
      context.host.awaitBarrier(() -> deleteGarbage(node, names));
    }
  }

  /** The next listing repeats a deletion that fails. */
  private void deleteGarbage(StorageNode node, List<BackupName> names) {
    List<Label> labels =
        names.stream()
            .filter(fullBackups::isGarbage)
            .map(name -> context.format.computeExtentLabel(node.getProvider(), name))
            .sorted()
            .toList();
    if (!labels.isEmpty() && isDirectoryCurrent.getAsBoolean()) {
      context.table.sendRequest(node, new Request.Delete(labels), 0, _ -> {});
    }
  }
}
