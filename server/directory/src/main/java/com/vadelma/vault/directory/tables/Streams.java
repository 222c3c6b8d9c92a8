package com.vadelma.vault.directory.tables;

import com.vadelma.vault.directory.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Writes and reads arrays in checkpoints. Each starts with its length. */
public final class Streams {
  private Streams() {}

  public static void writeInts(DataOutputStream output, int[] values, int count)
      throws IOException {
    var bytes = ByteBuffer.allocate(count * Integer.BYTES);
    bytes.asIntBuffer().put(values, 0, count);
    output.writeInt(count);
    output.write(bytes.array());
  }

  public static void writeInts(DataOutputStream output, int[] values) throws IOException {
    writeInts(output, values, values.length);
  }

  public static int[] readInts(DataInputStream input) throws IOException {
    int[] values = new int[input.readInt()];
    ByteBuffer.wrap(readFully(input, values.length * Integer.BYTES)).asIntBuffer().get(values);
    return values;
  }

  public static void writeLongs(DataOutputStream output, long[] values, int count)
      throws IOException {
    var bytes = ByteBuffer.allocate(count * Long.BYTES);
    bytes.asLongBuffer().put(values, 0, count);
    output.writeInt(count);
    output.write(bytes.array());
  }

  public static void writeLongs(DataOutputStream output, long[] values) throws IOException {
    writeLongs(output, values, values.length);
  }

  public static long[] readLongs(DataInputStream input) throws IOException {
    long[] values = new long[input.readInt()];
    ByteBuffer.wrap(readFully(input, values.length * Long.BYTES)).asLongBuffer().get(values);
    return values;
  }

  public static void writeBytes(DataOutputStream output, byte[] values) throws IOException {
    output.writeInt(values.length);
    output.write(values);
  }

  public static byte[] readBytes(DataInputStream input) throws IOException {
    return readFully(input, input.readInt());
  }

  /** Returns a snapshot that writes {@code parts} one after the other. */
  public static Snapshot concatenate(List<Snapshot> parts) {
    return output -> {
      for (Snapshot part : parts) {
        part.writeTo(output);
      }
    };
  }

  /** Returns a snapshot that writes the count of {@code elements}, and then each. */
  public static Snapshot createListSnapshot(List<Snapshot> elements) {
    return concatenate(List.of(output -> output.writeInt(elements.size()), concatenate(elements)));
  }

  /** Returns a snapshot of {@code list}, whose present elements must never change. */
  public static Snapshot createPrefixSnapshot(IntArrayList list) {
    int[] elements = list.elements();
    int count = list.size();
    return output -> writeInts(output, elements, count);
  }

  /** Returns a snapshot of {@code list}, whose present elements must never change. */
  public static Snapshot createPrefixSnapshot(LongArrayList list) {
    long[] elements = list.elements();
    int count = list.size();
    return output -> writeLongs(output, elements, count);
  }

  private static byte[] readFully(DataInputStream input, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    return bytes;
  }
}
