package com.vadelma.vault.storage.arrays;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.ArrayLabels;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.Layout;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.protocol.Label;
import com.vadelma.vault.storage.StorageEnvironment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/** One thread's ciphers and labels for a shard. It has no state per extent. */
public final class ExtentKeys {
  /** A shard needs one per provider, and two during a rotation or a change of the key group. */
  private static final int MAX_CIPHER_COUNT = 64;

  /** At least the columns of the widest stripe. */
  private static final int INDEXES_PER_STRIPE = 8;

  private final StorageEnvironment environment;
  private final List<ArrayLabels> labels;
  private final SequencedMap<KeyId, SlotCipher> ciphers = new LinkedHashMap<>();

  private record KeyId(int provider, int generation, long keyGroup) {}

  public ExtentKeys(StorageEnvironment environment) {
    this.environment = environment;
    Keyring keyring = environment.keyring().get();
    labels =
        IntStream.range(0, Membership.PROVIDER_COUNT)
            .mapToObj(provider -> new ArrayLabels(keyring, environment.shard(), provider))
            .toList();
  }

  public ArrayLabels getLabels(int provider) {
    return labels.get(provider);
  }

  SlotCipher getCipher(int provider, ExtentName name) {
    var id = new KeyId(provider, name.keyGeneration(), SlotCipher.getKeyGroup(name.counter()));
    SlotCipher cipher = ciphers.get(id);
    if (cipher == null) {
      Keyring keyring = environment.keyring().get();
      cipher = new SlotCipher(keyring, id.generation, environment.shard(), provider, id.keyGroup);
      if (ciphers.size() == MAX_CIPHER_COUNT) {
        ciphers.pollFirstEntry();
      }
      ciphers.put(id, cipher);
    }
    return cipher;
  }

  /** Drops the ciphers of the generations that the keyring no longer has. */
  public void forgetRetiredKeys() {
    Keyring keyring = environment.keyring().get();
    ciphers.keySet().removeIf(id -> keyring.hasRetired(id.generation));
  }

  /**
   * Returns the second word of an item's id. Whole copies have one label.
   *
   * @param stripe for a log batch, its first cell
   */
  static long packItemIndex(ExtentName name, Layout layout, int stripe, int column) {
    int index = stripe * INDEXES_PER_STRIPE + (layout.width() > 1 ? column : 0);
    return ArrayLabels.packIndex(name.counter(), index);
  }

  List<Label> computeItemLabels(
      int provider, ExtentName name, Layout layout, int column, int firstStripe, int stripeCount) {
    long[] words = new long[2 * stripeCount];
    for (int index = 0; index < stripeCount; index++) {
      words[2 * index] = name.epoch();
      words[2 * index + 1] = packItemIndex(name, layout, firstStripe + index, column);
    }
    getLabels(provider).encodeIds(words);
    return convertToLabels(words);
  }

  /** Returns the labels of the items that hold the closing shares of {@code log}. */
  public List<Label> computeBatchLabels(RetainedLog log) {
    ExtentName name = log.extent().name();
    int provider = log.extent().closingProvider();
    long[] words = new long[2 * log.batchCellCounts().length];
    int firstCell = 0;
    for (int batch = 0; batch < log.batchCellCounts().length; batch++) {
      words[2 * batch] = name.epoch();
      words[2 * batch + 1] =
          packItemIndex(name, log.extent().layouts().get(provider), firstCell, 0);
      firstCell += log.batchCellCounts()[batch];
    }
    getLabels(provider).encodeIds(words);
    return convertToLabels(words);
  }

  public Label computeExtentLabel(int provider, long epoch, long counter) {
    long[] words = {epoch, ArrayLabels.packIndex(counter, ArrayLabels.EXTENT_INDEX)};
    getLabels(provider).encodeIds(words);
    return new Label(words[0], words[1]);
  }

  static List<Label> convertToLabels(long[] words) {
    var converted = new ArrayList<Label>(words.length / 2);
    for (int index = 0; index < words.length; index += 2) {
      converted.add(new Label(words[index], words[index + 1]));
    }
    return converted;
  }
}
