package com.vadelma.vault.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.fhir.ResourceIndex;
import com.vadelma.vault.gateway.access.RecordAccess;
import com.vadelma.vault.gateway.audit.AuditEvent;
import com.vadelma.vault.gateway.audit.AuditEvent.Action;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * {@code Patient/id/$purge}. It deletes the compartment in passes, until a pass finds nothing, and
 * then the Patient. Each delete names the version that was seen in the compartment, so a resource
 * that moves to another patient meanwhile stays. It is not atomic, and a repetition continues it.
 */
final class FhirPurgeCall extends SearchCall {
  private static final int MAX_RUNNING_DELETES = 64;

  private final FhirTarget target;
  private boolean mayHaveDeleted;
  private boolean isPassEmpty = true;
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
        patient -> queryPage(patient, null, exchange));
  }

  private void queryPage(ResourceId patient, @Nullable String cursor, Exchange exchange) {
    String baseUrl = target.formatHospitalUrl(head);
    runQuery(
        ResourceIndex.formatReferenceKey(patient.idPrefix(), patient.id()),
        MAX_RUNNING_DELETES,
        cursor,
        record -> {
          ResourceId id = ResourceId.parseRecordId(record.id());
          return id != null
              && !id.equals(patient)
              && ResourceIndex.isInCompartment(patient, baseUrl, id, record.body());
        },
        exchange,
        (records, next) -> deleteRecords(records, () -> continuePurge(patient, next, exchange)));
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
          result -> {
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

  private void continuePurge(ResourceId patient, @Nullable String next, Exchange exchange) {
    if (deleteProblem != null) {
      exchange.sendReply(Reply.ofProblem(deleteProblem));
    } else if (next == null && isPassEmpty) {
      deleteRecord(
          patient.encodeRecordId(),
          Precondition.NONE,
          result -> exchange.sendReply(result.problem() == null ? createSuccess() : result));
    } else if (isPageOverdue()) {
      exchange.sendReply(Reply.ofProblem(Problem.OVERLOADED));
    } else if (!getCaller().tryCountRequest()) {
      exchange.sendReply(Reply.ofProblem(Problem.RATE_LIMITED));
    } else {
      isPassEmpty |= next == null;
      queryPage(patient, next, exchange);
    }
  }

  private Reply createSuccess() {
    return Reply.ofContent(
        200,
        FhirResource.MEDIA_TYPE,
        FhirOutcomes.encodeInformation(
            "The Patient is deleted, and this request deleted %d resources of its compartment."
                .formatted(deletedCount)));
  }

  private void deleteRecord(byte[] id, Precondition precondition, Consumer<Reply> callback) {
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
          if (outcome instanceof Outcome.Deleted deleted && deleted.effect() != null) {
            event = event.withEffect(deleted.effect());
          }
          context.getEnvironment().auditLog().appendEvent(event);
          announcement.complete(null);
          callback.accept(result);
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
