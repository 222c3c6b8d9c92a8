package com.vadelma.vault.fhir;

import java.util.LinkedHashSet;
import java.util.Set;

/** How a resource relates to one patient's compartment, as far as its own content shows. */
public final class PatientRelation {
  /** The elements that say whom a resource is about. */
  private static final Set<String> SUBJECT_PATHS = Set.of("subject", "patient");

  private final Reference patient;
  private final Set<String> baseUrls;
  private final Set<String> untypedIds = new LinkedHashSet<>();
  private boolean isMember;
  private boolean isReferrer;
  private boolean hasOtherPatient;
  private boolean hasUnknownBaseUrl;

  private PatientRelation(ResourceId patient, Set<String> baseUrls) {
    this.patient = new Reference("", Reference.PATIENT, patient.id());
    this.baseUrls = baseUrls;
  }

  /** Reads the resource {@code id}. An absolute URL is local if it is under {@code baseUrls}. */
  public static PatientRelation readRelation(
      ResourceId patient, Set<String> baseUrls, ResourceId id, byte[] body) {
    var relation = new PatientRelation(patient, baseUrls);
    if (id.equals(patient)) {
      relation.isMember = true;
      return relation;
    }
    relation.hasOtherPatient = id.type().equals(Reference.PATIENT);
    return id.idPrefix().equals(patient.idPrefix())
            && ResourceIndex.getReader(id.type()).readValues(body, relation::addValue)
        ? relation
        : new PatientRelation(patient, baseUrls);
  }

  private void addValue(SearchElement element, ElementReader.Value value) {
    Reference reference = Reference.parseText(value.reference);
    if (reference == null) {
      hasOtherPatient |=
          element.isInCompartment()
              && value.reference != null
              && value.reference.startsWith(Reference.PATIENT + "?");
    } else if (reference.matchesReference(patient, baseUrls)) {
      isReferrer = true;
      isMember |= element.isInCompartment();
    } else if (element.isInCompartment() && reference.mayHaveType(Reference.PATIENT)) {
      hasUnknownBaseUrl |= reference.id().equals(patient.id());
      if (reference.type() != null || SUBJECT_PATHS.contains(element.path())) {
        hasOtherPatient = true;
      } else {
        untypedIds.add(reference.id());
      }
    }
  }

  /** Returns whether the resource is the patient, or in its compartment. */
  public boolean isMember() {
    return isMember;
  }

  /** Returns whether an indexed element references the patient, also outside the compartment. */
  public boolean isReferrer() {
    return isReferrer;
  }

  /**
   * Returns whether the resource is a member that is another patient or in another's compartment,
   * or has the patient's id under a base URL that may or may not be this server's.
   */
  public boolean hasConflict() {
    return (isMember && hasOtherPatient) || hasUnknownBaseUrl;
  }

  /** Returns the ids of other references without a type, each of which could be a patient. */
  public Set<String> getUntypedIds() {
    return untypedIds;
  }
}
