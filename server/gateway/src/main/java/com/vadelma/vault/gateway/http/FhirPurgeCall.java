package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.directory.PostingRequest.ScopeRange;
import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.fhir.ResourceIndex;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.gateway.http.PurgeClassifier.Kind;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import com.vadelma.vault.shard.api.WriteEffect;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * {@code Patient/id/$purge}. A first pass only looks for conflicts, which are resources that may
 * also belong to another patient. Further passes delete the compartment, until one finds nothing,
 * and then the Patient is deleted. Each delete names the version that was checked, so a resource
 * that moves to another patient meanwhile stays. It is not atomic, and a repetition continues it.
 */
final class FhirPurgeCall extends SearchCall {
  private static final int PAGE_LIMIT = 256;

  private final FhirTarget target;
  private @Nullable PurgeClassifier classifier;
  private boolean mayHaveDeleted;
  private boolean isPassEmpty = true;
  private boolean isDisconnected;
  private int runningCount;
  private int deletedCount;
  private @Nullable Problem deleteProblem;

  FhirPurgeCall(LoopContext context, RequestHead head, FhirTarget target) {
    super(context, head);
    this.target = target;
  }

  @Override
  boolean isReadOnly() {
    return false;
  }

  @Override
  void admitRequest() {
    super.admitRequest();
    if (!head.method.equals("POST")) {
      throw new ProblemException(Reply.ofWrongMethod("POST"));
    }
    checkRight(getCaller(), RecordAccess.DELETE.getRight());
    byte[] idPrefix = target.toResourceId().idPrefix().getBytes(UTF_8);
    if (!getCaller().mayUseId(RecordAccess.READ, idPrefix)
        || !getCaller().mayUseId(RecordAccess.DELETE, idPrefix)) {
      throw new ProblemException(
          Problem.FORBIDDEN,
          "$purge needs the access to read and delete all resource types under the base URL. Ask an"
              + " administrator for it.");
    }
    FhirTarget.checkQuery(head);
    refuseRecordHeaders();
  }

  @Override
  void checkBodyLength(long length) {
    FhirQuery.checkBodyLength(length);
  }

  @Override
  void executeRequest(byte[] body, Exchange exchange) {
    parseRequest(
        body,
        exchange,
        bytes -> {
          FhirQuery.checkOperationBody(bytes);
          return target.toResourceId();
        },
        patient -> {
          classifier =
              new PurgeClassifier(this, exchange, patient, target.listHospitalUrls(context, head));
          checkPage(null, exchange);
        });
  }

  @Override
  void handleDisconnect() {
    isDisconnected = true;
  }

  @Override
  List<ScopeRange> listScopes() {
    return List.of(context.getIndexHasher().computePrefixRange(target.idPrefix().getBytes(UTF_8)));
  }

  private void queryPage(
      @Nullable String cursor,
      Filter filter,
      Exchange exchange,
      BiConsumer<List<Outcome.Found>, @Nullable String> onPage) {
    ResourceId patient = target.toResourceId();
    runQuery(
        ResourceIndex.listReferenceKeys(patient.idPrefix(), patient.id()),
        PAGE_LIMIT,
        cursor,
        filter,
        exchange,
        onPage);
  }

  /** This pass has no deadline but the client's, since a repetition would start it again. */
  private void checkPage(@Nullable String cursor, Exchange exchange) {
    queryPage(
        cursor,
        (record, callback) ->
            Objects.requireNonNull(classifier)
                .classifyRecord(record, kind -> callback.accept(kind == Kind.CONFLICT)),
        exchange,
        (conflicts, next) -> {
          resetPageDeadline();
          if (!conflicts.isEmpty()) {
            exchange.sendReply(createConflict(conflicts));
          } else if (isDisconnected) {
            exchange.sendReply(Reply.ofProblem(Problem.OVERLOADED));
          } else if (next == null) {
            deletePage(null, exchange);
          } else {
            checkPage(next, exchange);
          }
        });
  }

  private void deletePage(@Nullable String cursor, Exchange exchange) {
    queryPage(
        cursor,
        (record, callback) ->
            Objects.requireNonNull(classifier)
                .classifyRecord(
                    record,
                    kind -> {
                      if (kind == Kind.CONFLICT) {
                        exchange.sendReply(createConflict(List.of(record)));
                      } else {
                        callback.accept(kind == Kind.EXCLUSIVE);
                      }
                    }),
        exchange,
        (records, next) -> deleteRecords(records, () -> continuePurge(next, exchange)));
  }

