package com.vadelma.vault.verification.inspection;

/**
 * The result of an exact check.
 *
 * @param detail what was examined, or what was found
 */
public record CheckResult(String name, boolean passed, String detail) {}
