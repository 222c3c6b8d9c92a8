package com.vadelma.vault.gateway.documents;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Membership;
import com.vadelma.vault.gateway.routing.ShardMap;
import java.util.function.ToLongFunction;

/**
 * A document that has a {@link DocumentBackup}.
 *
 * @param name selects the keys of the copies, and is the JSON key of the value in each
 */
public record DocumentType<T>(String name, Class<T> valueClass, ToLongFunction<T> versionGetter) {
  public static final DocumentType<Credentials> CREDENTIALS =
      new DocumentType<>("credentials", Credentials.class, Credentials::version);
  public static final DocumentType<Membership> MEMBERSHIP =
      new DocumentType<>("membership", Membership.class, Membership::version);
  public static final DocumentType<ShardMap> SHARD_MAP =
      new DocumentType<>("shards", ShardMap.class, ShardMap::version);

  long getVersion(T value) {
    return versionGetter.applyAsLong(value);
  }
}