  private static Reply createConflict(List<Outcome.Found> records) {
    return Reply.ofProblem(
        Problem.CONFLICT,
        "This request deleted nothing, because these resources may also belong to another patient, or have this patient's id under an unknown base URL: %s. Delete each, or update it so that it no longer references this patient, and repeat the request."
            .formatted(
                records.stream()
                    .map(record -> new String(record.id(), UTF_8))
                    .collect(Collectors.joining(", "))));
  }

  private void deleteRecords(List<Outcome.Found> records, Runnable onDone) {
    if (records.isEmpty()) {
      onDone.run();
      return;
    }
    isPassEmpty = false;
    runningCount = records.size();
    for (Outcome.Found record : records) {
      deleteRecord(
          record.id(),
          new Precondition(new long[] {record.version()}, null),
          (result, _) -> {
            deletedCount += result.problem() == null ? 1 : 0;
            if (result.problem() != null && result.problem() != Problem.PRECONDITION_FAILED) {
              deleteProblem = result.problem();
            }
            if (--runningCount == 0) {
              onDone.run();
            }
          });
    }
  }

  private void continuePurge(@Nullable String next, Exchange exchange) {
    if (deleteProblem != null) {
      exchange.sendReply(Reply.ofProblem(deleteProblem));
    } else if (next == null && isPassEmpty) {
      awaitBackups(exchange, () -> deletePatient(exchange));
    } else if (isDisconnected || (mayHaveDeleted && isPageOverdue())) {
      exchange.sendReply(Reply.ofProblem(Problem.OVERLOADED));
    } else if (!isPassEmpty && !getCaller().tryCountRequest()) {
      exchange.sendReply(Reply.ofProblem(Problem.RATE_LIMITED));
    } else {
      // Until the first delete, a repetition would gain nothing from the work so far.
      if (!mayHaveDeleted) {
        resetPageDeadline();
      }
      isPassEmpty |= next == null;
      deletePage(next, exchange);
    }
  }

  private void deletePatient(Exchange exchange) {
    deleteRecord(
        target.toResourceId().encodeRecordId(),
        Precondition.NONE,
        (result, wasAbsent) ->
            exchange.sendReply(result.problem() == null ? createSuccess(wasAbsent) : result));
  }

  /** Says if the Patient was absent, since a mistyped id also succeeds. */
  private Reply createSuccess(boolean wasAbsent) {
    String diagnostics =
        "The Patient %s, and this request deleted %d resources of its compartment."
            .formatted(wasAbsent ? "did not exist" : "is deleted", deletedCount);
    Set<String> referrerTypes = Objects.requireNonNull(classifier).getReferrerTypes();
    if (!referrerTypes.isEmpty()) {
      diagnostics +=
          " Resources of these types reference it from outside the compartment, and stay: %s. Search for them by patient or subject."
              .formatted(String.join(", ", referrerTypes));
    }
    return Reply.ofContent(
        200, FhirResource.MEDIA_TYPE, FhirOutcomes.encodeInformation(diagnostics));
  }

  /** {@code callback} also learns whether the record was absent before. */
  private void deleteRecord(
      byte[] id, Precondition precondition, BiConsumer<Reply, Boolean> callback) {
    CompletableFuture<Void> announcement = context.getEnvironment().auditLog().announceEvent();
    routeOperation(
        new Operation.Delete(context.getLocator().computeTag(id), precondition, null),
        outcome -> {
          Reply result =
              switch (outcome) {
                case Outcome.Deleted _ -> Reply.NO_CONTENT;
                case Outcome.PreconditionFailed _ -> Reply.ofProblem(Problem.PRECONDITION_FAILED);
                case Outcome.Refused(var cause) -> Reply.ofProblem(Problem.fromRefusal(cause));
                default -> Reply.ofProblem(Problem.OUTCOME_UNKNOWN);
              };
          mayHaveDeleted |= result.problem() == null || result.problem() == Problem.OUTCOME_UNKNOWN;
          var event =
              AuditEvent.createEvent(
                  Action.DELETE, getActor(), new String(id, UTF_8), 0, result.status());
          WriteEffect effect = outcome instanceof Outcome.Deleted deleted ? deleted.effect() : null;
          if (effect != null) {
            event = event.withEffect(effect);
          }
          context.getEnvironment().auditLog().appendEvent(event);
          announcement.complete(null);
          callback.accept(result, effect != null && effect.previousVersion() == 0);
        });
  }

  /** A refusal promises that the request had no effect, so after a delete it becomes 504. */
  @Override
  Reply convertReply(Reply reply) {
    Problem problem = reply.problem();
    return FhirOutcomes.convertProblem(
        problem != null && mayHaveDeleted
            ? Reply.ofProblem(
                Problem.OUTCOME_UNKNOWN,
                "The purge stopped after %d resources, with the cause %s. Repeat the request until it gets 200."
                    .formatted(deletedCount, problem.getCode()))
            : reply);
  }
}
