package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.routing.CallHandlers;
import com.vadelma.vault.gateway.routing.PeerMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Asks the storage nodes for their copies of the documents, for the cluster's report. */
public final class DocumentCopyCheck {
  /** Returns the names of the nodes that answer now, and lack a current copy of some document. */
  public static final PeerMethod<Boolean, String[]> LIST_NODES_WITHOUT_COPY =
      new PeerMethod<>("documents.nodes-without-copy", Boolean.class, String[].class);

  private DocumentCopyCheck() {}

  public static void addHandler(
      CallHandlers handlers,
      Supplier<Membership> membership,
      Map<ReplicatedDocument<?>, DocumentBackup<?>> backups) {
    handlers.addHandler(
        LIST_NODES_WITHOUT_COPY, _ -> listNodesWithoutCopy(membership.get(), backups));
  }

  private static String[] listNodesWithoutCopy(
      Membership membership, Map<ReplicatedDocument<?>, DocumentBackup<?>> backups) {
    // Version 1 is in every bundle, and has no backup.
    List<CompletableFuture<List<String>>> listings =
        backups.entrySet().stream()
            .filter(entry -> entry.getKey().getVersion() > 1)
            .map(
                entry ->
                    CompletableFuture.supplyAsync(
                        () -> entry.getValue().listNodesWithoutCopy(membership),
                        Thread::startVirtualThread))
            .toList();
    return listings.stream()
        .flatMap(listing -> listing.join().stream())
        .distinct()
        .toArray(String[]::new);
  }
}
