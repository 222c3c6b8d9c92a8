# Page format and page size

## Problem

Every page is written 12 times, and reading a page causes its live entries to be written again. Bytes
per operation therefore decide throughput, and the page size is fixed for the life of a cluster.

## Format

AES-256-GCM, one key per (kind, shard, epoch), the slot as nonce; later [AES-SIV](synthetic-iv.md). Overhead is 35 bytes per page, with
the [MAC of its shares](faulty-providers.md) (19 in the runs below), and
16 bytes plus the id per entry.

- The record tag is not stored in the entry. Recomputing it costs one HMAC per entry of a live page;
  storing it would cost 12 bytes, 12 times, on each write.
- The write id is the ETag. It counts up from a random 64-bit origin per leader. A random value per
  write was rejected because a record with 10^9 versions would repeat one with probability 3%. A
  counter prefixed by an epoch ordinal was rejected because a recovered cluster does not know which
  ordinals the lost window used.
- One slot number serves all four providers, and extents have the same bounds at all four. That
  makes a page's address one number and its three pads three distances.

## Page size

The production shard classes ran in virtual time against in-memory nodes (2 ms writes, 0.3 ms reads,
1 ms commits): one shard, 50,000 records of the benchmark's sizes, cache and pool at 5%, space factor
3, 11,000 operations/s for `hospital` (without its deletes and drift) and 4,000 for `uniform`, last
quarter of an 80 s or 60 s run. Disk KB is pages x size x 12.

| Page bytes | `hospital` pages/op | Disk KB/op | `uniform` pages/op | Disk KB/op | Page fill |
| --- | --- | --- | --- | --- | --- |
| 2,304 | 0.570 | 15.8 | 1.564 | 43.2 | 0.97 |
| 3,072 | 0.416 | 15.3 | 1.182 | 43.6 | 0.97 |
| 4,608 | 0.299 | 16.5 | 0.949 | 52.5 | 0.98 |
| 9,216 | 0.218 | 24.1 | 0.819 | 90.6 | 0.99 |

The guess was that halving the page would cut bytes by a fifth. It cuts 4% on `hospital`, because
more records need five fragments, and those are read with their groups of 8. 3,072 bytes is best on
these sizes (7% and 17% fewer bytes), but it splits 19% of the records instead of 9%, stores a record
of exactly 2,048 bytes in a page of its own, and the leakage limits were set at 4,608. The default
stays 4,608; `page_bytes` can be chosen at `init`.

## Media types (format 3)

A fetch must return the store's `Content-Type`, which is as secret as the body. An upgraded cluster
keeps its page size, and relocation never splits an entry, so a full fragment of format 2 must fit in
a new page. The options were compared by arithmetic; none was timed.

| Option | Result |
| --- | --- |
| A length byte in every entry | Rejected: an old full fragment would exceed the page by one byte. |
| A prefix of the body | Rejected: it copies the body, and the directory's size is no longer `Content-Length`. |
| A code in the directory | Rejected: it puts the type on gateways' disks, and arbitrary types need memory per record. |
| A code in the 7 unused bits of the id length | Chosen. 35 common texts cost 0 bytes, others their length plus 2. Format 2 is the case in which every code is 0. |

A literal follows the body, so fragment offsets are those of format 2 and fragments can arrive in any
order. It may continue in further entries: the smallest page with the longest id holds 205 bytes, and
a limit that low would refuse `multipart/related` types with several parameters, which 0.1.0 accepted.
The directory counts a literal in the record's overhead, which saturates at 508 bytes per entry. A store
made only of tiny records with the longest ids and types is therefore underestimated by up to 35%.

**HEAD** answers from the directory, which lacks the type. Reading a page for it would make `getEtag`
a cache miss, and fail for a quarantined record. So HEAD has the type if the record is cached, and omits
it otherwise.

**Idempotency.** The first idea was to hash the type only if there is one. That breaks the retry of a
store that sent `Content-Type` to 0.1.0, which ignored it. Falling back to the old fingerprint then
lets a typed store match a new untyped one. So every new fingerprint has the type, even an empty one,
and after a conflict the gateway tries the old fingerprint once. A real conflict costs two attempts.

**Export** still writes a resource as a plain line whatever its type, because FHIR tools read those
files. That loses `application/json` and parameters; `--envelopes` keeps them.
