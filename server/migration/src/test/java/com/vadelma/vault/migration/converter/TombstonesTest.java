package com.vadelma.vault.migration.converter;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.migration.reader.PagedKeys;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All four providers are PostgreSQL servers, at which an extent stays in its first partition. */
class TombstonesTest {
  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final Tombstones tombstones =
      new Tombstones(
          keyring,
          new Membership(
              1, List.of(), IntStream.range(0, 4).mapToObj(TombstonesTest::createMember).toList()),
          (node, request, _, callback) -> callback.accept(answerRequest(node, request)));
  private final Map<Integer, Integer> partitionByProvider = new HashMap<>();
  private int currentPartition;
  private int remainingWriteCount = Integer.MAX_VALUE;

  @Test
  void moveLeavesNoTombstoneInAnOldPartition() throws IOException {
    tombstones.writeDurably(1);
    currentPartition = 1;

    assertThat(tombstones.moveAtDatabases(0)).isCompletedWithValue(true);

    assertThat(partitionByProvider.values()).containsExactly(1, 1, 1, 1);
  }

  @Test
  void interruptedMovesLeaveAtMostOneProviderWithoutTheTombstone() throws IOException {
    tombstones.writeDurably(1);

    for (int writeCount = 11; writeCount >= 0; writeCount--) {
      remainingWriteCount = writeCount;
      assertThat(tombstones.moveAtDatabases(0)).isCompletedWithValue(false);
      assertThat(partitionByProvider).hasSizeGreaterThanOrEqualTo(3);
    }

    assertThat(tombstones.isConversionCommitted()).isTrue();
  }

  @Test
  void tombstoneOfOneProviderIsMovedAndNotCopied() {
    partitionByProvider.put(2, 0);
    currentPartition = 1;

    assertThat(tombstones.moveAtDatabases(0)).isCompletedWithValue(true);

    assertThat(partitionByProvider).isEqualTo(Map.of(2, 1));
  }

  private static StorageMember createMember(int provider) {
    return new StorageMember(
        provider + 1, "p" + provider, provider, "", StorageKind.POSTGRESQL, "", "host", 1, false);
  }

  private Response answerRequest(StorageMember node, Request request) {
    var state = new Response.NodeState(1, false);
    if (request instanceof Request.ListExtents) {
      var extent =
          new Response.ExtentSummary(new PagedKeys(0, keyring).getTombstone(node.provider()), 1, 0);
      return new Response.Extents(
          state, partitionByProvider.containsKey(node.provider()) ? List.of(extent) : List.of());
    }
    if (remainingWriteCount-- <= 0) {
      return new Response.Unreachable("the test has interrupted the move");
    }
    if (request instanceof Request.Put) {
      partitionByProvider.putIfAbsent(node.provider(), currentPartition);
    } else {
      partitionByProvider.remove(node.provider());
    }
    return new Response.Done(state);
  }
}
