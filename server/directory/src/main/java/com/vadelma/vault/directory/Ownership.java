package com.vadelma.vault.directory;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of splitting: whether a child is activated, and which hash classes a parent
 * no longer serves.
 *
 * <pre>
 * activated (1) | count (4) | [child (4) | residue (4) | modulus (4) | state (1)]...
 * </pre>
 */
public final class Ownership {
  /** The handovers that are past {@link Handover.State#COPYING}. */
  private final Map<Handover, Handover.State> states = new LinkedHashMap<>();

  private boolean isActivated;

  public Ownership() {}

  public boolean isActivated() {
    return isActivated;
  }

  public Handover.State getState(Handover handover) {
    return states.getOrDefault(handover, Handover.State.COPYING);
  }

  /** Returns whether a child may be serving {@code tag}. */
  public boolean isRelinquished(RecordTag tag) {
    if (states.isEmpty()) {
      return false;
    }
    for (Handover handover : states.keySet()) {
      if (handover.hashClass().containsTag(tag)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the children that may be serving a class of this shard. */
  public List<Integer> listChildren() {
    return states.keySet().stream().map(Handover::child).toList();
  }

  /** Returns the handover whose class this shard still stores but no longer serves, if any. */
  public @Nullable Handover findUnfinishedHandover() {
    return states.keySet().stream()
        .filter(handover -> getState(handover) != Handover.State.FINISHED)
        .findFirst()
        .orElse(null);
  }

  public List<Handover> listFinishedHandovers() {
    return states.keySet().stream()
        .filter(handover -> getState(handover) == Handover.State.FINISHED)
        .toList();
  }

  public boolean isEmpty() {
    return !isActivated && states.isEmpty();
  }

  public void activateShard() {
    isActivated = true;
  }

  public boolean advanceHandover(Handover handover, Handover.State next) {
    if (!getState(handover).canPrecede(next)) {
      return false;
    }
    if (next == Handover.State.COPYING) {
      states.remove(handover);
    } else {
      states.put(handover, next);
    }
    return true;
  }

  public Snapshot createSnapshot() {
    boolean wasActivated = isActivated;
    var copiedStates = new LinkedHashMap<>(states);
    return output -> {
      output.writeBoolean(wasActivated);
      output.writeInt(copiedStates.size());
      for (Map.Entry<Handover, Handover.State> entry : copiedStates.entrySet()) {
        output.writeInt(entry.getKey().child());
        output.writeInt(entry.getKey().hashClass().residue());
        output.writeInt(entry.getKey().hashClass().modulus());
        output.writeByte(entry.getValue().ordinal());
      }
    };
  }

  public void readSnapshot(DataInputStream input) throws IOException {
    isActivated = input.readBoolean();
    for (int count = input.readInt(); count > 0; count--) {
      states.put(
          new Handover(input.readInt(), new HashClass(input.readInt(), input.readInt())),
          Handover.State.values()[input.readByte()]);
    }
  }
}
