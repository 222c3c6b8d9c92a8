package com.vadelma.vault.consensus.transport;

import com.vadelma.vault.consensus.transport.PeerConnection.FrameType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.BooleanSupplier;

/** Copies a checkpoint file between gateways. Only a lack of progress times out, never the size. */
public final class CheckpointTransfer {
  private static final int CHUNK_BYTES = 256 << 10;

  private CheckpointTransfer() {}

  /** Sends {@code file} as REPLY frames, without the empty frame that ends them. */
  public static void sendFile(Path file, int shard, PeerConnection connection) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = input.readNBytes(CHUNK_BYTES)) {
        connection.setTimeout(PeerNetwork.IDLE_TIMEOUT);
        connection.writeFrame(FrameType.REPLY, shard, chunk);
      }
    }
  }

  /** Downloads the checkpoint of {@code shard} to {@code channel}, without syncing it. */
  public static void receiveFile(
      PeerConnection connection, int shard, FileChannel channel, BooleanSupplier isCancelled)
      throws IOException {
    byte[] chunk =
        connection.sendRequest(
            FrameType.FETCH_CHECKPOINT, shard, new byte[0], PeerNetwork.IDLE_TIMEOUT);
    while (chunk.length > 0 && !isCancelled.getAsBoolean()) {
      Channels.newOutputStream(channel).write(chunk);
      connection.setTimeout(PeerNetwork.IDLE_TIMEOUT);
      chunk = connection.readReply();
    }
  }

  public static FileChannel createFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE,
        StandardOpenOption.TRUNCATE_EXISTING);
  }
}
