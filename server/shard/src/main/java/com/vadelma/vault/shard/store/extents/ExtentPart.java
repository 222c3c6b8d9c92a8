package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.shard.store.nodes.Layout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader knows about the copies of one extent at one provider. */
final class ExtentPart {
  final Extent extent;
  final int provider;

  /** By column. {@link CopyIndex} keeps their nodes equal to those in the directory. */
  List<Copy> copies = List.of();

  /** Whether no new page may have a share here. */
  boolean isDegraded;

  /** The result of the latest assessment by {@link RedundancyTracker}. */
  boolean lacksCopy;

  /** The repairs that have failed since the last one that succeeded. */
  int failedRepairCount;

  /** What one node holds of one extent. */
  record Content(int shareCount, long labelDigest) {
    static final Content EMPTY = new Content(0, 0);
  }

  /** One node's whole copy, or its column of the stripes. */
  static final class Copy {
    final int nodeId;

    /** The {@link CopyIndex#getVersion version} since which the node must hold fixed shares. */
    long closedVersion = Long.MAX_VALUE;

    /** Whether the node may lack committed shares, by a failed put or by its share count. */
    boolean isIncomplete;

    /** The content that the node last reported of the closed extent. */
    @Nullable Content listedContent;

    /** The content with which a check of labels found every committed share. */
    @Nullable Content checkedContent;

    /** The label digest of a stripe's column, if it was known at the last listing. */
    @Nullable Long expectedDigest;

    /** Since when recopies have failed despite enough complete sources; null after a success. */
    @Nullable Long recopyFailingSinceNanos;

    Copy(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  ExtentPart(Extent extent, int provider) {
    this.extent = extent;
    this.provider = provider;
  }

  Layout getLayout() {
    return Layout.of(extent, provider);
  }

  @Nullable Copy findCopy(int nodeId) {
    for (Copy copy : copies) {
      if (copy.nodeId == nodeId) {
        return copy;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code copy} may have a gap.
   *
   * <p>Shares of failed batches can hide a gap from the committed count, but not from a peer's
   * listing. They may also have too few pieces to be rebuilt, so listings need not converge. A copy
   * that differs from a peer's is therefore recopied once and then checked label by label. The
   * nodes of a stripe hold different labels, so each is compared with its column instead.
   */
  boolean needsRecopy(Copy copy) {
    Content content = copy.listedContent;
    if (copy.isIncomplete) {
      return true;
    } else if (content == null || content.equals(copy.checkedContent)) {
      return false;
    } else if (getLayout().isStriped()) {
      return copy.expectedDigest != null && copy.expectedDigest != content.labelDigest();
    }
    return copies.stream()
        .anyMatch(
            peer ->
                !peer.isIncomplete
                    && peer.listedContent != null
                    && !content.equals(peer.listedContent));
  }

  /** Returns whether {@link #needsRecopy} has what it needs to find a gap in any copy. */
  boolean isFullyListed() {
    return copies.stream().allMatch(this::isListed);
  }

  boolean isListed(Copy copy) {
    return copy.listedContent != null && (!getLayout().isStriped() || copy.expectedDigest != null);
  }
}
