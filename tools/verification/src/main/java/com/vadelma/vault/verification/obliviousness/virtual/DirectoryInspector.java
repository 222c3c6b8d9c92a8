package com.vadelma.vault.verification.obliviousness.virtual;

import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.state.ShardDirectory;
import java.lang.reflect.Field;

/**
 * Reads the ground truth that a directory keeps private, since no product code may depend on it.
 */
public final class DirectoryInspector {
  private DirectoryInspector() {}

  static ArrayTable getArrays(ShardDirectory directory) {
    return (ArrayTable) readField(readField(directory, "tables"), "arrays");
  }

  /** Returns the address of share {@code shareIndex} of {@code block}, which is not pinned. */
  public static int getAddress(ShardDirectory directory, int block, int shareIndex) {
    var blocks = (BlockTable) readField(readField(directory, "tables"), "blocks");
    return blocks.getAddress(block, shareIndex);
  }

  /** Returns the last round in constant time. The window must have one. */
  static TakenRound getNewestRound(ShardDirectory directory) {
    Object window = readField(readField(directory, "tables"), "window");
    return (TakenRound) readField(readField(window, "newest"), "round");
  }

  private static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + name + " of " + owner.getClass(), e);
    }
  }
}
