package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Computes labels from the keyring, independently of the shard under test. */
final class ItemNames {
  private final Supplier<Keyring> keyring;
  private final Map<Integer, LabelCipher> shareCiphers = new HashMap<>();
  private final Map<Integer, LabelCipher> extentCiphers = new HashMap<>();

  ItemNames(Supplier<Keyring> keyring) {
    this.keyring = keyring;
  }

  Label computeShareLabel(int provider, Extent extent, long slot) {
    int generation = extent.getKeyGeneration();
    LabelCipher cipher =
        shareCiphers.computeIfAbsent(
            generation * Membership.PROVIDER_COUNT + provider,
            _ -> LabelCipher.forShares(keyring.get(), generation, provider));
    var id = new ItemId(ItemId.KIND_DATA, SimulatedGateway.SHARD, extent.getEpoch(), slot);
    return Label.fromBytes(cipher.computeLabel(id));
  }

  Label computeExtentLabel(int provider, ItemId id) {
    return Label.fromBytes(getExtentCipher(provider).computeLabel(id));
  }

  private LabelCipher getExtentCipher(int provider) {
    return extentCiphers.computeIfAbsent(
        provider, _ -> LabelCipher.forExtents(keyring.get(), provider));
  }

  ItemId decodeExtentLabel(int provider, Label label) {
    return getExtentCipher(provider).decodeLabel(label.toBytes());
  }
}
