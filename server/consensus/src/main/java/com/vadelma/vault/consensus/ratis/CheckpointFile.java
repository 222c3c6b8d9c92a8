package com.vadelma.vault.consensus.ratis;

import com.vadelma.vault.consensus.LogStateMachine.Checkpoint;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The file format of a checkpoint.
 *
 * <pre>
 * | CRC-32C of the rest (4) | version (4) = 1 | term (8) | index (8) |
 * | length (4) | the last configuration entry, as a Ratis LogEntryProto | state machine data |
 * </pre>
 */
public final class CheckpointFile {
  private static final int VERSION = 1;
  private static final int BUFFER_BYTES = 256 << 10;

  /** What a checkpoint covers: the log up to {@code lastEntry}. */
  public record Header(TermIndex lastEntry, LogEntryProto configuration) {}

  private CheckpointFile() {}

  /** Writes a checkpoint to the empty {@code channel} and syncs it. */
  public static void writeDurably(FileChannel channel, Header header, Checkpoint checkpoint)
      throws IOException {
    var checksum = new CRC32C();
    channel.position(Integer.BYTES);
    var output =
        new DataOutputStream(
            new BufferedOutputStream(
                new CheckedOutputStream(new PacedOutputStream(channel), checksum), BUFFER_BYTES));
    output.writeInt(VERSION);
    output.writeLong(header.lastEntry().getTerm());
    output.writeLong(header.lastEntry().getIndex());
    output.writeInt(header.configuration().getSerializedSize());
    output.write(header.configuration().toByteArray());
    checkpoint.writeTo(output);
    output.flush();
    channel.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()), 0);
    channel.force(true);
  }

  /** Reads all of {@code file} and returns its header, or nothing if its checksum is wrong. */
  public static Optional<Header> verifyFile(Path file) throws IOException {
    try (var input = openFile(file)) {
      byte[] expected = input.readNBytes(Integer.BYTES);
      var checksum = new CRC32C();
      long size =
          new CheckedInputStream(input, checksum).transferTo(OutputStream.nullOutputStream());
      if (size == 0 || ByteBuffer.wrap(expected).getInt() != (int) checksum.getValue()) {
        return Optional.empty();
      }
    }
    try (var input = openFile(file)) {
      return Optional.of(readHeader(input, file));
    }
  }

  /** Returns the state machine data of a verified {@code file}. */
  static InputStream openData(Path file) throws IOException {
    DataInputStream input = openFile(file);
    readHeader(input, file);
    return input;
  }

  private static DataInputStream openFile(Path file) throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
  }

  private static Header readHeader(DataInputStream input, Path file) throws IOException {
    input.skipNBytes(Integer.BYTES);
    int version = input.readInt();
    if (version != VERSION) {
      throw new IOException(
          "%s has version %d, but this release reads %d; use the release that wrote it"
              .formatted(file, version, VERSION));
    }
    TermIndex lastEntry = TermIndex.valueOf(input.readLong(), input.readLong());
    return new Header(lastEntry, LogEntryProto.parseFrom(input.readNBytes(input.readInt())));
  }
}
