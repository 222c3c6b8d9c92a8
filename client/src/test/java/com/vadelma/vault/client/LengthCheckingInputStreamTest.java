package com.vadelma.vault.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source stream ends without an error, like that of a truncated response on Java 17. */
class LengthCheckingInputStreamTest {
  private final ByteArrayInputStream source = new ByteArrayInputStream(new byte[3]);

  @Test
  void truncatedBodyThrows() {
    var input = new LengthCheckingInputStream(source, 4);

    assertThatThrownBy(input::readAllBytes)
        .isInstanceOf(EOFException.class)
        .hasMessageContaining("3 of 4");
    assertThatThrownBy(input::read).isInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, -1})
  void completeBodyEndsNormally(long expectedBytes) throws IOException {
    assertThat(new LengthCheckingInputStream(source, expectedBytes).readAllBytes()).hasSize(3);
  }
}
