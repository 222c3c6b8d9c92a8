package com.vadelma.vault.simulation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The reference-counted pages of {@link MemoryDisk}s. For use by one thread.
 *
 * <p>A page is an index into slabs that later pools reuse, so the garbage collector does not copy a
 * disk's bytes.
 */
public final class PagePool {
  static final int PAGE_BYTES = 4096;

  /** The page of zeros, which is never written and has no reference count. */
  static final int ZERO_PAGE = 0;

  private static final int PAGES_PER_SLAB = 64;
  private static final byte[] ZEROS = new byte[PAGE_BYTES];
  private static final Queue<byte[]> FREE_SLABS = new ConcurrentLinkedQueue<>();

  private final List<byte[]> slabs = new ArrayList<>(List.of(ZEROS));
  private final IntArrayList referenceCounts = new IntArrayList(new int[PAGES_PER_SLAB]);
  private final IntArrayList freePages = new IntArrayList();

  /** Passes all pages to later pools. No disk of this pool may be used afterwards. */
  public void recycleSlabs() {
    FREE_SLABS.addAll(slabs.subList(1, slabs.size()));
    slabs.clear();
  }

  void retainPage(int page) {
    if (page != ZERO_PAGE) {
      referenceCounts.elements()[page]++;
    }
  }

  void releasePage(int page) {
    if (page != ZERO_PAGE && --referenceCounts.elements()[page] == 0) {
      freePages.push(page);
    }
  }

  /** Appends {@code length} bytes from {@code offset} of {@code page} to {@code target}. */
  void readPage(int page, int offset, int length, ByteBuffer target) {
    target.put(getSlab(page), getSlabOffset(page) + offset, length);
  }

  /**
   * Takes over a reference to {@code page}, and returns one to a page that differs from it by the
   * next {@code length} bytes of {@code source} at {@code offset}. A shared page stays unchanged.
   */
  int writePage(int page, int offset, int length, ByteBuffer source) {
    int target = referenceCounts.getInt(page) == 1 ? page : allocatePage();
    byte[] slab = getSlab(target);
    int start = getSlabOffset(target);
    if (target != page) {
      if (length < PAGE_BYTES) {
        System.arraycopy(getSlab(page), getSlabOffset(page), slab, start, PAGE_BYTES);
      }
      releasePage(page);
    }
    source.get(slab, start + offset, length);
    if (Arrays.equals(slab, start, start + PAGE_BYTES, ZEROS, 0, PAGE_BYTES)) {
      releasePage(target);
      return ZERO_PAGE;
    }
    return target;
  }

  private int allocatePage() {
    if (freePages.isEmpty()) {
      byte[] slab = FREE_SLABS.poll();
      slabs.add(slab == null ? new byte[PAGES_PER_SLAB * PAGE_BYTES] : slab);
      for (int count = 0; count < PAGES_PER_SLAB; count++) {
        freePages.push(slabs.size() * PAGES_PER_SLAB - 1 - count);
        referenceCounts.add(0);
      }
    }
    int page = freePages.popInt();
    referenceCounts.set(page, 1);
    return page;
  }

  private byte[] getSlab(int page) {
    return slabs.get(page / PAGES_PER_SLAB);
  }

  private static int getSlabOffset(int page) {
    return page % PAGES_PER_SLAB * PAGE_BYTES;
  }
}
