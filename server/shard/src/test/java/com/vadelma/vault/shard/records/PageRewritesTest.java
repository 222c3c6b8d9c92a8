package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.core.RequestSizes;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that the rewrites of a key rotation or an erasure neither spend nor earn budget. */
class PageRewritesTest {
  private static final int BUDGET_PAGES = 2048;
  private static final long FIRST_OUTDATED_SLOT = 1_000_000;

  private PageRewrites rewrites;

  @BeforeEach
  void createRewrites() throws Exception {
    rewrites = new PageRewrites(new ShardFixture(0).createContext());
  }

  @Test
  void outdatedPagesAreFreeIfPagesAreRetiredWhileTheyWait() {
    queueOutdatedPages(BUDGET_PAGES);
    rewrites.onPagesRetired(1);
    assertThat(takeAllPages()).isEqualTo(BUDGET_PAGES);

    assertThat(spendBudget()).isEqualTo(BUDGET_PAGES);
  }

  @Test
  void floorOfABatchOfOutdatedPagesIsFree() {
    for (int batch = 0; batch < BUDGET_PAGES; batch++) {
      queueOutdatedPages(1);
      assertThat(takeAllPages()).isOne();
    }

    assertThat(spendBudget()).isEqualTo(BUDGET_PAGES);
  }

  @Test
  void floorIsChargedIfOnePageOfTheBatchIsNotOutdated() {
    queueOutdatedPages(1);
    rewrites.queuePage(0);
    assertThat(takeAllPages()).isEqualTo(2);

    assertThat(spendBudget()).isEqualTo(BUDGET_PAGES - (RequestSizes.GROUP_PAGES - 1));
  }

  @Test
  void waitingOutdatedPagesLeaveTheBudgetToOthers() {
    queueOutdatedPages(BUDGET_PAGES);
    rewrites.onPagesRetired(1);

    assertThat(spendBudget()).isEqualTo(2 * BUDGET_PAGES);
    assertThat(spendBudget()).isZero();
  }

  private void queueOutdatedPages(int pageCount) {
    LongStream.range(FIRST_OUTDATED_SLOT, FIRST_OUTDATED_SLOT + pageCount)
        .forEach(rewrites::queueOutdatedPage);
  }

  /** Offers more pages than the budget allows, and returns the size of the resulting queue. */
  private int spendBudget() {
    LongStream.range(0, 2 * BUDGET_PAGES).forEach(rewrites::queuePage);
    return takeAllPages();
  }

  private int takeAllPages() {
    int pageCount = 0;
    while (!rewrites.isEmpty()) {
      pageCount += rewrites.takePages(RequestSizes.FULL_REQUEST_PAGES).size();
    }
    return pageCount;
  }
}
