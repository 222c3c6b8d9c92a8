package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.PageCodec;
import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.crypto.XorShares;
import com.vadelma.vault.migration.directory.Extent;
import com.vadelma.vault.migration.directory.PageTable;
import com.vadelma.vault.migration.directory.Slots;
import com.vadelma.vault.migration.reader.ShareFetcher.FetchedShare;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every stored page of a shard, live or dead, so that providers learn nothing of which pages
 * hold records. A window has thousands of pages, whose shares each node is asked for in the order
 * of their labels. Blocks.
 */
final class PageScanner {
  private static final int WINDOW_BYTES = 8 << 20;

  private final ReaderEnvironment environment;
  private final PageTable pages;
  private final PagedKeys keys;
  private final List<ShareFetcher> fetchers;
  private final LongList slots = new LongArrayList();

  /** Receives the live pages, on the thread that scans. */
  interface Visitor {
    /** {@code entries} is null if a share is lost at all its nodes. */
    void visitPage(long slot, @Nullable List<PageEntry> entries)
        throws IOException, InterruptedException;
  }

  PageScanner(ReaderEnvironment environment, PageTable pages) {
    this.environment = environment;
    this.pages = pages;
    keys = new PagedKeys(environment.shard(), environment.keyring());
    fetchers =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(provider -> new ShareFetcher(environment, pages, provider))
            .toList();
    for (Extent extent : pages.getExtents()) {
      IntStream.range(0, extent.getCapacity())
          .filter(extent::isPage)
          .mapToLong(offset -> Slots.of(extent.getNumber(), offset))
          .filter(pages::isStoredPage)
          .forEach(slots::add);
    }
  }

  /** Throws if a live page is unreadable while some of its nodes are silent. */
  void scanPages(Visitor visitor) throws IOException, InterruptedException {
    // Equal windows keep the last one from being small enough to show which shares form a page.
    int windowCount = Math.ceilDiv(slots.size(), WINDOW_BYTES / environment.format().pageBytes());
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<List<FetchedShare>>> nextWindow = startFetch(executor, 0, windowCount);
      for (int window = 0; window < windowCount; window++) {
        var sharesByProvider = new ArrayList<List<FetchedShare>>();
        for (Future<List<FetchedShare>> shares : nextWindow) {
          sharesByProvider.add(shares.get());
        }
        nextWindow = startFetch(executor, window + 1, windowCount);
        visitWindow(getWindow(window, windowCount), sharesByProvider, visitor);
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("the read of a window of pages failed", e);
    } finally {
      executor.shutdownNow();
    }
  }

  private LongList getWindow(long window, int windowCount) {
    return slots.subList(
        (int) (window * slots.size() / windowCount),
        (int) ((window + 1) * slots.size() / windowCount));
  }

  private List<Future<List<FetchedShare>>> startFetch(
      ExecutorService executor, int window, int windowCount) {
    if (window == windowCount) {
      return List.of();
    }
    LongList pageSlots = getWindow(window, windowCount);
    return fetchers.stream()
        .map(fetcher -> executor.submit(() -> fetcher.fetchShares(pageSlots)))
        .toList();
  }

  private void visitWindow(
      LongList pageSlots, List<List<FetchedShare>> sharesByProvider, Visitor visitor)
      throws IOException, InterruptedException {
    for (int index = 0; index < pageSlots.size(); index++) {
      long slot = pageSlots.getLong(index);
      if (pages.hasLiveEntry(slot)) {
        var shares = new ArrayList<byte[]>();
        for (List<FetchedShare> providerShares : sharesByProvider) {
          FetchedShare fetched = providerShares.get(index);
          checkAnswered(fetched);
          Optional.ofNullable(fetched.share()).ifPresent(shares::add);
        }
        visitor.visitPage(slot, openPage(slot, shares));
      }
    }
  }

  private void checkAnswered(FetchedShare fetched) throws IOException {
    if (!fetched.silentNodes().isEmpty()) {
      throw new IOException(
          "shard %d: nodes %s do not answer, and the others lack shares of its records; start them, and repeat the command"
              .formatted(environment.shard(), fetched.silentNodes()));
    }
  }

  private @Nullable List<PageEntry> openPage(long slot, List<byte[]> shares) {
    if (shares.size() < Membership.PROVIDER_COUNT) {
      return null;
    }
    int sealedBytes = environment.format().pageBytes() - ShareAuthenticator.MAC_BYTES;
    byte[] sealed =
        XorShares.combineShares(
            shares.get(0), shares.get(1), shares.get(2), shares.get(3), sealedBytes);
    byte[] plaintext = keys.getPageCipher(pages.getExtentOf(slot)).openPage(slot, sealed);
    return plaintext == null ? null : PageCodec.decodeEntries(plaintext);
  }
}
