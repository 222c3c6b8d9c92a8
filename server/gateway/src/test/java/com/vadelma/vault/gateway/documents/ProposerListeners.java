package com.vadelma.vault.gateway.documents;

/** Gives tests in other packages the moment at which a change is committed. */
public final class ProposerListeners {
  private ProposerListeners() {}

  public static void addListener(ReplicatedDocument<?> document, Runnable listener) {
    document.addProposerListener((_, _) -> listener.run());
  }
}
