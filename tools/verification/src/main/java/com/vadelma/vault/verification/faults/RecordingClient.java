package com.vadelma.vault.verification.faults;

import com.vadelma.vault.client.ApiRequest;
import com.vadelma.vault.client.ApiResponse;
import com.vadelma.vault.client.RefusedException;
import com.vadelma.vault.client.VaultClient;
import com.vadelma.vault.client.VaultException;
import com.vadelma.vault.history.Answer;
import com.vadelma.vault.history.Answer.Status;
import com.vadelma.vault.history.Bodies;
import com.vadelma.vault.history.Call;
import com.vadelma.vault.history.HistoryRecorder;
import com.vadelma.vault.history.Invocation;
import com.vadelma.vault.history.Invocation.Method;
import com.vadelma.vault.history.Workload.Request;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends single attempts to chosen gateways and records each one. Thread-safe. */
record RecordingClient(VaultClient client, HistoryRecorder recorder) {
  int getGatewayCount() {
    return client.getGatewayUrls().size();
  }

  /** Returns the gateway that received {@code call}, which each answer's detail starts with. */
  static String getGatewayName(Call call) {
    return Objects.requireNonNull(call.answer().detail()).split(" ", 2)[0];
  }

  Answer sendRequest(int gatewayIndex, Request request) {
    Invocation invocation = request.invocation();
    ApiRequest apiRequest =
        ApiRequest.forRecord(invocation.method().name(), invocation.recordId())
            .withBody(request.body());
    apiRequest = addHeader(apiRequest, "if-match", invocation.ifMatch());
    apiRequest = addHeader(apiRequest, "if-none-match", invocation.ifNoneMatch());
    apiRequest = addHeader(apiRequest, "idempotency-key", invocation.idempotencyKey());
    long startNanos = recorder.getElapsedNanos();
    Answer answer;
    try {
      answer = toAnswer(gatewayIndex, invocation.method(), client.send(gatewayIndex, apiRequest));
    } catch (RefusedException e) {
      answer = Answer.createFailure(Status.REFUSED, "g" + gatewayIndex + " " + e.getMessage());
    } catch (VaultException e) {
      answer = Answer.createFailure(Status.UNKNOWN, "g" + gatewayIndex + " " + e.getMessage());
    }
    recorder.recordCall(startNanos, invocation, answer);
    return answer;
  }

  private static ApiRequest addHeader(ApiRequest request, String name, @Nullable String value) {
    return value == null ? request : request.withHeader(name, value);
  }

  private static Answer toAnswer(int gatewayIndex, Method method, ApiResponse response) {
    Status status =
        switch (response.getStatus()) {
          case 200 -> method == Method.PUT ? Status.REPLACED : Status.FOUND;
          case 201 -> Status.CREATED;
          case 204 -> Status.DELETED;
          case 304 -> Status.NOT_MODIFIED;
          case 404 -> Status.NOT_FOUND;
          case 412 -> Status.PRECONDITION_FAILED;
          case 429, 503 ->
              response.getHeader("retry-after") == null ? Status.UNEXPECTED : Status.REFUSED;
          case 504 -> Status.UNKNOWN;
          default -> Status.UNEXPECTED;
        };
    if (!status.isDefinite()) {
      return Answer.createFailure(status, "g" + gatewayIndex + " " + response.describeProblem());
    }
    boolean hasBody = method == Method.GET && status == Status.FOUND;
    String content = hasBody ? Bodies.computeDigest(response.getBody()) : null;
    return new Answer(status, response.getHeader("etag"), content, "g" + gatewayIndex);
  }
}
