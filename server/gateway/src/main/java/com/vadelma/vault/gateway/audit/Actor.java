package com.vadelma.vault.gateway.audit;

/**
 * Who made a request. A field is empty if it is unknown.
 *
 * @param caller the name of the credential, or of an issuer with a slash and the verified subject
 * @param credentialId tells apart credentials that had the same name
 * @param address the IP address of the connection's peer
 * @param endUser the person whom the client named; the gateway cannot verify it
 */
public record Actor(String caller, String credentialId, String address, String endUser) {
  public static final int MAX_END_USER_LENGTH = 128;
  public static final Actor NONE = new Actor("", "", "", "");
}
