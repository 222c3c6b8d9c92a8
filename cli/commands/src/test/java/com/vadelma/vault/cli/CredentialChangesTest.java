package com.vadelma.vault.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.gateway.endpoints.CredentialRoutes.ListedGrant;
import com.vadelma.vault.gateway.endpoints.CredentialRoutes.Listing;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CredentialChangesTest {
  @Test
  void twoResetsDoNotHideAnIssueAndItsRevocation() {
    Listing earlier = createListing("old", 10);

    assertThat(CredentialChanges.mayHaveBeenIssuedBetween(earlier, createListing("new", 14), "c"))
        .isTrue();
    assertThat(CredentialChanges.mayHaveBeenIssuedBetween(earlier, createListing("new", 12), "c"))
        .isFalse();
  }

  private static Listing createListing(String id, long version) {
    return new Listing(
        Stream.of("a", "b")
            .map(name -> new ListedGrant(name, id, Set.of(), List.of(), 0, null, null, null))
            .toList(),
        version);
  }
}
