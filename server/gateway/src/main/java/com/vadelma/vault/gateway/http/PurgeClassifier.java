package com.vadelma.vault.gateway.http;

import com.vadelma.vault.directory.Precondition;
import com.vadelma.vault.fhir.PatientRelation;
import com.vadelma.vault.fhir.ResourceId;
import com.vadelma.vault.shard.api.Operation;
import com.vadelma.vault.shard.api.Outcome;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which resources the purge of one patient may delete, one resource at a time. A reference
 * without a type counts as a patient if a Patient has its id. Confined to the event loop.
 */
final class PurgeClassifier {
  private static final int MAX_RUNNING_FETCHES = 64;
  private static final int MAX_REMEMBERED_IDS = 16_384;

  enum Kind {
    /** Outside the compartment, or the Patient itself. */
    OTHER,
    EXCLUSIVE,
    CONFLICT
  }

  private final ApiCall call;
  private final Exchange exchange;
  private final ResourceId patient;
  private final Set<String> baseUrls;
  private final Set<String> nonPatientIds = new HashSet<>();
  private final Set<String> referrerTypes = new TreeSet<>();
  private int runningCount;
  private boolean hasFoundPatient;
  private Outcome.@Nullable RefusalCause refusal;

  PurgeClassifier(ApiCall call, Exchange exchange, ResourceId patient, Set<String> baseUrls) {
    this.call = call;
    this.exchange = exchange;
    this.patient = patient;
    this.baseUrls = baseUrls;
  }

  /** Returns the types of the resources that reference the patient from outside its compartment. */
  Set<String> getReferrerTypes() {
    return referrerTypes;
  }

  /** Calls {@code callback}, or answers the request if a shard refuses. */
  void classifyRecord(Outcome.Found record, Consumer<Kind> callback) {
    ResourceId id = ResourceId.parseRecordId(record.id());
    if (id == null || id.equals(patient)) {
      callback.accept(Kind.OTHER);
      return;
    }
    call.context
        .getBodyParser()
        .parseBody(
            record.body().length,
            () -> PatientRelation.readRelation(patient, baseUrls, id, record.body()),
            relation -> classifyRelation(id, relation, callback),
            exchange::sendReply);
  }

  private void classifyRelation(ResourceId id, PatientRelation relation, Consumer<Kind> callback) {
    if (relation.hasConflict()) {
      callback.accept(Kind.CONFLICT);
    } else if (relation.isMember()) {
      hasFoundPatient = false;
      fetchPatients(relation.getUntypedIds().iterator(), callback);
    } else {
      if (relation.isReferrer()) {
        referrerTypes.add(id.type());
      }
      callback.accept(Kind.OTHER);
    }
  }

  private void fetchPatients(Iterator<String> ids, Consumer<Kind> callback) {
    if (refusal != null) {
      exchange.sendReply(Reply.ofProblem(Problem.fromRefusal(refusal)));
      return;
    }
    var batch = new HashSet<String>();
    while (!hasFoundPatient && ids.hasNext() && batch.size() < MAX_RUNNING_FETCHES) {
      String id = ids.next();
      if (!nonPatientIds.contains(id)) {
        batch.add(id);
      }
    }
    if (batch.isEmpty()) {
      callback.accept(hasFoundPatient ? Kind.CONFLICT : Kind.EXCLUSIVE);
      return;
    }
    runningCount = batch.size();
    for (String id : batch) {
      byte[] recordId = new ResourceId(patient.idPrefix(), patient.type(), id).encodeRecordId();
      call.routeOperation(
          new Operation.Fetch(
              call.context.getLocator().computeTag(recordId), Precondition.NONE, true),
          outcome -> {
            addOutcome(id, outcome);
            if (--runningCount == 0) {
              call.context.getLoop().execute(() -> fetchPatients(ids, callback));
            }
          });
    }
  }

  private void addOutcome(String id, Outcome outcome) {
    switch (outcome) {
      case Outcome.Refused(var cause) -> refusal = cause;
      case Outcome.NotFound _ -> {
        if (nonPatientIds.size() < MAX_REMEMBERED_IDS) {
          nonPatientIds.add(id);
        }
      }
      default -> hasFoundPatient = true;
    }
  }
}
