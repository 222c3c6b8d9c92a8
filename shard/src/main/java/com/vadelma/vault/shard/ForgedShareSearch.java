package com.vadelma.vault.shard;

import com.vadelma.vault.crypto.PageEntry;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.shard.HedgedRead.ShareRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rescues a page that failed authentication: reads every piece of its four shares, tries each
 * combination of the shares that they decode to as they arrive, and reports each node whose piece
 * does not belong to the combination that works.
 */
final class ForgedShareSearch {
  private static final Logger LOG = LoggerFactory.getLogger(ForgedShareSearch.class);

  private final LeaderContext context;
  private final StorageNodes nodes;
  private final Function<List<byte[]>, @Nullable List<PageEntry>> opener;
  private final Consumer<@Nullable List<PageEntry>> onComplete;
  private final List<Copy> copies = new ArrayList<>();
  private final List<List<byte[]>> candidatesByProvider =
      Stream.<List<byte[]>>generate(ArrayList::new).limit(Slots.SHARE_COUNT).toList();
  private final List<byte[]> combination = new ArrayList<>();
  private int outstandingRequests;
  private boolean opened;

  private record Copy(StorageNode node, byte[] share) {}

  ForgedShareSearch(
      LeaderContext context,
      StorageNodes nodes,
      Function<List<byte[]>, @Nullable List<PageEntry>> opener,
      Consumer<@Nullable List<PageEntry>> onComplete) {
    this.context = context;
    this.nodes = nodes;
    this.opener = opener;
    this.onComplete = onComplete;
  }

  void start(List<ShareRead> sources) {
    for (ShareRead source : sources) {
      for (StorageNode node : source.replicas) {
        outstandingRequests++;
        nodes.send(
            node,
            new Request.Get(List.of(source.label)),
            response -> handleResponse(node, response));
      }
    }
  }

  private void handleResponse(StorageNode node, Response response) {
    if (response instanceof Response.Shares reply && reply.shares().size() == 1) {
      byte[] share = reply.shares().getFirst();
      if (share != null && context.hasShareLength(share)) {
        copies.add(new Copy(node, share));
        opened = opened || tryNewCandidates(node.getProvider());
      }
    }
    if (--outstandingRequests > 0) {
      return;
    }
    if (opened) {
      copies.forEach(this::reportIfForged);
    } else {
      onComplete.accept(null);
    }
  }

  private boolean tryNewCandidates(int provider) {
    List<byte[]> pieces =
        copies.stream()
            .filter(copy -> copy.node().getProvider() == provider)
            .map(Copy::share)
            .toList();
    List<byte[]> known = candidatesByProvider.get(provider);
    List<byte[]> added =
        context.code.listCandidates(pieces).stream()
            .filter(share -> known.stream().noneMatch(other -> Arrays.equals(other, share)))
            .toList();
    known.addAll(0, added);
    var candidates = new ArrayList<>(candidatesByProvider);
    candidates.set(provider, added);
    return tryCombinations(candidates);
  }

  /**
   * Extends {@link #combination} by the next provider's candidates, and keeps the one that opens.
   */
  private boolean tryCombinations(List<List<byte[]>> candidates) {
    if (combination.size() == Slots.SHARE_COUNT) {
      List<PageEntry> entries = opener.apply(combination);
      if (entries != null) {
        onComplete.accept(entries);
      }
      return entries != null;
    }
    for (byte[] share : candidates.get(combination.size())) {
      combination.add(share);
      if (tryCombinations(candidates)) {
        return true;
      }
      combination.removeLast();
    }
    return false;
  }

  private void reportIfForged(Copy copy) {
    StorageNode node = copy.node();
    if (context.code.isPieceOf(copy.share(), combination.get(node.getProvider()))) {
      return;
    }
    context.environment.metrics().recordBadShare(node.member.name());
    if (!node.suspect) {
      node.suspect = true;
      LOG.warn(
          "Shard {}: node {} returned a share that fails authentication; replace the node.",
          context.environment.shard(),
          node.member.name());
    }
  }
}
