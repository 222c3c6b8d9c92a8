package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.directory.Command;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.protocol.Label;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes labels from the keyring, independently of the shard under test. */
final class ItemNames {
  private final Supplier<Keyring> keyring;
  private final Map<Integer, LabelCipher> shareCiphers = new HashMap<>();
  private final Map<Integer, LabelCipher> extentCiphers = new HashMap<>();

  ItemNames(Supplier<Keyring> keyring) {
    this.keyring = keyring;
  }

  Label computeShareLabel(int provider, Extent extent, long slot) {
    return computePieceLabel(provider, extent, ItemId.KIND_DATA, slot);
  }

  /** Returns the labels of each stripe of {@code batch} by column; an absent share's is null. */
  List<List<@Nullable Label>> listStripes(int provider, Extent extent, Command.AddBatch batch) {
    int width = extent.getFormat().stripeWidths().get(provider);
    var labels = new TreeSet<Label>();
    for (int index = 0; index < batch.slotCount(); index++) {
      labels.add(computeShareLabel(provider, extent, batch.firstSlot() + index));
    }
    var parityLabels = new TreeSet<Label>();
    for (int index = 0; index < 2 * Math.ceilDiv(batch.slotCount(), width); index++) {
      parityLabels.add(
          computePieceLabel(provider, extent, ItemId.KIND_PARITY, 2 * batch.firstSlot() + index));
    }
    var stripes = new ArrayList<List<@Nullable Label>>();
    while (!labels.isEmpty()) {
      List<@Nullable Label> stripe = new ArrayList<>();
      while (stripe.size() < width) {
        stripe.add(labels.pollFirst());
      }
      stripe.add(parityLabels.pollFirst());
      stripe.add(parityLabels.pollFirst());
      stripes.add(stripe);
    }
    return stripes;
  }

  /** Returns whether {@code label} names a parity piece of {@code extent}. */
  boolean isParityLabel(int provider, ItemId extent, Label label) {
    return keyring.get().getGenerations().stream()
        .map(generation -> decodePieceLabel(provider, generation, label))
        .anyMatch(id -> id.kind() == ItemId.KIND_PARITY && id.epoch() == extent.epoch());
  }

  private Label computePieceLabel(int provider, Extent extent, int kind, long sequence) {
    var id = new ItemId(kind, SimulatedGateway.SHARD, extent.getEpoch(), sequence);
    return computePieceLabel(provider, extent.getKeyGeneration(), id);
  }

  Label computePieceLabel(int provider, int generation, ItemId id) {
    return Label.fromBytes(getShareCipher(provider, generation).computeLabel(id));
  }

  ItemId decodePieceLabel(int provider, int generation, Label label) {
    return getShareCipher(provider, generation).decodeLabel(label.toBytes());
  }

  private LabelCipher getShareCipher(int provider, int generation) {
    return shareCiphers.computeIfAbsent(
        generation * Membership.PROVIDER_COUNT + provider,
        _ -> LabelCipher.forShares(keyring.get(), generation, provider));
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
