package com.vadelma.vault.migration.converter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.shard.api.Outcome;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConvertedKeysTest {
  private static IndexKeys deriveKeys(String id, int identifierCount) throws IOException {
    String body =
        IntStream.range(0, identifierCount)
            .mapToObj(index -> "{\"value\":\"" + index + "\"}")
            .collect(
                Collectors.joining(",", "{\"resourceType\":\"Patient\",\"identifier\":[", "]}"));
    return ConvertedKeys.deriveKeys(
        new Outcome.Found(255, id.getBytes(UTF_8), body.getBytes(UTF_8), MediaType.NONE));
  }

  @Test
  void onlyAResourceGetsKeys() throws IOException {
    assertThat(deriveKeys("north/Patient/1", 15).getKeys()).hasSize(16);
    assertThat(deriveKeys("Group/1", 16).isEmpty()).isTrue();
    assertThat(deriveKeys("patient-1", 16).isEmpty()).isTrue();
  }

  @Test
  void resourceWithTooManyKeysStopsTheConversionAndIsNamedByItsVersion() {
    assertThatThrownBy(() -> deriveKeys("Patient/secret", 16))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("\"00000000000000ff\"")
        .hasMessageNotContaining("secret");
  }
}
