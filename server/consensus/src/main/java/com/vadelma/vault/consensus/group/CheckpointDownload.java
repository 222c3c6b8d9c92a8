package com.vadelma.vault.consensus.group;

import com.vadelma.vault.consensus.ratis.CheckpointFile;
import com.vadelma.vault.consensus.ratis.CheckpointFile.Header;
import com.vadelma.vault.consensus.ratis.FileEraser;
import com.vadelma.vault.consensus.ratis.GroupStorage;
import com.vadelma.vault.consensus.transport.CheckpointTransfer;
import com.vadelma.vault.consensus.transport.PeerConnection;
import com.vadelma.vault.consensus.transport.PeerNetwork;
import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Downloads a leader's checkpoint, and reports its progress to {@code onDetail}. */
record CheckpointDownload(
    int shard, GroupStorage storage, PeerNetwork network, Consumer<String> onDetail) {
  /** Returns the header of the verified and synced download file, or deletes that file. */
  Optional<Header> downloadFile(String source, BooleanSupplier isCancelled) throws IOException {
    onDetail.accept("downloading a checkpoint from " + source);
    try (var channel = CheckpointTransfer.createFile(storage.getDownloadFile())) {
      try (PeerConnection connection = network.openConnection(source)) {
        CheckpointTransfer.receiveFile(connection, shard, channel, isCancelled);
      } catch (IOException e) {
        onDetail.accept("cannot download a checkpoint from " + source + ": " + e);
        FileEraser.eraseRecursively(storage.getDownloadFile());
        return Optional.empty();
      }
      channel.force(true);
    }
    Optional<Header> header = CheckpointFile.verifyFile(storage.getDownloadFile());
    if (header.isEmpty()) {
      FileEraser.eraseRecursively(storage.getDownloadFile());
    }
    return header;
  }
}
