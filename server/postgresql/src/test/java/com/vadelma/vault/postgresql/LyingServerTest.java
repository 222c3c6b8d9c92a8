package com.vadelma.vault.postgresql;

import static com.vadelma.vault.postgresql.Messages.STARTUP;
import static com.vadelma.vault.postgresql.Messages.TEXT_OID;
import static com.vadelma.vault.postgresql.Messages.encodeFields;
import static com.vadelma.vault.postgresql.Messages.encodeMessage;
import static com.vadelma.vault.postgresql.Messages.encodeResultHeader;
import static com.vadelma.vault.postgresql.Messages.encodeSequence;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.sun.management.ThreadMXBean;
import com.vadelma.vault.common.PostgresqlConnection;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real driver reads the replies of a mock server, with and without TLS. */
class LyingServerTest {
  private static final int FALSE_LENGTH = 200 << 20;
  private static final int MAX_REPLY_BYTES = 1 << 20;
  private static final long MAX_ALLOCATED_BYTES = 32 << 20;
  private static final List<String> SSL_MODES = List.of("sslmode=disable", "sslmode=require");

  private static final byte[] FALSE_ERROR = encodeFields('E', FALSE_LENGTH);
  private static final byte[] FALSE_ROW = encodeMessage('D', (short) 1, FALSE_LENGTH);
  private static final byte[] RESULT_HEADER = encodeResultHeader(TEXT_OID);
  private static final byte[] RESULT_TRAILER =
      encodeFields(
          encodeMessage('D', (short) 1, 1, 'x'),
          encodeMessage('C', "SELECT 1"),
          encodeMessage('Z', 'I'));

  static Stream<Arguments> listFalseReplies() {
    return SSL_MODES.stream()
        .flatMap(
            mode ->
                Stream.of(
                    argumentSet("length before login", mode, "has length", FALSE_ERROR),
                    createCase("length of an error", mode, "has length", FALSE_ERROR),
                    createCase("negative length", mode, "has length", encodeFields('N', -1)),
                    createCase("length of a column", mode, "malformed", FALSE_ROW),
                    createCase(
                        "length inside a message whose own length the driver ignores",
                        mode,
                        "malformed",
                        encodeMessage('3', FALSE_ROW)),
                    createCase(
                        "notification", mode, "type 'A'", encodeMessage('A', 1, "channel", "text")),
                    createCase(
                        "new parameters",
                        mode,
                        "parameters",
                        encodeSequence(5000, index -> encodeMessage('S', "name" + index, "value"))),
                    createCase(
                        "short errors, of which the driver reports the first",
                        mode,
                        "PSQLException: x",
                        encodeSequence(50_000, _ -> encodeMessage('E', "Mx", '\0'))),
                    createCase(
                        "empty rows",
                        mode,
                        "more bytes than the request",
                        encodeSequence(100_000, _ -> encodeMessage('D', (short) 0))),
                    argumentSet(
                        "column of a new type",
                        mode,
                        "column type",
                        encodeFields(STARTUP, encodeResultHeader(100_000), RESULT_TRAILER))));
  }

  @ParameterizedTest
  @MethodSource("listFalseReplies")
  void falseReplyFailsTheRequestInBoundedMemory(String sslMode, String reason, byte[] script)
      throws Exception {
    try (var server = new MockServer(script)) {
      long startBytes = getAllocatedBytes();
      Throwable failure = catchThrowable(() -> queryValue(server.formatUrl(sslMode)));
      assertThat(getAllocatedBytes() - startBytes).isLessThan(MAX_ALLOCATED_BYTES);
      assertThat(failure).hasStackTraceContaining(reason);
    }
  }

  @Test
  void trueReplyIsRead() throws Exception {
    for (String sslMode : SSL_MODES) {
      try (var server = new MockServer(encodeFields(STARTUP, RESULT_HEADER, RESULT_TRAILER))) {
        assertThat(queryValue(server.formatUrl(sslMode))).isEqualTo("x");
      }
    }
  }

  /** Whatever the filter accepts, the driver must find the same message boundaries in it. */
  @Test
  void noMessageMakesTheDriverReadItsBodyAsALength() throws Exception {
    var random = new Random(1);
    List<Object> fields = List.of((short) 0, (short) 1, 0, -1, 10, "", "text", '\0');
    for (char type : "123ACDEGHIKNRSTZcdnstv".toCharArray()) {
      for (int trial = 0; trial < 10; trial++) {
        Object[] prefix = random.ints(trial % 4, 0, fields.size()).mapToObj(fields::get).toArray();
        byte[] message = encodeMessage(type, encodeFields(prefix), FALSE_ROW);
        byte[] script = encodeFields(STARTUP, RESULT_HEADER, message, RESULT_TRAILER);
        try (var server = new MockServer(script)) {
          long startBytes = getAllocatedBytes();
          Throwable failure = catchThrowable(() -> queryValue(server.formatUrl("sslmode=disable")));
          assertThat(getAllocatedBytes() - startBytes)
              .as("type %s, trial %d, %s", type, trial, failure)
              .isLessThan(MAX_ALLOCATED_BYTES);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "socketFactory=javax.net.DefaultSocketFactory",
        "sslfactory=org.postgresql.ssl.NonValidatingFactory",
        "gssEncMode=prefer",
        "loginTimeout=5",
        "maxResultBuffer=1"
      })
  void urlParameterThatBypassesTheFilterIsRefused(String parameter) throws Exception {
    try (var server = new MockServer(encodeFields(STARTUP, RESULT_HEADER, RESULT_TRAILER))) {
      assertThatThrownBy(() -> queryValue(server.formatUrl("sslmode=require&" + parameter)))
          .hasStackTraceContaining("remove " + parameter.split("=")[0] + " from the URL");
    }
  }

  private static Arguments createCase(String name, String sslMode, String reason, byte[] messages) {
    return argumentSet(
        name, sslMode, reason, encodeFields(STARTUP, RESULT_HEADER, messages, RESULT_TRAILER));
  }

  private static String queryValue(String url) {
    var settings = new PostgresqlConnection(url, "user", "password", null, true);
    return BoundedSocketFactory.callWithLimit(
        MAX_REPLY_BYTES,
        () -> {
          try (Connection connection = new Connector().openConnection(settings);
              ResultSet rows = connection.createStatement().executeQuery("SELECT 'x'")) {
            rows.next();
            return rows.getString(1);
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  private static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
