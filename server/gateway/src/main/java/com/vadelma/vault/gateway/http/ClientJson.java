package com.vadelma.vault.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.vadelma.vault.common.UntrustedJsonFactory;

/**
 * Limits the parsers of JSON that a client wrote. Each body needs a factory of its own, because a
 * factory keeps every key that it has parsed, and copies them all whenever its table grows.
 */
final class ClientJson {
  static final int MAX_KEY_BYTES = 256;

  private static final StreamReadConstraints CONSTRAINTS =
      StreamReadConstraints.builder()
          .maxNameLength(MAX_KEY_BYTES)
          .maxStringLength(EnvelopeCall.MAX_ENVELOPE_BYTES)
          .build();

  private ClientJson() {}

  static JsonFactory createFactory() {
    return new UntrustedJsonFactory(createFactoryBuilder());
  }

  /** The caller must wrap it in {@link UntrustedJsonFactory}, or stop after a few keys. */
  static JsonFactoryBuilder createFactoryBuilder() {
    return new JsonFactoryBuilder()
        .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .streamReadConstraints(CONSTRAINTS);
  }
}
