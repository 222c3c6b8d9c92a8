package com.vadelma.vault.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.common.Json;
import com.vadelma.vault.shard.api.SplitEnvironment;
import java.io.IOException;
import java.nio.file.Path;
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

  /** The version of the document is its length. */
  private static DocumentReplica<String> createReplica(Path file) throws IOException {
    return new DocumentReplica<>(
        new JsonFormat<>(
            "test", String.class, String::length, file, "cluster", _ -> "", (_, _) -> {}));
  }
}
