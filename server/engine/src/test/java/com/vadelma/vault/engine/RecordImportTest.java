package com.vadelma.vault.engine;

import static com.vadelma.vault.engine.ShardFixture.checkBody;
import static com.vadelma.vault.engine.ShardFixture.computeTag;
import static com.vadelma.vault.engine.ShardFixture.createFetch;
import static com.vadelma.vault.engine.ShardFixture.createStore;
import static com.vadelma.vault.engine.ShardFixture.generateBody;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.ShardSettings.PadFormat;
import com.vadelma.vault.directory.IndexEntry;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class RecordImportTest {
  private static final long VERSION = -77;

  private final ShardFixture fixture = new ShardFixture(PadFormat.SEED);
  private final RecordImporter importer = requireNonNull(fixture.shard.getImporter());

  @Test
  void importedRecordsKeepTheirVersions() {
    int[] lengths = {0, 3000, 600_000};
    for (int id = 0; id < lengths.length; id++) {
      byte[] body = generateBody(id, lengths[id]);
      assertThat(importRecord(id, body, VERSION + id)).isInstanceOf(Outcome.Stored.class);
      var isProven = new AtomicBoolean();
      importer.awaitProvenBackup(() -> isProven.set(true));
      fixture.runUntil(isProven::get);

      Outcome outcome = fixture.execute(createFetch(id));
      checkBody(outcome, body);
      assertThat(((Outcome.Found) outcome).version()).isEqualTo(VERSION + id);
    }
  }

  @Test
  void placeholderIsUnreadableUntilReplaced() {
    var isApplied = new AtomicBoolean();
    importer.commitCommands(
        List.of(
            new Command.ImportPlaceholder(computeTag(1), VERSION, 10, IndexEntry.NONE),
            new Command.ImportPlaceholder(computeTag(2), VERSION + 1, 10, IndexEntry.NONE),
            new Command.ImportPlaceholder(computeTag(3), VERSION + 2, 10, IndexEntry.NONE)),
        () -> isApplied.set(true));
    fixture.runUntil(isApplied::get);

    assertThat(fixture.execute(createFetch(1)))
        .isEqualTo(new Outcome.Refused(Outcome.RefusalCause.PAGE_UNREADABLE));
    assertThat(fixture.execute(new Operation.Fetch(computeTag(1), Precondition.NONE, true)))
        .isEqualTo(new Outcome.Metadata(VERSION, 10, null));

    byte[] body = generateBody(1, 10);
    assertThat(importRecord(1, body, VERSION)).isInstanceOf(Outcome.Stored.class);
    assertThat(fixture.execute(createStore(2, body))).isInstanceOf(Outcome.Stored.class);
    assertThat(fixture.execute(new Operation.Delete(computeTag(3), Precondition.NONE, null)))
        .isInstanceOf(Outcome.Deleted.class);

    checkBody(fixture.execute(createFetch(1)), body);
    checkBody(fixture.execute(createFetch(2)), body);
    assertThat(fixture.execute(createFetch(3))).isInstanceOf(Outcome.NotFound.class);
    assertThat(fixture.shard.getDirectory().getPlaceholderCount()).isZero();
  }

  private Outcome importRecord(int id, byte[] body, long version) {
    var outcomes = new ArrayList<Outcome>();
    importer.importRecord(createStore(id, body), version, outcomes::add);
    fixture.runUntil(() -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
