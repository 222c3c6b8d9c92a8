package com.vadelma.vault.simulation;

/** A gateway or storage node, as faults see it. */
public interface SimulatedNode {
  String getName();

  SimulatedProcess getProcess();

  /** Ends the process; the disk loses what was not synced. */
  void crash();

  /** Starts a new process unless one is alive. */
  void start();
}
