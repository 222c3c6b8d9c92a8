package com.vadelma.vault.shard.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.protocol.ShareCode;
import com.vadelma.vault.shard.ShardFixture;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.store.backup.BackupName.Kind;
import com.vadelma.vault.shard.store.extents.ShardKeys;
import com.vadelma.vault.testing.ExpectedFailure;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The work of a recovery for the fallback batches that a hanging provider causes. */
class FallbackPadSearchTest {
  private static final int PAGE_BYTES = ShardFixture.SETTINGS.pageBytes();

  /** Each batch has one page, and a page needs one slot of pads. */
  private static final int MAX_TRIALS_PER_BATCH = 2;

  private ShardFixture shard;
  private BackupSource source;

  @Test
  @ExpectedFailure(issue = "N-fallback-pad-search", message = "the pad slots that were tried")
  void fallbackBatchIsOpenedWithoutASearchOfThePads() throws Exception {
    shard = new ShardFixture(0);
    assertThat(shard.storeRecord(0, "body")).isInstanceOf(Outcome.Stored.class);
    shard.runFor(Duration.ofSeconds(5));
    shard.hangingProvider = 0;
    for (int id = 0; id < 5; id++) {
      shard.deleteRecord(id);
      shard.runFor(Duration.ofMillis(200));
    }
    source =
        new BackupSource(
            0,
            shard.keyring,
            new ShardKeys(0, () -> shard.keyring),
            (node, request, _, callback) -> callback.accept(shard.handleRequest(node, request)));
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      source.listProvider(provider, new Membership(1, List.of(), shard.members));
    }
    var padSlots = new CountingList<List<List<byte[]>>>();
    for (BackupReader reader : createReaders(Kind.FALLBACK_PADS)) {
      padSlots.elements.addAll(reader.readPadSlots());
    }

    int batchCount = 0;
    int trialCount = 0;
    for (BackupReader reader : createReaders(Kind.FALLBACK_BATCH)) {
      padSlots.readCount = 0;
      // A marker has the name of a fallback batch, and does not open.
      if (!reader.readFallbackBatch(padSlots).batches().isEmpty()) {
        batchCount++;
        trialCount += padSlots.readCount;
      }
    }

    assertThat(batchCount).isPositive();
    assertThat(trialCount)
        .as("the pad slots that were tried for %d batches", batchCount)
        .isLessThanOrEqualTo(MAX_TRIALS_PER_BATCH * batchCount);
  }

  private List<BackupReader> createReaders(Kind kind) {
    return source.getListedExtents(ItemId.KIND_BACKUP).stream()
        .map(BackupName::fromItemId)
        .filter(name -> name.kind() == kind)
        .map(
            name -> {
              var format = new BackupFormat(shard.keyring, name, 1, PAGE_BYTES);
              return new BackupReader(name, format, PAGE_BYTES, ShareCode.of(1), source);
            })
        .toList();
  }

  private static final class CountingList<T> extends AbstractList<T> {
    final List<T> elements = new ArrayList<>();
    int readCount;

    @Override
    public T get(int index) {
      readCount++;
      return elements.get(index);
    }

    @Override
    public int size() {
      return elements.size();
    }
  }
}
