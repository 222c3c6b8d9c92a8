package com.vadelma.vault.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentReplicaTest {
  @Test
  void voteOnTheLargestDocumentFitsIntoAMessage(@TempDir Path directory) throws IOException {
    DocumentReplica<String> acceptor = createReplica(directory.resolve("acceptor"));
    DocumentReplica<String> proposer = createReplica(directory.resolve("proposer"));
    byte[] committed = Json.toBytes("a".repeat(9_000_000));
    byte[] proposed = Json.toBytes("b".repeat(9_000_001));
    acceptor.commitValue(committed);
    acceptor.startVoting();

    byte[] encoded =
        Json.toBytes(acceptor.acceptProposal(new DocumentReplica.Proposal(1, proposed)));

    assertThat(encoded.length).isLessThan(SplitEnvironment.MAX_MESSAGE_BYTES);
    var message = Json.fromBytes(encoded, DocumentReplica.VoteMessage.class);
    assertThat(proposer.resolveVote(message)).isNull();
    proposer.commitValue(committed);
    DocumentReplica.Vote vote = proposer.resolveVote(message);
    assertThat(vote.committed()).isEqualTo(committed);
    assertThat(vote.accepted().value()).isEqualTo(proposed);
  }

  @Test
  void outdatedProposalIsOverwrittenAfterAFailedWrite(@TempDir Path directory) throws IOException {
    DocumentReplica<String> acceptor = createReplica(directory.resolve("acceptor"));
    acceptor.startVoting();
    byte[] retired = Json.toBytes("retired");
    acceptor.acceptProposal(new DocumentReplica.Proposal(1, retired));
    Path ballot = directory.resolve("acceptor.ballot");
    byte[] outdatedState = Files.readAllBytes(ballot);
    // No file can replace a directory.
    Files.delete(ballot);
    Files.createDirectory(ballot);
    assertThatIOException().isThrownBy(() -> acceptor.commitValue(Json.toBytes("the successor")));
    Files.delete(ballot);
    Files.write(ballot, outdatedState);
    assertThat(ballot).content().contains(Base64.getEncoder().encodeToString(retired));

    acceptor.restoreLostFile();

    assertThat(ballot).content().doesNotContain(Base64.getEncoder().encodeToString(retired));
  }

  /** The version of the document is its length. */
  private static DocumentReplica<String> createReplica(Path file) throws IOException {
    return new DocumentReplica<>(
        new JsonFormat<>(
            "test", String.class, String::length, file, "cluster", _ -> "", (_, _) -> {}),
        () -> new Membership(1, List.of(), List.of()));
  }
}
