package com.vadelma.vault.verification.leakage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.ConfigException;
import com.vadelma.vault.verification.leakage.Criteria.Row;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuitePartTest {
  private final List<Row> rows = Criteria.listRows(Scale.FULL);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 16})
  void partsHoldEachRowAndRunOnce(int count) {
    List<List<Row>> parts =
        IntStream.rangeClosed(1, count)
            .mapToObj(number -> SuitePart.parse(number + "/" + count).selectRows(rows))
            .toList();

    assertThat(parts.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(parts.stream().flatMap(part -> part.stream().map(Row::experiment).distinct()))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "3", "0/2", "3/2", "1/0", "1/99999999999", "1/999"})
  void invalidPartIsRefused(String text) {
    assertThatThrownBy(() -> SuitePart.parse(text).selectRows(rows))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("--part");
  }
}
