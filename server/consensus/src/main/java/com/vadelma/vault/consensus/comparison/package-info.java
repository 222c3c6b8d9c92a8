/**
 * Compares gateways by the delay that clients would get from each as a leader. It has no thread and
 * no I/O. journal/slow-gateways.md has the reasons for its thresholds.
 */
package com.vadelma.vault.consensus.comparison;
