package com.vadelma.vault.migration.directory;

import com.vadelma.vault.directory.Snapshot;
import com.vadelma.vault.migration.directory.Command.AddBatch;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The batches of one extent at the providers that store whole copies, each with the digest that
 * repair checks. A batch is missing if a release before 0.4.0 wrote it or applied its log entry.
 *
 * <pre>
 * snapshot of all extents: format version (1) | count (4)
 *                          | count x [extent number (8) | 4 x batch table]
 * </pre>
 */
public final class CopyDigests {
  private static final int FORMAT_VERSION = 1;

  private final List<BatchTable> tables =
      Stream.generate(BatchTable::new).limit(Slots.SHARE_COUNT).toList();

  CopyDigests() {}

  /** Returns the batches at {@code provider}, in the order of their slots. */
  public List<AddBatch> listBatches(int provider) {
    return tables.get(provider).listBatches();
  }

  /** Adds {@code batch}, or returns false if it overlaps another at {@code provider}. */
  boolean addBatch(int provider, AddBatch batch) {
    return tables.get(provider).addBatch(batch);
  }

  static Snapshot createSnapshot(PageTable pages) {
    var snapshots = new ArrayList<Snapshot>();
    for (Extent extent : pages.getExtents()) {
      List<BatchTable> tables = extent.getCopyDigests().tables;
      if (tables.stream().anyMatch(table -> !table.listBatches().isEmpty())) {
        List<Snapshot> frozenTables = tables.stream().map(BatchTable::createSnapshot).toList();
        snapshots.add(
            output -> {
              output.writeLong(extent.getNumber());
              for (Snapshot table : frozenTables) {
                table.writeTo(output);
              }
            });
      }
    }
    return output -> {
      output.writeByte(FORMAT_VERSION);
      output.writeInt(snapshots.size());
      for (Snapshot snapshot : snapshots) {
        snapshot.writeTo(output);
      }
    };
  }

  static void readSnapshot(DataInputStream input, PageTable pages) throws IOException {
    int formatVersion = input.read();
    if (formatVersion < 0) {
      return;
    }
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "copy digest format version " + formatVersion + " is unsupported; upgrade this gateway");
    }
    for (int count = input.readInt(); count > 0; count--) {
      for (BatchTable table :
          pages.getExtentOf(Slots.of(input.readLong(), 0)).getCopyDigests().tables) {
        table.readBatches(input);
      }
    }
  }
}
