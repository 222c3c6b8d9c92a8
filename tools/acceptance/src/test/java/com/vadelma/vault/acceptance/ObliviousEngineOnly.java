package com.vadelma.vault.acceptance;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Marks a test that runs only when the oblivious engine is the default. */
@Retention(RetentionPolicy.RUNTIME)
@EnabledIfEnvironmentVariable(named = "VADELMA_DEFAULT_ENGINE", matches = "(?i)oblivious")
@interface ObliviousEngineOnly {}
