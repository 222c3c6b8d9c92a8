package com.vadelma.vault.cli.transfer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.vadelma.vault.common.FhirResourceState;
import java.io.IOException;

/**
 * What an import needs of a resource's {@code meta}. An absent value is an empty string.
 *
 * @param hasContent whether the resource has any key besides its type, id and {@code meta}
 */
public record ResourceMeta(
    FhirResourceState state, String lastUpdated, String versionId, boolean hasContent) {
  static final ResourceMeta ABSENT = new ResourceMeta(FhirResourceState.COMPLETE, "", "", true);

  /** {@code parser} must be at the first token of the value, and is left at its last one. */
  static ResourceMeta readMeta(JsonParser parser) throws IOException {
    var observer = new VersionObserver(parser);
    FhirResourceState state = FhirResourceState.readMeta(observer);
    return new ResourceMeta(state, observer.lastUpdated, observer.versionId, true);
  }

  ResourceMeta withoutContent() {
    return new ResourceMeta(state, lastUpdated, versionId, false);
  }

  /** Keeps the version's values while another reader consumes the tokens. */
  private static final class VersionObserver extends JsonParserDelegate {
    private final JsonStreamContext metaContext;
    private String lastUpdated = "";
    private String versionId = "";

    VersionObserver(JsonParser parser) {
      super(parser);
      metaContext = parser.getParsingContext();
    }

    @Override
    public JsonToken nextToken() throws IOException {
      JsonToken token = super.nextToken();
      if ((token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT)
          && getParsingContext().equals(metaContext)) {
        switch (currentName()) {
          case "lastUpdated" -> lastUpdated = getText();
          case "versionId" -> versionId = getText();
          default -> {}
        }
      }
      return token;
    }
  }
}
