package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.client.WriteOptions;

/**
 * The precondition of an import's write, and what it means if that is false.
 *
 * @param search a query of the form {@code identifier=SYSTEM|VALUE}, or an empty string
 */
public record EntryCondition(WriteOptions options, Kind kind, String search) {
  public static final EntryCondition NONE = ofOptions(WriteOptions.UNCONDITIONAL);

  /** The kinds from {@link #CREATE} to {@link #SUBSET} first try to create the record. */
  public enum Kind {
    /** A false precondition makes the line bad. */
    PLAIN,
    /** An existing record must have the same content, as after an earlier run. */
    CREATE,
    /** An existing record is kept. It must match the search, if there is one. */
    CREATE_UNLESS_FOUND,
    /** An existing record is replaced if it matches the search. */
    UPDATE_FOUND,
    /** Like {@link #CREATE}, for a resource that lacks elements, or a stored deletion marker. */
    SUBSET,
    /** The deletion of an id that FHIR does not allow, so a typo unless it has a record. */
    DELETE_EXISTING
  }

  static EntryCondition ofOptions(WriteOptions options) {
    return new EntryCondition(options, Kind.PLAIN, "");
  }

  static EntryCondition ofCreate(Kind kind, String search) {
    return new EntryCondition(WriteOptions.IF_ABSENT, kind, search);
  }

  /** Omits the search, which names a patient. */
  @Override
  public String toString() {
    return "EntryCondition[" + kind + "]";
  }
}
