package com.vadelma.vault.directory.extents;

import com.vadelma.vault.directory.tables.Streams;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;

/** Writes and reads names, layouts and extents in checkpoints. */
public final class ExtentStreams {
  private ExtentStreams() {}

  public static void writeName(DataOutputStream output, ExtentName name) throws IOException {
    output.writeLong(name.epoch());
    output.writeLong(name.counter());
    output.writeInt(name.keyGeneration());
  }

  public static ExtentName readName(DataInputStream input) throws IOException {
    return new ExtentName(input.readLong(), input.readLong(), input.readInt());
  }

  public static void writeArray(DataOutputStream output, StoredArray array) throws IOException {
    writeName(output, array.name());
    output.writeByte(array.provider());
    writeLayout(output, array.layout());
    output.writeInt(array.slotCount());
    output.writeInt(array.valueBytes());
  }

  public static StoredArray readArray(DataInputStream input) throws IOException {
    return new StoredArray(
        readName(input), input.readByte(), readLayout(input), input.readInt(), input.readInt());
  }

  public static void writeLogExtent(DataOutputStream output, LogExtent extent) throws IOException {
    writeName(output, extent.name());
    output.writeByte(extent.closingProvider());
    output.writeByte(extent.layouts().size());
    for (Layout layout : extent.layouts()) {
      writeLayout(output, layout);
    }
    output.writeInt(extent.padBytes());
    output.writeInt(extent.cellCount());
  }

  public static LogExtent readLogExtent(DataInputStream input) throws IOException {
    ExtentName name = readName(input);
    int closingProvider = input.readByte();
    var layouts = new ArrayList<Layout>();
    for (int count = input.readByte(); count > 0; count--) {
      layouts.add(readLayout(input));
    }
    return new LogExtent(name, closingProvider, layouts, input.readInt(), input.readInt());
  }

  private static void writeLayout(DataOutputStream output, Layout layout) throws IOException {
    output.writeInt(layout.width());
    Streams.writeInts(output, layout.nodeIds().stream().mapToInt(Integer::intValue).toArray());
    output.writeInt(layout.incompleteColumns());
  }

  private static Layout readLayout(DataInputStream input) throws IOException {
    return new Layout(
        input.readInt(), Arrays.stream(Streams.readInts(input)).boxed().toList(), input.readInt());
  }
}
