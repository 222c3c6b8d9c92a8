package com.vadelma.vault.gateway.endpoints;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.common.Credentials.Right;
import com.vadelma.vault.gateway.http.ProblemException;
import java.util.Collections;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

class CredentialRoutesTest {
  @Test
  void sizeLimitRefusesOnlyPrefixesThatNeedEscapes() {
    assertThat(addLargestCredential("x", 999).credentials()).hasSize(1000);
    assertThatThrownBy(() -> addLargestCredential("\1", 182)).isInstanceOf(ProblemException.class);
  }

  private static Credentials addLargestCredential(String character, int existingCount) {
    var credential =
        new Credential(
            "n".repeat(63),
            Credentials.hashToken(""),
            EnumSet.allOf(Right.class),
            Collections.nCopies(32, character.repeat(256)),
            100_000_000,
            "2099-01-31T12:00:00.123456789Z",
            null,
            null);
    return CredentialRoutes.addCredential(
        new Credentials(1, Collections.nCopies(existingCount, credential)), credential);
  }
}
