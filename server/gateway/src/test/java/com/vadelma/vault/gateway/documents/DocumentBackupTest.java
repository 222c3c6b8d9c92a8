package com.vadelma.vault.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.common.Membership.StorageKind;
import com.vadelma.vault.common.Membership.StorageMember;
import com.vadelma.vault.common.Scheduler;
import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.crypto.DocumentCipher;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.storage.memory.MemoryProviders;
import com.vadelma.vault.testing.ExpectedFailure;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentBackupTest {
  private static final int ERASURE_DEADLINE_SECONDS = 3600;
  private static final Membership MEMBERSHIP =
      new Membership(
          1,
          List.of(),
          IntStream.range(0, Membership.PROVIDER_COUNT)
              .mapToObj(
                  id ->
                      new StorageMember(
                          id + 1, "n" + id, id, "o" + id, StorageKind.NATIVE, "m", "", 0, false))
              .toList());
  private static final Credentials INITIAL = createCredentials(1, 1);

  private final MemoryProviders providers = new MemoryProviders(new DirectScheduler());
  private final List<Request> requests = new ArrayList<>();
  private final Keyring keyring = Keyring.generate(new SecureRandom());
  private final DocumentBackup<Credentials> backup =
      new DocumentBackup<>(
          DocumentType.CREDENTIALS,
          keyring,
          new ShardSettings(1000, ERASURE_DEADLINE_SECONDS, 60),
          this::sendRequest);
  private BiFunction<StorageMember, Response, Response> responseEditor = (_, response) -> response;

  @Test
  void newestVersionSurvivesAnOutdatedWriterAndReplacesOlderOnes() {
    Credentials newest = createCredentials(3, 1000);
    backup.writeValue(createCredentials(2, 5), MEMBERSHIP, 0);
    assertThat(backup.writeValue(newest, MEMBERSHIP, 0)).isEqualTo(4);
    assertThat(requests).filteredOn(Request.Delete.class::isInstance).hasSize(4);
    requests.clear();
    backup.writeValue(newest, MEMBERSHIP, 0);
    assertThat(requests).noneMatch(Request.Put.class::isInstance);

    backup.writeValue(createCredentials(2, 5), MEMBERSHIP, 0);

    assertThat(backup.readNewestValue(INITIAL, MEMBERSHIP)).isEqualTo(newest);
    assertThat(backup.readNewestValue(createCredentials(4, 1), MEMBERSHIP).version()).isEqualTo(4);
  }

  @Test
  void unchangedCopyIsReplacedWithinHalfOfTheErasureDeadline() {
    Credentials credentials = createCredentials(2, 5);
    backup.writeValue(credentials, MEMBERSHIP, 0);
    backup.writeValue(credentials, MEMBERSHIP, backup.getPeriod().toMillis());
    assertThat(requests).filteredOn(Request.Put.class::isInstance).hasSize(4);

    backup.writeValue(credentials, MEMBERSHIP, ERASURE_DEADLINE_SECONDS * 1000L / 2);

    assertThat(requests).filteredOn(Request.Delete.class::isInstance).hasSize(4);
    assertThat(backup.readNewestValue(INITIAL, MEMBERSHIP)).isEqualTo(credentials);
  }

  @Test
  void oneHonestProviderIsEnoughAndForgedCopiesAreIgnored() {
    Credentials newest = createCredentials(2, 5);
    backup.writeValue(newest, MEMBERSHIP, 0);

    responseEditor = (node, response) -> node.provider() == 3 ? response : forgeShares(response);
    assertThat(backup.readNewestValue(INITIAL, MEMBERSHIP)).isEqualTo(newest);
    responseEditor = (_, response) -> forgeShares(response);
    assertThat(backup.readNewestValue(INITIAL, MEMBERSHIP)).isEqualTo(INITIAL);
  }

  /** The sizes are those of a piece of the smallest page, and of the largest page. */
  @ParameterizedTest
  @ValueSource(ints = {129, 32_768})
  void copyInTheBlocksOfAnEarlierReleaseIsRead(int blockBytes) {
    Credentials newest = createCredentials(2, 1000);
    StorageMember node = MEMBERSHIP.nodes().getFirst();
    String name = DocumentType.CREDENTIALS.name();
    var cipher = new DocumentCipher(keyring, name, node.provider());
    var sealed =
        cipher.sealDocument(Json.toBytes(Map.of("time_millis", 0, name, newest)), blockBytes);
    List<Label> labels =
        IntStream.range(0, sealed.bytes().length / blockBytes)
            .mapToObj(index -> Label.fromBytes(cipher.computeBlockLabel(sealed.name(), index)))
            .toList();
    var put =
        new Request.Put(
            cipher.computeOwner(), Label.fromBytes(sealed.name()), labels, sealed.bytes());
    sendRequest(node, put, Long.MAX_VALUE / 2, _ -> {});

    assertThat(backup.readNewestValue(INITIAL, MEMBERSHIP)).isEqualTo(newest);
  }

  @Test
  void requestsAreSortedByLabel() {
    backup.writeValue(createCredentials(2, 1000), MEMBERSHIP, 0);
    backup.readNewestValue(INITIAL, MEMBERSHIP);

    assertThat(requests)
        .filteredOn(Request.Put.class::isInstance)
        .isNotEmpty()
        .allSatisfy(put -> assertThat(((Request.Put) put).labels()).isSorted());
    assertThat(requests)
        .filteredOn(Request.Get.class::isInstance)
        .isNotEmpty()
        .allSatisfy(get -> assertThat(((Request.Get) get).labels()).isSorted());
  }

  @Test
  void unreachableProvidersAreNotCounted() {
    responseEditor =
        (node, response) -> node.provider() == 0 ? response : new Response.Unreachable("stopped");

    assertThat(backup.writeValue(createCredentials(2, 1), MEMBERSHIP, 0)).isOne();
  }

  @Test
  void readIsRefusedIfSilentProvidersCouldHideAChange() throws IOException {
    Credentials newest = createCredentials(2, 1);
    backup.writeValue(newest, new Membership(1, List.of(), MEMBERSHIP.nodes().subList(0, 2)), 0);

    responseEditor =
        (node, response) -> node.provider() < 1 ? new Response.Unreachable("stopped") : response;
    assertThat(backup.readAcknowledgedValue(INITIAL, MEMBERSHIP, false)).isEqualTo(newest);
    responseEditor =
        (node, response) -> node.provider() < 2 ? new Response.Unreachable("stopped") : response;
    assertThatThrownBy(() -> backup.readAcknowledgedValue(INITIAL, MEMBERSHIP, false))
        .hasMessageContaining("too few nodes of 2 providers");
    assertThat(backup.readAcknowledgedValue(INITIAL, MEMBERSHIP, true)).isEqualTo(INITIAL);
  }

  @Test
  void nodeThatMissedAChangeLacksItsCopyUntilAnyGatewayWritesIt() throws IOException {
    backup.writeValue(createCredentials(2, 1), MEMBERSHIP, 0);
    responseEditor =
        (node, response) -> node.provider() == 0 ? new Response.Unreachable("stopped") : response;
    Credentials newest = createCredentials(3, 1);
    backup.writeValue(newest, MEMBERSHIP, 0);
    assertThat(backup.listNodesWithoutCopy(MEMBERSHIP)).isEmpty();

    responseEditor = (_, response) -> response;
    assertThat(backup.listNodesWithoutCopy(MEMBERSHIP)).containsExactly("n0");

    writeCopyToFirstNode(newest);
    assertThat(backup.listNodesWithoutCopy(MEMBERSHIP)).isEmpty();
    assertCheckOnlyListsExtents();
  }

  @Test
  void nodeThatRolledBackLacksItsCopy() throws IOException {
    backup.writeValue(createCredentials(3, 1), MEMBERSHIP, 0);
    assertCheckOnlyListsExtents();

    var extents = openFirstNode().listExtents().stream().map(Response.ExtentSummary::extent);
    sendRequest(MEMBERSHIP.nodes().getFirst(), new Request.Delete(extents.toList()), 0, _ -> {});
    writeCopyToFirstNode(createCredentials(2, 1));

    assertThat(backup.listNodesWithoutCopy(MEMBERSHIP)).containsExactly("n0");
  }

  @Test
  @ExpectedFailure(issue = "N-unreadable-document-copy", message = "the nodes without a copy")
  void nodeWhoseCopyIsUnreadableLacksItsCopy() {
    backup.writeValue(createCredentials(2, 1), MEMBERSHIP, 0);

    responseEditor = (node, response) -> node.provider() == 0 ? forgeShares(response) : response;

    assertThat(backup.listNodesWithoutCopy(MEMBERSHIP))
        .as("the nodes without a copy")
        .containsExactly("n0");
  }

  private void assertCheckOnlyListsExtents() {
    requests.clear();
    assertThat(backup.listNodesWithoutCopy(MEMBERSHIP)).isEmpty();
    assertThat(requests).hasSize(4).allMatch(Request.ListExtents.class::isInstance);
  }

  private void writeCopyToFirstNode(Credentials value) throws IOException {
    openFirstNode().writeCopy(new DocumentCopies.Copy<>(0, value), Duration.ofSeconds(1));
  }

  private DocumentCopies<Credentials> openFirstNode() {
    return new DocumentCopies<>(
        DocumentType.CREDENTIALS,
        MEMBERSHIP.nodes().getFirst(),
        keyring,
        this::sendRequest,
        Duration.ofSeconds(1));
  }

  private static Response forgeShares(Response response) {
    return response instanceof Response.Shares(var state, var shares)
        ? new Response.Shares(state, shares.stream().map(share -> new byte[share.length]).toList())
        : response;
  }

  private static Credentials createCredentials(long version, int credentialCount) {
    return new Credentials(
        version,
        IntStream.range(0, credentialCount)
            .mapToObj(
                index ->
                    new Credential(
                        "c" + index, "hash" + index, EnumSet.allOf(Right.class), List.of("a/"), 0))
            .toList());
  }

  private synchronized void sendRequest(
      StorageMember node, Request request, long timeoutNanos, Consumer<Response> callback) {
    requests.add(request);
    providers.send(
        node,
        request,
        timeoutNanos,
        response -> callback.accept(responseEditor.apply(node, response)));
  }

  private static final class DirectScheduler implements Scheduler {
    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      task.run();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }
}
