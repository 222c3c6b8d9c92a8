package com.vadelma.vault.shard.store.extents;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.GcmPageCipher;
import com.vadelma.vault.crypto.GmacShareAuthenticator;
import com.vadelma.vault.crypto.HmacShareAuthenticator;
import com.vadelma.vault.crypto.ItemId;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.crypto.LabelCipher;
import com.vadelma.vault.crypto.PadGenerator;
import com.vadelma.vault.crypto.PageCipher;
import com.vadelma.vault.crypto.ShareAuthenticator;
import com.vadelma.vault.crypto.SivPageCipher;
import com.vadelma.vault.directory.Extent;
import com.vadelma.vault.directory.ExtentFormat;
import com.vadelma.vault.protocol.Label;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Derives and caches the ciphers of one shard, and names its shares and extents. */
public final class ShardKeys {
  private final int shard;
  private final Supplier<Keyring> keyringSource;
  private final List<LabelCipher> extentCiphers;
  private final long[] owners = new long[Membership.PROVIDER_COUNT];
  private final Map<Integer, List<LabelCipher>> shareCiphers = new HashMap<>();
  private final Map<PageKeyId, PageCipher> pageCiphers = new HashMap<>();
  private final Map<MacKeyId, ShareAuthenticator> authenticators = new HashMap<>();

  private final PadGenerator seededPads = PadGenerator.forSeededPads();

  private record PageKeyId(int formatVersion, int generation, long epoch) {}

  private record MacKeyId(int formatVersion, int generation, long epoch, int provider) {}

  public ShardKeys(int shard, Supplier<Keyring> keyringSource) {
    this.shard = shard;
    this.keyringSource = keyringSource;
    Keyring keyring = keyringSource.get();
    extentCiphers =
        IntStream.range(0, owners.length)
            .mapToObj(provider -> LabelCipher.forExtents(keyring, provider))
            .toList();
    for (int provider = 0; provider < owners.length; provider++) {
      owners[provider] =
          computeExtentLabel(provider, new ItemId(ItemId.KIND_OWNER, shard, 0, 0)).high();
    }
  }

  public Keyring getKeyring() {
    return keyringSource.get();
  }

  /** Returns whether the keyring is at least as new as the keys of {@code extents}. */
  public boolean canOpenAll(Collection<Extent> extents) {
    int generation = getKeyring().getNewestGeneration();
    return extents.stream().allMatch(extent -> extent.getKeyGeneration() <= generation);
  }

  public long getOwner(int provider) {
    return owners[provider];
  }

  public Label computeExtentLabel(int provider, ItemId id) {
    return Label.fromBytes(extentCiphers.get(provider).computeLabel(id));
  }

  public Label computeExtentLabel(int provider, Extent extent) {
    return computeExtentLabel(provider, toItemId(extent));
  }

  ItemId toItemId(Extent extent) {
    return new ItemId(ItemId.KIND_DATA, shard, extent.getEpoch(), extent.getNumber());
  }

  public ItemId decodeExtentLabel(int provider, Label label) {
    return extentCiphers.get(provider).decodeLabel(label.toBytes());
  }

  /** Returns the labeler of an extent's pieces. It stays valid after the key is retired. */
  ExtentLabeler createLabeler(int provider, Extent extent) {
    LabelCipher cipher =
        shareCiphers
            .computeIfAbsent(extent.getKeyGeneration(), this::createShareCiphers)
            .get(provider);
    return new ExtentLabeler(cipher, shard, extent.getEpoch());
  }

  public Label computeShareLabel(int provider, Extent extent, long slot) {
    return createLabeler(provider, extent).computeShareLabel(slot);
  }

  public PageCipher getPageCipher(Extent extent) {
    return pageCiphers.computeIfAbsent(
        new PageKeyId(extent.getFormat().version(), extent.getKeyGeneration(), extent.getEpoch()),
        this::createPageCipher);
  }

  public ShareAuthenticator getAuthenticator(int provider, Extent extent) {
    return authenticators.computeIfAbsent(
        new MacKeyId(
            extent.getFormat().version(), extent.getKeyGeneration(), extent.getEpoch(), provider),
        this::createAuthenticator);
  }

  private PageCipher createPageCipher(PageKeyId id) {
    return id.formatVersion() == ExtentFormat.FIRST_VERSION
        ? new GcmPageCipher(getKeyring(), id.generation(), ItemId.KIND_DATA, shard, id.epoch())
        : new SivPageCipher(getKeyring(), id.generation(), shard, id.epoch());
  }

  private ShareAuthenticator createAuthenticator(MacKeyId id) {
    return id.formatVersion() == ExtentFormat.FIRST_VERSION
        ? new GmacShareAuthenticator(
            getKeyring(), id.generation(), shard, id.epoch(), id.provider())
        : new HmacShareAuthenticator(
            getKeyring(), id.generation(), shard, id.epoch(), id.provider());
  }

  /** Returns an array that starts with the share in {@code stored}, which may hold a pad's seed. */
  public byte[] expandShare(byte[] stored, int pageBytes) {
    if (stored.length == pageBytes) {
      return stored;
    }
    byte[] pad = new byte[pageBytes];
    seededPads.applySeededPad(
        Arrays.copyOf(stored, stored.length - ShareAuthenticator.MAC_BYTES),
        new byte[pageBytes],
        pad);
    return pad;
  }

  /** Forgets the ciphers of the generations that the keyring no longer has. */
  public void forgetRetiredKeys() {
    Set<Integer> generations = getKeyring().getGenerations();
    shareCiphers.keySet().retainAll(generations);
    pageCiphers.keySet().removeIf(id -> !generations.contains(id.generation()));
    authenticators.keySet().removeIf(id -> !generations.contains(id.generation()));
  }

  private List<LabelCipher> createShareCiphers(int generation) {
    return createShareCiphers(getKeyring(), generation);
  }

  /** Returns new ciphers of share labels, by provider. */
  public static List<LabelCipher> createShareCiphers(Keyring keyring, int generation) {
    return IntStream.range(0, Membership.PROVIDER_COUNT)
        .mapToObj(provider -> LabelCipher.forShares(keyring, generation, provider))
        .toList();
  }
}
