# Page format and page size

## Problem

Every page is written 12 times, and reading a page causes its live entries to be written again. Bytes
per operation therefore decide throughput, and the page size is fixed for the life of a cluster.

## Format

AES-256-GCM, one key per (kind, shard, epoch), the slot as nonce. Overhead is 35 bytes per page, with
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
