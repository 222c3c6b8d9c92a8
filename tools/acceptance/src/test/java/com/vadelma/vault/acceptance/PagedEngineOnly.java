package com.vadelma.vault.acceptance;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;

/**
 * Marks a test of a mechanism of the paged engine. journal/acceptance-on-oblivious-engine.md names
 * its promise, and the test of that on the oblivious engine.
 */
@Retention(RetentionPolicy.RUNTIME)
@DisabledIfEnvironmentVariable(named = "VADELMA_DEFAULT_ENGINE", matches = "(?i)oblivious")
@interface PagedEngineOnly {}
