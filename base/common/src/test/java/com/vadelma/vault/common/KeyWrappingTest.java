package com.vadelma.vault.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyWrappingTest {
  private static final String SECRET_TEXT = "the secret of the cluster";
  private static final byte[] SECRET = SECRET_TEXT.getBytes(StandardCharsets.US_ASCII);

  @TempDir Path directory;

  @Test
  void passphraseOpensTheFileDespiteBomAndCrlf() throws IOException {
    Path file = directory.resolve("keyring");
    createWrapping("sälä").writeSecretDurably(file, SECRET);

    assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain(SECRET_TEXT);
    assertThat(createWrapping("\uFEFFsälä\r\n").readSecret(file)).isEqualTo(SECRET);
    assertThatThrownBy(() -> createWrapping("sala").readSecret(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("does not open");
  }

  @Test
  void changeInAnyFieldIsDetected() {
    char[] passphrase = {'p'};
    byte[] wrapped = PassphraseCipher.encrypt(passphrase, SECRET);
    for (int offset : new int[] {3, 4, 20, 32, wrapped.length - 1}) {
      byte[] corrupt = wrapped.clone();
      corrupt[offset] ^= 1;
      assertThat(PassphraseCipher.decrypt(passphrase, corrupt)).isEmpty();
    }
    assertThat(PassphraseCipher.decrypt(passphrase, new byte[5])).isEmpty();
  }

  @Test
  void commandsWrapAndUnwrap() throws IOException {
    Path file = directory.resolve("keyring");
    var wrapping = new KeyWrapping(null, List.of("base64"), List.of("base64", "-d"));
    wrapping.writeSecretDurably(file, SECRET);

    assertThat(Files.readString(file)).doesNotContain(SECRET_TEXT);
    assertThat(wrapping.readSecret(file)).isEqualTo(SECRET);
  }

  @Test
  void failingOrMismatchedCommandsLeaveTheFileUnchanged() throws IOException {
    Path file = Files.writeString(directory.resolve("keyring"), "old");
    for (String unwrapCommand : List.of("false", "cat")) {
      var wrapping = new KeyWrapping(null, List.of("base64"), List.of(unwrapCommand));
      assertThatThrownBy(() -> wrapping.writeSecretDurably(file, SECRET))
          .isInstanceOf(ConfigException.class);
    }
    assertThat(file).hasContent("old");
  }

  @Test
  void childThatHoldsTheOutputOpenDoesNotDelayTheCommand() throws IOException {
    Path pidFile = directory.resolve("pid");
    var command =
        List.of("sh", "-c", "cat; sleep 30 & echo $! > \"$0\"; sleep 0.2", pidFile.toString());

    assertThat(new KeyWrapping(null, command, command).unwrapSecret(SECRET, "test"))
        .isEqualTo(SECRET);

    var child = ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()));
    assertThat(child.flatMap(process -> process.info().command()))
        .as("the running child")
        .isPresent();
    child.ifPresent(ProcessHandle::destroy);
  }

  private KeyWrapping createWrapping(String passphrase) throws IOException {
    return KeyWrapping.withPassphraseFile(
        Files.writeString(directory.resolve("passphrase"), passphrase));
  }
}
