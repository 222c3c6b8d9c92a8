package com.vadelma.vault.shard.api;

import com.vadelma.vault.directory.RecordTag;
import org.jspecify.annotations.Nullable;

/** A bounded cache of records. The shard compares each hit's version with the directory. */
public interface RecordCache {
  Outcome.@Nullable Found get(RecordTag tag);

  void put(RecordTag tag, Outcome.Found record);

  void remove(RecordTag tag);
}
