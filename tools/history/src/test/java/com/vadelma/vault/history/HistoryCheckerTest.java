package com.vadelma.vault.history;

import static com.vadelma.vault.history.Answer.Status.CREATED;
import static com.vadelma.vault.history.Answer.Status.DELETED;
import static com.vadelma.vault.history.Answer.Status.FOUND;
import static com.vadelma.vault.history.Answer.Status.NOT_FOUND;
import static com.vadelma.vault.history.Answer.Status.NOT_MODIFIED;
import static com.vadelma.vault.history.Answer.Status.PRECONDITION_FAILED;
import static com.vadelma.vault.history.Answer.Status.REFUSED;
import static com.vadelma.vault.history.Answer.Status.REPLACED;
import static com.vadelma.vault.history.Answer.Status.UNEXPECTED;
import static com.vadelma.vault.history.Answer.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.history.Answer.Status;
import com.vadelma.vault.history.Invocation.Method;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each rule against a sequential history that breaks it. */
class HistoryCheckerTest {
  private final HistoryRecorder recorder =
      new HistoryRecorder(7, new AtomicLong()::incrementAndGet);

  private void addCall(Invocation invocation, Status status, String etag, String content) {
    recorder.recordCall(
        recorder.getElapsedNanos(), invocation, new Answer(status, etag, content, null));
  }

  private void addStore(String content, Status status, String etag) {
    addCall(new Invocation("r", Method.PUT, content, null, null, null), status, etag, null);
  }

  private void addKeyedStore(String content, Status status, String etag) {
    addCall(new Invocation("r", Method.PUT, content, null, null, "key"), status, etag, null);
  }

  private void addDelete(Status status) {
    addCall(new Invocation("r", Method.DELETE, null, null, null, null), status, null, null);
  }

  private void addFetch(String content, String etag) {
    addCall(Invocation.createFetch("r"), content == null ? NOT_FOUND : FOUND, etag, content);
  }

  private void assertViolates(Rule rule) {
    assertThat(HistoryChecker.findViolations(recorder.getHistory()))
        .extracting(Violation::rule)
        .containsExactly(rule.name());
  }

  @Test
  void unknownWritesMayTakeEffectLateOrNever() {
    addStore("a", CREATED, "1");
    addStore("b", UNKNOWN, null);
    addStore("never", UNKNOWN, null);
    addDelete(UNKNOWN);
    addFetch("a", "1");
    addStore("c", REPLACED, "3");
    addFetch("b", "2");
    addFetch(null, null);
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }

  @Test
  void unknownDeleteThatTakesEffectTwiceIsNotLinearizable() {
    addStore("a", CREATED, "1");
    addDelete(UNKNOWN);
    addStore("b", CREATED, "2");
    addFetch(null, null);
    assertViolates(Rule.LINEARIZABLE);
  }

  @Test
  void staleFetchIsNotLinearizable() {
    addStore("a", CREATED, "1");
    addStore("b", REPLACED, "2");
    addFetch("a", "1");
    assertViolates(Rule.LINEARIZABLE);
  }

  @Test
  void lostStoreIsNotLinearizable() {
    addStore("a", CREATED, "1");
    addFetch(null, null);
    assertViolates(Rule.LINEARIZABLE);
  }

  @Test
  void fetchOfALaterStoreIsNotLinearizable() {
    addFetch("a", "1");
    addStore("a", UNKNOWN, null);
    assertViolates(Rule.LINEARIZABLE);
  }

  @Test
  void ignoredIfMatchIsNotLinearizable() {
    addStore("a", CREATED, "1");
    addStore("b", REPLACED, "2");
    addCall(new Invocation("r", Method.PUT, "c", "1", null, null), REPLACED, "3", null);
    assertViolates(Rule.LINEARIZABLE);
  }

  @Test
  void falsePreconditionFailureIsNotLinearizable() {
    addCall(new Invocation("r", Method.PUT, "a", null, "*", null), PRECONDITION_FAILED, null, null);
    assertViolates(Rule.LINEARIZABLE);
  }

  @Test
  void staleNotModifiedIsNotLinearizable() {
    addStore("a", CREATED, "1");
    addStore("b", REPLACED, "2");
    addCall(new Invocation("r", Method.GET, null, null, "1", null), NOT_MODIFIED, "1", null);
    assertViolates(Rule.LINEARIZABLE);
  }

  @Test
  void refusedDeleteThatTakesEffectIsNotLinearizable() {
    addStore("a", CREATED, "1");
    addDelete(REFUSED);
    addFetch(null, null);
    assertViolates(Rule.LINEARIZABLE);
  }

  @Test
  void refusedStoreThatTakesEffectIsReported() {
    addStore("a", REFUSED, null);
    addFetch("a", "1");
    assertViolates(Rule.REFUSED_HAS_NO_EFFECT);
  }

  @Test
  void bytesThatNoStoreSentAreReported() {
    addStore("a", CREATED, "1");
    addFetch("garbage", "1");
    assertViolates(Rule.EXACT_BYTES);
  }

  @Test
  void etagThatRepeatsAfterADeleteIsReported() {
    addStore("a", CREATED, "1");
    addDelete(DELETED);
    addStore("b", CREATED, "1");
    assertViolates(Rule.ETAG_NEVER_REPEATS);
  }

  @Test
  void retryThatIsAppliedAgainIsReported() {
    addKeyedStore("a", UNKNOWN, null);
    addFetch("a", "1");
    addKeyedStore("a", REPLACED, "2");
    assertViolates(Rule.APPLIED_AT_MOST_ONCE);
  }

  @Test
  void retryWithAnotherResultIsReported() {
    addKeyedStore("a", CREATED, "1");
    addKeyedStore("a", REPLACED, "1");
    assertViolates(Rule.IDEMPOTENT_RESULT);
  }

  @Test
  void retryThatReturnsTheFirstResultIsAccepted() {
    addKeyedStore("a", UNKNOWN, null);
    addStore("b", REPLACED, "2");
    addKeyedStore("a", REFUSED, null);
    addKeyedStore("a", CREATED, "1");
    addFetch("b", "2");
    assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
  }

  @Test
  void deletedRecordThatReturnsIsReported() {
    addStore("a", CREATED, "1");
    addDelete(DELETED);
    addFetch("a", "1");
    assertViolates(Rule.DELETED_STAYS_DELETED);
  }

  @Test
  void recordThatStaysUnreadableIsReported() {
    addStore("a", CREATED, "1");
    addCall(Invocation.createFetch("r"), REFUSED, null, null);
    assertViolates(Rule.FINAL_READ_BACK);
  }

  @Test
  void unexpectedResponseIsReported() {
    addStore("a", UNEXPECTED, null);
    assertViolates(Rule.VALID_RESPONSE);
  }

  @Test
  void answerDuringAnOutageIsReported() {
    long startNanos = recorder.getElapsedNanos();
    addFetch(null, null);
    recorder.recordOutage(startNanos);
    assertViolates(Rule.REFUSES_DURING_OUTAGE);
  }

  @Test
  void historyFileRoundTrips(@TempDir Path directory) throws IOException {
    addKeyedStore("a", CREATED, "\"1\"");
    recorder.recordEvent("kill g0");
    recorder.recordOutage(0);
    Path file = directory.resolve("history.json");
    recorder.getHistory().writeTo(file);
    assertThat(History.readFrom(file)).isEqualTo(recorder.getHistory());
  }
}
