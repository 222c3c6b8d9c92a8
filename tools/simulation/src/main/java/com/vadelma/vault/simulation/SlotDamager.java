package com.vadelma.vault.simulation;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.SlotCipher;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.state.ShardDirectory;
import com.vadelma.vault.protocol.Request;
import com.vadelma.vault.protocol.Response;
import com.vadelma.vault.protocol.StorageTransport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Alters some slots in the replies of all nodes of one provider, so that no reconstruction helps.
 * The same slots stay bad until the damage ends.
 */
final class SlotDamager {
  private static final int CELL_BYTES = StoredArray.SHARE_BYTES + SlotCipher.OVERHEAD_BYTES;

  /** The last withholds all of the extents, so that their slots return in batches. */
  private static final List<Double> TEMPORARY_FRACTIONS = List.of(0.0003, 0.003, 0.003, 0.2, 1.0);

  private static final double PERMANENT_FRACTION = 0.002;

  private final SeedCluster cluster;
  private final List<Damage> damages = new ArrayList<>();

  /** Affects {@code fraction} of the slots of the extents whose counters are below the limit. */
  private record Damage(
      int provider, long counterLimit, double fraction, long seed, boolean isPermanent) {}

  SlotDamager(SeedCluster cluster) {
    this.cluster = cluster;
  }

  /** Damages slots of the extents that exist now, and returns a description. */
  String damageSlots(boolean isPermanent) {
    damages.add(
        new Damage(
            cluster.random.nextInt(Membership.PROVIDER_COUNT),
            cluster.getCommittedDirectory().getNextExtentCounter(),
            isPermanent ? PERMANENT_FRACTION : cluster.drawElement(TEMPORARY_FRACTIONS),
            cluster.random.nextLong(),
            isPermanent));
    return damages.getLast().toString();
  }

  /** Returns whether a new block can still get a pad in a dummy slot that is lost. */
  boolean mayBindLostPads() {
    ShardDirectory directory = cluster.getCommittedDirectory();
    var arrays = new ArrayList<StoredArray>();
    directory.forEachArray(arrays::add);
    arrays.removeIf(
        array ->
            array.provider() == directory.getProviderOfTier(0)
                || cluster.extents.getState(array.name(), array.provider()).isReadableWhole);
    return damages.stream()
        .anyMatch(
            damage ->
                arrays.stream()
                    .anyMatch(
                        array ->
                            array.provider() == damage.provider()
                                && array.name().counter() < damage.counterLimit()));
  }

  void endTemporaryDamage() {
    damages.removeIf(damage -> !damage.isPermanent());
  }

  StorageTransport decorateTransport(StorageTransport transport) {
    return (node, request, timeoutNanos, callback) ->
        transport.send(
            node,
            request,
            timeoutNanos,
            response -> {
              for (Damage damage : damages) {
                if (damage.provider() == node.provider()) {
                  alterResponse(damage, request, response);
                }
              }
              callback.accept(response);
            });
  }

  private void alterResponse(Damage damage, Request request, Response response) {
    if (request instanceof Request.GetSlots get && response instanceof Response.Slots reply) {
      int offset = 0;
      for (int index = 0; index < get.getItemCount(); index++) {
        ExtentChecker.DecodedLabel item =
            cluster.extents.decodeLabel(damage.provider(), get.getLabel(index));
        for (int bits = get.getMask(index); bits != 0; bits &= bits - 1) {
          if (isDamaged(damage, item, Integer.numberOfTrailingZeros(bits))) {
            reply.slots().setLong(offset, cluster.random.nextLong());
          }
          offset += get.slotBytes();
        }
      }
    } else if (request instanceof Request.Get get && response instanceof Response.Shares reply) {
      for (int index = 0; index < get.labels().size(); index++) {
        ExtentChecker.DecodedLabel item =
            cluster.extents.decodeLabel(damage.provider(), get.labels().get(index));
        byte[] batch = reply.shares().get(index);
        for (int cell = 0; batch != null && cell < batch.length / CELL_BYTES; cell++) {
          if (isDamaged(damage, item, cell)) {
            ByteBuffer.wrap(batch).putLong(cell * CELL_BYTES, cluster.random.nextLong());
          }
        }
      }
    }
  }

  /** Ignores the item's column, and spares the backup. */
  private boolean isDamaged(Damage damage, ExtentChecker.DecodedLabel item, int slot) {
    long stripe = item.index() / ExtentState.INDEXES_PER_STRIPE;
    return item.counter() < damage.counterLimit()
        && cluster.extents.findState(damage.provider(), item) != null
        && new SplittableRandom(damage.seed() + (item.counter() << 40 | stripe << 16 | slot))
                .nextDouble()
            < damage.fraction();
  }
}
