package com.vadelma.vault.migration.converter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.crypto.IndexKeys;
import com.vadelma.vault.crypto.MediaType;
import com.vadelma.vault.shard.api.Outcome;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConvertedKeysTest {
  private static IndexKeys deriveKeys(String id, int identifierCount) {
    String body =
        IntStream.range(0, identifierCount)
            .mapToObj(index -> "{\"value\":\"" + index + "\"}")
            .collect(
                Collectors.joining(",", "{\"resourceType\":\"Patient\",\"identifier\":[", "]}"));
    return ConvertedKeys.deriveKeys(
        new Outcome.Found(255, id.getBytes(UTF_8), body.getBytes(UTF_8), MediaType.NONE));
  }

  @Test
  void onlyAResourceGetsKeys() {
    assertThat(deriveKeys("north/Patient/1", 15).getKeys()).hasSize(16);
    assertThat(deriveKeys("Group/1", 16).isEmpty()).isTrue();
    assertThat(deriveKeys("patient-1", 16).isEmpty()).isTrue();
  }

  @Test
  void resourceWithTooManyKeysGetsAnOverflowKey() {
    assertThat(deriveKeys("Patient/1", 16).getKeys()).containsExactly("vadelma:r::1", "vadelma:I:");
  }
}
