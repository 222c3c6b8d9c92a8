package com.vadelma.vault.gateway.access;

import com.vadelma.vault.common.Credentials.Right;

/** What a request does to one record, in the detail of SMART's scopes. */
public enum RecordAccess {
  /** A FHIR create, whose id the gateway chooses. */
  CREATE('c', Right.WRITE),
  READ('r', Right.READ),
  /** A store under the caller's id, whether or not the record exists. */
  UPDATE('u', Right.WRITE),
  DELETE('d', Right.DELETE),
  /** The record's return by a FHIR search. */
  SEARCH('s', Right.READ);

  final char scopeLetter;
  private final Right right;

  RecordAccess(char scopeLetter, Right right) {
    this.scopeLetter = scopeLetter;
    this.right = right;
  }

  public Right getRight() {
    return right;
  }
}
