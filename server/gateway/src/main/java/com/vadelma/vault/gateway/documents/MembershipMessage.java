package com.vadelma.vault.gateway.documents;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;

/**
 * Decodes the memberships of gateways' messages and ballot files. In those of release 0.4.0, {@code
 * gateways} has only the voters, and {@code all_gateways} has the whole list if it differs.
 */
final class MembershipMessage {
  private static final String GATEWAYS_KEY = "gateways";
  private static final String ALL_GATEWAYS_KEY = "all_gateways";

  private MembershipMessage() {}

  static Membership decode(byte[] bytes) {
    ObjectNode tree = Json.fromBytes(bytes, ObjectNode.class);
    if (tree.has(ALL_GATEWAYS_KEY)) {
      tree.set(GATEWAYS_KEY, tree.remove(ALL_GATEWAYS_KEY));
    }
    return Json.fromBytes(Json.toBytes(tree), Membership.class);
  }
}
