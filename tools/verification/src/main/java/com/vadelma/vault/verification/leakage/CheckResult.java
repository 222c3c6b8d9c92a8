package com.vadelma.vault.verification.leakage;

/**
 * The result of an exact check.
 *
 * @param detail what was examined, or what was found
 */
record CheckResult(String name, boolean passed, String detail) {}
