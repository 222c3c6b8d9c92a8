/**
 * The code that talks to providers. It handles pages, shares and extents, and cannot name a record,
 * an operation or the cache, so no request to a provider can depend on one. Its packages depend in
 * this order: {@code nodes}, {@code extents}, {@code backup}, {@code pages}.
 */
package com.vadelma.vault.shard.store;
