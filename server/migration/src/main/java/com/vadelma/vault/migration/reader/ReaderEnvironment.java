package com.vadelma.vault.migration.reader;

import com.vadelma.vault.common.Membership;
import com.vadelma.vault.crypto.Keyring;
import com.vadelma.vault.protocol.StorageTransport;

/** What the reader needs of one shard's cluster. {@code transport} must be thread-safe. */
public record ReaderEnvironment(
    int shard,
    PagedFormat format,
    Keyring keyring,
    Membership membership,
    StorageTransport transport) {}
