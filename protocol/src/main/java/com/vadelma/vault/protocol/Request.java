package com.vadelma.vault.protocol;

import java.util.List;

/**
 * A request from a shard leader to one storage node.
 *
 * <p>An extent is named by a label of its own. {@code owner} is a pseudorandom value that groups
 * the extents of one shard. Both differ between providers.
 */
public sealed interface Request {
  /**
   * Adds immutable shares to an extent, which is created on first use. Answered with {@link
   * Response.Done} once all are durable. A label that the node already holds is left unchanged.
   *
   * @param shares the shares of {@code labels}, concatenated, all of one size; never modified
   */
  record Put(long owner, Label extent, List<Label> labels, byte[] shares) implements Request {}

  /** Reads shares. Answered with {@link Response.Shares}. */
  record Get(List<Label> labels) implements Request {}

  /** Checks that the node is alive. Answered with {@link Response.Done}. */
  record Probe() implements Request {}

  /** Erases extents, present or not. Answered with {@link Response.Done}. */
  record Delete(List<Label> extents) implements Request {}

  /** Lists the extents of one owner. Answered with {@link Response.Extents}. */
  record ListExtents(long owner) implements Request {}

  /** Lists the labels of one extent, for repair. Answered with {@link Response.Labels}. */
  record ListLabels(Label extent) implements Request {}

  /**
   * Makes the node copy the shares of {@code extent} that it lacks from other nodes of its
   * provider. Answered with {@link Response.Done} once the copies are durable.
   *
   * @param sources the other nodes that hold the extent
   */
  record Repair(long owner, Label extent, List<Source> sources) implements Request {}

  /** The address of a node of the same provider. */
  record Source(String name, String host, int port) {}
}
