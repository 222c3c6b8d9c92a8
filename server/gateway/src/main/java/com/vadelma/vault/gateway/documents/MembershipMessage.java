package com.vadelma.vault.gateway.documents;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.vadelma.vault.common.Json;
import com.vadelma.vault.common.Membership;

/**
 * The encoding of a membership between gateways. Release 0.3.0 counts every entry of {@code
 * gateways} as a voter and ignores unknown keys. So that key has only the voters, and {@code
 * all_gateways} has the whole list if it differs. All releases then count the same majorities.
 * Learners exist only once all gateways know of them.
 */
final class MembershipMessage {
  private static final String GATEWAYS_KEY = "gateways";
  private static final String ALL_GATEWAYS_KEY = "all_gateways";

  private MembershipMessage() {}

  static byte[] encode(Membership membership) {
    ObjectNode tree = Json.MAPPER.valueToTree(membership);
    if (!membership.nonVotingGateways().isEmpty()) {
      tree.set(ALL_GATEWAYS_KEY, tree.get(GATEWAYS_KEY));
      tree.putPOJO(
          GATEWAYS_KEY,
          membership.gateways().stream()
              .filter(each -> membership.isUndrained(each.name()))
              .toList());
    }
    return Json.toBytes(tree);
  }

  /** Also accepts the plain JSON of a membership. */
  static Membership decode(byte[] bytes) {
    ObjectNode tree = Json.fromBytes(bytes, ObjectNode.class);
    if (tree.has(ALL_GATEWAYS_KEY)) {
      tree.set(GATEWAYS_KEY, tree.remove(ALL_GATEWAYS_KEY));
    }
    return Json.fromBytes(Json.toBytes(tree), Membership.class);
  }
}
