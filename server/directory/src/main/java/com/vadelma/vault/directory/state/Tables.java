package com.vadelma.vault.directory.state;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.directory.blocks.Addresses;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.Window;
import com.vadelma.vault.directory.blocks.WriteAheadLog;
import com.vadelma.vault.directory.commands.Command;
import com.vadelma.vault.directory.damage.DamageTable;
import com.vadelma.vault.directory.damage.SlotId;
import com.vadelma.vault.directory.extents.ExtentName;
import com.vadelma.vault.directory.extents.ExtentRegistry;
import com.vadelma.vault.directory.extents.LogExtent;
import com.vadelma.vault.directory.extents.RetainedLog;
import com.vadelma.vault.directory.extents.StoredArray;
import com.vadelma.vault.directory.records.IdempotencyTable;
import com.vadelma.vault.directory.records.RecordTable;
import com.vadelma.vault.directory.schedule.JobSchedule;
import com.vadelma.vault.directory.schedule.PublicSizes;
import com.vadelma.vault.directory.schedule.SeedStream;
import com.vadelma.vault.directory.schedule.ShardFormat;
import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** The parts of the directory that exist once {@link Command.Create} has fixed its format. */
final class Tables {
  final Command.Create creation;
  final ShardFormat format;
  final PublicSizes sizes;
  final ExtentRegistry names = new ExtentRegistry();
  final BlockTable blocks = new BlockTable();
  final ArrayTable arrays = new ArrayTable();
  final Window window = new Window(blocks);
  final WriteAheadLog log = new WriteAheadLog(blocks);
  final RecordTable records = new RecordTable(blocks);
  final IdempotencyTable savedResults = new IdempotencyTable();
  final DamageTable damage = new DamageTable();
  final JobSchedule jobs;
  final SeedStream random = new SeedStream();
  DirectoryListener listener = DirectoryListener.NONE;
  LongConsumer releaseListener = _ -> {};

  Tables(Command.Create creation) {
    this.creation = creation;
    format = new ShardFormat(creation.closingProvider(), creation.padBytes());
    sizes = new PublicSizes(creation.dummyRatio(), creation.reservedBlockCount());
    jobs = new JobSchedule(format, sizes, blocks, arrays, window);
  }

  /** Releases the retired arrays and closed log extents from which no pinned block was read. */
  void releaseExtents() {
    arrays.releaseArrays(
        window.getStart(),
        name -> damage.keepSupersededExtent(name.counter()),
        array -> {
          releaseName(array.name());
          listener.onArrayReleased(array);
        });
    log.releaseExtents(
        window.getRetainedOffset(log.getMinRetainedOffset()),
        name -> damage.keepSupersededExtent(name.counter()),
        extent -> {
          releaseName(extent.name());
          listener.onLogExtentReleased(extent);
        });
  }

  private void releaseName(ExtentName name) {
    names.releaseName(name);
    releaseListener.accept(name.counter());
    damage.removeExtent(name.counter());
  }

  static boolean isValidCreation(Command.Create create) {
    return Addresses.isProvider(create.closingProvider())
        && (create.padBytes() == StoredArray.SHARE_BYTES
            || create.padBytes() == StoredArray.SEED_BYTES)
        && create.dummyRatio() >= Command.Create.MIN_DUMMY_RATIO
        && create.dummyRatio() <= Command.Create.MAX_DUMMY_RATIO
        && create.reservedBlockCount() >= 0
        && create.reservedBlockCount() <= BlockTable.MAX_BLOCK_COUNT;
  }

  static boolean isValidLogExtent(Command.OpenLog open) {
    return Addresses.isProvider(open.closingProvider())
        && open.layouts().size() == Addresses.PROVIDER_COUNT
        && LogExtent.isValidCellCount(open.cellCount());
  }

  SlotId getSlotId(int address) {
    return SlotId.forArray(arrays.getArrayOf(address).getStoredArray(), Addresses.getRank(address));
  }

  /** Returns whether {@code slot} is in a current or retired array, or in a retained log extent. */
  boolean isStored(SlotId slot) {
    StoredArray array = arrays.findStoredArray(slot.counter());
    if (array != null) {
      return slot.provider() == array.provider()
          && slot.rank() >= 0
          && slot.rank() < array.slotCount();
    }
    RetainedLog retained = log.findRetainedLog(slot.counter());
    return retained != null
        && Addresses.isProvider(slot.provider())
        && slot.rank() >= 0
        && slot.rank() < retained.extent().cellCount();
  }

  Snapshot createSnapshot() {
    return Streams.concatenate(
        List.of(
            this::writeCreation,
            sizes.createSnapshot(),
            names.createSnapshot(),
            records.createSnapshot(),
            savedResults.createSnapshot(),
            blocks.createSnapshot(),
            window.createSnapshot(),
            log.createSnapshot(),
            arrays.createSnapshot(),
            jobs.createSnapshot(),
            damage.createSnapshot()));
  }

  private void writeCreation(DataOutputStream output) throws IOException {
    output.writeByte(creation.closingProvider());
    output.writeInt(creation.padBytes());
    output.writeDouble(creation.dummyRatio());
    output.writeInt(creation.reservedBlockCount());
  }

  static Tables readFrom(DataInputStream input) throws IOException {
    var tables =
        new Tables(
            new Command.Create(
                input.readByte(), input.readInt(), input.readDouble(), input.readInt()));
    tables.sizes.readSnapshot(input);
    tables.names.readSnapshot(input);
    tables.records.readSnapshot(input);
    tables.savedResults.readSnapshot(input);
    tables.blocks.readSnapshot(input);
    tables.window.readSnapshot(input);
    tables.log.readSnapshot(input);
    tables.arrays.readSnapshot(input);
    tables.arrays.restoreAddresses(tables.blocks);
    tables.jobs.readSnapshot(input);
    tables.damage.readSnapshot(input);
    return tables;
  }
}
