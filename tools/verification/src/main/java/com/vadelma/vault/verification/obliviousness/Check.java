package com.vadelma.vault.verification.obliviousness;

/** What a {@link Finding} is about. */
public enum Check {
  NO_OVERFLOW("No array overflows, and requests are served"),
  EQUAL_ROUNDS("Other secrets give equal rounds"),
  EQUAL_REQUESTS("Equal volumes give equal requests"),
  WHOLE_REFILL("A refill reads whole rounds"),
  SINGLE_READ("No slot is read by two rounds"),
  SINGLE_WRITE("No label is written twice"),
  RANDOM_LABELS("Labels are random"),
  SORTED_GETS("Masked gets are sorted by label"),
  COMPLETE_READ("Every slot of an array is read"),
  PUBLIC_SIZES("Rounds, batches and items have public sizes"),
  UNIFORM_POSITIONS("Positions are uniform"),
  DISJOINT_IDENTIFIERS("No identifier is common to two providers"),
  NO_MARKER("No id or content is in a provider's files"),
  RANDOM_SLOTS("Stored slots are random and distinct"),
  CLOSING_LABEL_AGE("Label ages show recent use, closing provider"),
  PAD_LABEL_AGE("Label ages show recent use, pad provider"),
  RECORD_CONFIRMATION("Confirming a record"),
  CHART_CONFIRMATION("Confirming a chart"),
  PREVIOUS_ACCESS("Naming a previous access"),
  LABEL_NAMING("Naming a record's label"),
  LABEL_PAIRING("Pairing two providers' labels"),
  FAULTED_SLOT("Naming the real one of two faulted slots"),
  UNCACHED_CHART_VOLUMES("Confirming an uncached chart by volumes"),
  CACHED_CHART_VOLUMES("Confirming a cached chart by volumes");

  final String title;

  Check(String title) {
    this.title = title;
  }
}
