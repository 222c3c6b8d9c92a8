package com.vadelma.vault.verification.leakage;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.directory.Slots;
import com.vadelma.vault.protocol.Label;
import java.util.ArrayList;
import java.util.List;

/** Decrypts labels, so that a run can index shares by slot in arrays, without a map of labels. */
final class SlotDecoder {
  private final List<LabelCipher> shareCiphers = new ArrayList<>();
  private final List<LabelCipher> extentCiphers = new ArrayList<>();

  SlotDecoder(Keyring keyring) {
    for (int provider = 0; provider < Membership.PROVIDER_COUNT; provider++) {
      shareCiphers.add(LabelCipher.forShares(keyring, keyring.getCurrentGeneration(), provider));
      extentCiphers.add(LabelCipher.forExtents(keyring, provider));
    }
  }

  /** Returns the share's slot, or {@link Slots#NONE} for a share of the backup. */
  long decodeSlot(int provider, Label label) {
    return getDataSequence(shareCiphers.get(provider).decodeLabel(label.toBytes()));
  }

  /** Returns the extent's number, or {@link Slots#NONE} for an extent of the backup. */
  long decodeExtentNumber(int provider, Label label) {
    return getDataSequence(extentCiphers.get(provider).decodeLabel(label.toBytes()));
  }

  private static long getDataSequence(ItemId id) {
    return id.kind() == ItemId.KIND_DATA ? id.sequence() : Slots.NONE;
  }
}
