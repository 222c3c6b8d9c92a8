package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class KeystreamRandomTest {
  @Test
  void shortAndLongArraysRepeatNoPartOfTheKeystream() {
    var random = new KeystreamRandom(new SecureRandom());
    var words = new ArrayList<Long>();
    for (int length = Long.BYTES; length < 5000; length += 5 * Long.BYTES) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      for (var input = ByteBuffer.wrap(bytes); input.hasRemaining(); ) {
        words.add(input.getLong());
      }
      words.add(random.nextLong());
    }

    assertThat(words).doesNotHaveDuplicates();
  }
}
