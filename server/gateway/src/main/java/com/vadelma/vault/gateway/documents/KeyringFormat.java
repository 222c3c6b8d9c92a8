package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.KeyWrapping;
import com.vadelma.vault.crypto.Keyring;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;

/** The keyring, which travels only inside mutual TLS and reaches a disk only wrapped. */
record KeyringFormat(Path file, KeyWrapping wrapping, RecoveredKeyMarker marker)
    implements DocumentFormat<Keyring> {
  @Override
  public String getName() {
    return "keyring";
  }

  /**
   * Returns the sum of the newest, the current and the oldest generation. A rotation, an activation
   * and a retirement each raise one of them.
   */
  @Override
  public long getVersion(Keyring value) {
    return (long) value.getNewestGeneration()
        + value.getCurrentGeneration()
        + Collections.min(value.getGenerations());
  }

  @Override
  public boolean mayRunExternalCommands() {
    return true;
  }

  @Override
  public boolean hasConflict(Keyring received, Keyring committed) {
    return (!received.canDescendFrom(committed) && !committed.canDescendFrom(received))
        || (marker.isSet() && received.hasRetired(committed.getCurrentGeneration()));
  }

  @Override
  public byte[] encode(Keyring value) {
    return value.toBytes();
  }

  @Override
  public Keyring decode(byte[] bytes) {
    return Keyring.fromBytes(bytes);
  }

  @Override
  public Path getFile() {
    return file;
  }

  @Override
  public Keyring readValue() throws IOException {
    return decode(readProtectedFile(file));
  }

  @Override
  public void writeValueDurably(Keyring value) throws IOException {
    writeProtectedFileDurably(file, encode(value));
  }

  @Override
  public byte[] readProtectedFile(Path path) throws IOException {
    return wrapping.readSecret(path);
  }

  @Override
  public void writeProtectedFileDurably(Path path, byte[] content) throws IOException {
    wrapping.writeSecretDurably(path, content);
  }
}
