package com.vadelma.vault.storage.backup;

import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.storage.backup.BackupName.Kind;
import com.vadelma.vault.storage.inventory.BackupInspector.Verdict;
import com.vadelma.vault.storage.nodes.StorageNode;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks that the backup on one node ends with a log entry that the directory has applied. A name
 * shows only where an extent starts, so this reads the headers of its last items. A node can hide
 * its items, but cannot invent a header.
 */
final class BackupEndCheck {
  /** The newest extents and items are checked, because the last few may be empty or damaged. */
  private static final int MAX_EXTENT_COUNT = 4;

  private static final int MAX_ITEM_COUNT = 3;

  /** Several times the items of the largest honest extent. */
  private static final int MAX_LABEL_COUNT = 1 << 15;

  private final BackupContext context;
  private final StorageNode node;
  private final Consumer<Verdict> onComplete;
  private final ArrayDeque<BackupName> pendingNames = new ArrayDeque<>();

  BackupEndCheck(BackupContext context, StorageNode node, Consumer<Verdict> onComplete) {
    this.context = context;
    this.node = node;
    this.onComplete = onComplete;
  }

  /**
   * Of the segments that start at a confirmed position, only the last can have continued after the
   * confirmation. A verified node has passed that check, and needs only later extents checked.
   */
  void start(Collection<BackupName> listedNames) {
    List<BackupName> names =
        listedNames.stream()
            .filter(name -> name.kind() != Kind.PADS && !context.extents.containsKey(name))
            .sorted(Comparator.reverseOrder())
            .toList();
    long position =
        node.isVerified() ? context.tail.getPosition() + 1 : context.tail.getCheckedPosition();
    addNames(names, name -> name.position() > position);
    if (!node.isVerified()) {
      long lastStart =
          names.stream()
              .filter(name -> name.kind() == Kind.SEGMENT && name.position() <= position)
              .mapToLong(BackupName::position)
              .findFirst()
              .orElse(-1);
      addNames(names, name -> name.kind() == Kind.SEGMENT && name.position() == lastStart);
    }
    checkNextExtent();
  }

  private void addNames(List<BackupName> names, Predicate<BackupName> condition) {
    names.stream().filter(condition).limit(MAX_EXTENT_COUNT).forEach(pendingNames::add);
  }

  private void checkNextExtent() {
    BackupName name = pendingNames.poll();
    if (name == null) {
      onComplete.accept(Verdict.CONSISTENT);
      return;
    }
    context.table.sendRequest(
        node,
        new Request.ListLabels(context.format.computeExtentLabel(node.getProvider(), name)),
        0,
        response -> {
          if (response instanceof Response.Labels listing) {
            List<Label> labels = listing.labels();
            readLastItems(name, labels.subList(0, Math.min(labels.size(), MAX_LABEL_COUNT)));
          } else {
            onComplete.accept(Verdict.UNANSWERED);
          }
        });
  }

  private void readLastItems(BackupName name, List<Label> labels) {
    int provider = node.getProvider();
    List<Integer> indexes =
        context
            .format
            .decodeItemIndexes(provider, name, labels)
            .boxed()
            .sorted(Comparator.reverseOrder())
            .limit(MAX_ITEM_COUNT)
            .sorted(Comparator.comparing(i -> context.format.computeItemLabel(provider, name, i)))
            .toList();
    if (indexes.isEmpty()) {
      checkNextExtent();
      return;
    }
    var get =
        new Request.Get(
            indexes.stream().map(i -> context.format.computeItemLabel(provider, name, i)).toList());
    context.table.sendRequest(
        node,
        get,
        indexes.size() * 2 * BackupFormat.CHUNK_BYTES,
        response -> {
          if (!(response instanceof Response.Shares reply)
              || reply.shares().size() != indexes.size()) {
            onComplete.accept(Verdict.UNANSWERED);
          } else if (showsUnknownEntry(name, indexes, reply)) {
            onComplete.accept(Verdict.NEWER);
          } else {
            checkNextExtent();
          }
        });
  }

  private boolean showsUnknownEntry(BackupName name, List<Integer> indexes, Response.Shares reply) {
    for (int index = 0; index < indexes.size(); index++) {
      byte[] item = reply.shares().get(index);
      ItemHeader header =
          item == null
              ? null
              : context.format.openHeader(node.getProvider(), name, indexes.get(index), item);
      if (header != null && context.tail.isContradictedBy(header)) {
        return true;
      }
    }
    return false;
  }
}
