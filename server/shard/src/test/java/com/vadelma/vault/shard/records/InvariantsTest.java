package com.vadelma.vault.shard.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.RecordTag;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.Outcome.RefusalCause;
import com.vadelma.vault.shard.core.Invariants;
import com.vadelma.vault.shard.core.LeaderContext;
import com.vadelma.vault.shard.core.Proposer;
import com.vadelma.vault.shard.store.pages.UnreadPages;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each check must stop an illegal step, and name both sides. */
class InvariantsTest {
  private final List<Outcome> answers = new ArrayList<>();
  private final PendingOperation pending =
      new PendingOperation(
          new Operation.Delete(new RecordTag(1, 2), Precondition.NONE, null), answers::add, 0, 0);

  @Test
  void proposedWriteCannotBeRefused() {
    pending.markProposed(1);
    assertThatThrownBy(() -> pending.sendAnswer(new Outcome.Refused(RefusalCause.OVERLOADED)))
        .hasMessageContainingAll("PROPOSED", "Refused");
    assertThat(answers).isEmpty();
  }

  @Test
  void refusedWriteIsNeitherProposedNorAnsweredAgain() {
    pending.sendAnswer(new Outcome.Refused(RefusalCause.OVERLOADED));
    assertThatThrownBy(() -> pending.markProposed(1))
        .hasMessage("an operation cannot change from ANSWERED to PROPOSED");
    assertThatThrownBy(() -> pending.sendAnswer(new Outcome.Deleted()))
        .hasMessage("an operation cannot change from ANSWERED to ANSWERED");
    assertThat(answers).hasSize(1);
  }

  @Test
  void storeIsNotProposedWhileItWaitsForAPage() {
    assertThatThrownBy(
            () -> Invariants.checkTransition("a store", StoreState.QUEUED, StoreState.PROPOSED))
        .hasMessage("a store cannot change from QUEUED to PROPOSED");
  }

  @Test
  void pageIsRetiredOnce() throws Exception {
    var fixture = new ShardFixture(1);
    fixture.storeRecord(0, "body");
    LeaderContext context = fixture.createContext();
    // Later stores end the record's delay, and a flush moves it from the log to an unread page.
    for (int id = 1; id < 1000 && !context.pages.isUnreadPage(fixture.findPageSlot(0)); id++) {
      fixture.storeRecord(id, "body");
    }
    var pages = new UnreadPages(context, new Proposer(context, (_, _, _) -> {}, 1, () -> {}));
    long slot = fixture.findPageSlot(0);
    pages.retireReadPage(slot);
    assertThatThrownBy(() -> pages.retireReadPage(slot))
        .hasMessageContainingAll("retired", "unread");
  }
}
