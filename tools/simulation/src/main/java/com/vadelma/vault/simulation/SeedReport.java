package com.vadelma.vault.simulation;

import com.vadelma.vault.history.History;
import com.vadelma.vault.history.Violation;
import java.util.List;
import java.util.Map;

/**
 * The outcome of one seed.
 *
 * @param counts show how much of the engine the run has exercised
 */
public record SeedReport(
    Scenario scenario, List<Violation> violations, History history, Map<String, Long> counts) {}
