package com.vadelma.vault.shard.records;

import com.vadelma.vault.shard.core.RequestSizes;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;

/**
 * Bounds the bytes that the shuffle pool has taken in and flushes have not yet made room for.
 *
 * <p>Each source may use a multiple of the headroom that is still free, as in a switch with dynamic
 * thresholds. One source alone can take most of the headroom, and none can starve another.
 */
public final class PoolCredit {
  static final int HEADROOM_PAGES = RequestSizes.MAX_BACKLOG_PAGES;
  private static final int FREE_SPACE_MULTIPLE = 4;

  /** What brings entries into the pool. */
  public enum Source {
    STORE,
    MISS,
    SWEEP
  }

  private static final class Account {
    private long debtBytes;
    private IntSupplier pagesInFlight = () -> 0;
  }

  private final int pageCapacity;
  private final Map<Source, Account> accounts = new EnumMap<>(Source.class);

  PoolCredit(int pageCapacity) {
    this.pageCapacity = pageCapacity;
    for (Source source : Source.values()) {
      accounts.put(source, new Account());
    }
  }

  /**
   * Sets how to count the pages that {@code source} has been admitted for and not yet delivered.
   */
  public void setPagesInFlight(Source source, IntSupplier pageCount) {
    getAccount(source).pagesInFlight = pageCount;
  }

  /**
   * Returns how many more pages {@code source} may log or read; negative if it is over its limit.
   */
  public int countFreePages(Source source) {
    int freePages = HEADROOM_PAGES;
    for (Account account : accounts.values()) {
      freePages -= countUsedPages(account);
    }
    return (FREE_SPACE_MULTIPLE * freePages - countUsedPages(getAccount(source)))
        / (FREE_SPACE_MULTIPLE + 1);
  }

  void addDebt(Source source, int byteCount) {
    getAccount(source).debtBytes += byteCount;
  }

  /** Reduces all debts by equal amounts, until their sum is at most {@code backlogBytes}. */
  void settleDebts(long backlogBytes) {
    while (true) {
      long excessBytes = -backlogBytes;
      int debtorCount = 0;
      for (Account account : accounts.values()) {
        excessBytes += account.debtBytes;
        debtorCount += account.debtBytes > 0 ? 1 : 0;
      }
      if (excessBytes <= 0) {
        return;
      }
      for (Account account : accounts.values()) {
        account.debtBytes = Math.max(0, account.debtBytes - Math.ceilDiv(excessBytes, debtorCount));
      }
    }
  }

  private int countUsedPages(Account account) {
    return (int) (account.debtBytes / pageCapacity) + account.pagesInFlight.getAsInt();
  }

  private Account getAccount(Source source) {
    return Objects.requireNonNull(accounts.get(source));
  }
}
