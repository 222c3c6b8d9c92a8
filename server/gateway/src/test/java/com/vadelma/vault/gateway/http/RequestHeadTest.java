package com.vadelma.vault.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestHeadTest {
  /** The HTTP/1.1 decoder removes this white space, and the HTTP/2 decoder does not. */
  @Test
  void whiteSpaceAroundAnIdempotencyKeyIsRemoved() {
    Map<CharSequence, CharSequence> headers = Map.of("idempotency-key", "\ta b ");
    var head = new RequestHead("PUT", "/v1/records/a", 0, headers.entrySet().iterator());

    assertThat(head.idempotencyKey).isEqualTo("a b");
  }
}
