package com.vadelma.vault.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an issue of KNOWN-ISSUES.md. The test runs, and counts as skipped if it
 * fails as expected. It fails the build if it passes, or if it fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** Returns the issue's id in KNOWN-ISSUES.md. */
  String issue();

  /** Returns a part of the message of the expected {@link AssertionError}; must not be blank. */
  String message();
}
