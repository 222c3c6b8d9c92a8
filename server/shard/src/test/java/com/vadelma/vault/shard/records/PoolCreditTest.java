package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.shard.records.PoolCredit.Source;
import java.util.EnumMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class PoolCreditTest {
  private static final int PAGE_CAPACITY = 100;

  private final PoolCredit credit = new PoolCredit(PAGE_CAPACITY);

  @Test
  void eachSourceLeavesCreditToTheOthersWithinTheHeadroom() {
    int storePages = takeAllCredit(Source.STORE);
    int missPages = takeAllCredit(Source.MISS);
    int sweepPages = takeAllCredit(Source.SWEEP);
    assertThat(List.of(storePages, missPages, sweepPages)).containsExactly(1024, 204, 41);
    assertThat(storePages + missPages + sweepPages).isLessThan(PoolCredit.HEADROOM_PAGES);
  }

  @Test
  void competingSourcesGetEqualPartsOfTheFlushedPages() {
    var totals = new EnumMap<Source, Integer>(Source.class);
    long backlogPages = 0;
    for (int flush = 0; flush < 1000; flush++) {
      for (int turn = 0; turn < PoolCredit.HEADROOM_PAGES; turn++) {
        Source source = Source.values()[turn % Source.values().length];
        if (credit.countFreePages(source) > 0) {
          credit.addDebt(source, PAGE_CAPACITY);
          totals.merge(source, 1, Integer::sum);
          backlogPages++;
        }
      }
      backlogPages -= 256;
      credit.settleDebts(backlogPages * PAGE_CAPACITY);
    }
    assertThat(totals.values()).allSatisfy(total -> assertThat(total).isBetween(84_000, 87_000));
  }

  @Test
  void pagesInFlightUseCredit() {
    credit.setPagesInFlight(Source.STORE, () -> 1000);
    assertThat(credit.countFreePages(Source.STORE)).isEqualTo(24);
  }

  private int takeAllCredit(Source source) {
    int pageCount = Math.max(0, credit.countFreePages(source));
    credit.addDebt(source, pageCount * PAGE_CAPACITY);
    return pageCount;
  }
}
