# Sealing, striping and listing arrays

## Problem

The oblivious engine seals or opens about 25 slots per client operation, which makes the store its largest CPU cost. A full shard has 2,200 arrays, and a round
reads about one slot from each array that it touches. The cipher and the parity of release 0.4.0 cost 1.6 µs per slot each.

Times are thread CPU time per slot of 1,024 bytes, on JDK 25 and an AMD EPYC with AVX2 and VAES but no AVX-512. Other builds overloaded the machine, so the tables give the least
of 9 to 21 samples. The medians were up to 50% higher.

## The cipher

| Primitive of the JDK | ns | Bytes allocated |
| --- | --- | --- |
| AES-CBC, which is a serial CMAC | 1,150 | 0 |
| AES-ECB in one call; in 63 calls of 16 blocks, per 16 slots | 456; 619 | 0 |
| AES-CTR; with its `init` | 215; 281 | 0; 128 |
| AES-GCM, which a restored memory image makes unsafe | 698 | 1,048 |

| AES-SIV, with the output of RFC 5297 | ns | Bytes allocated |
| --- | --- | --- |
| Release 0.4.0 | 1,803 | 1,280 |
| On offsets, without copies | 1,576 | 128 |
| **With the CMACs of 4; 8; 32 slots interleaved** through one ECB call per block | 1,148; 1,034; 956 | 128 |

I expected interleaving to halve the time, and it saves 39%. The JDK has a bulk ECB intrinsic only for AVX-512, so here a block costs 7 ns, against 3.4 in CTR.
One ECB call and CTR together take 671 ns, which is the limit on this JDK and processor. A machine with AVX-512 was not measured.

| Rejected | Why |
| --- | --- |
| CTR from ECB, which would allocate nothing | ECB alone costs 175 ns more than CTR with `init`. So 128 bytes per slot remain, all inside `Cipher.init` and its parameter. |
| The Vector API to gather the blocks of 16 messages | It saves 20 to 120 ns, for an incubator module in each gateway. |
| `System.arraycopy` to gather them | 290 ns slower |

### One key for many arrays

The specification gives each array its own key. Then no two slots of a round can be interleaved, and a shard keeps three JDK ciphers for each array.
Instead, 2^20 consecutive extents share a key, and the name joins the position in the associated data. SIV needs no unique key or nonce. A full shard uses such a key for 37 hours and
about 2^39 blocks, so the birthday bound is 2^-50. Nothing is lost for erasure, since the keyring derives either kind of key. The store now has no state per array.

## Parity

| 4+2, per data slot | ns |
| --- | --- |
| Byte loops, one pass per column | 84 |
| Loops over `long` words, one pass per column | 58 |
| **Loops over words, all columns in one pass** | 26 |
| The Vector API | 22 |

So the product needs no incubator module. A reconstruction by multiplication tables took 610 ns for each of its four sources. It now uses Horner's rule with the same word loops, at 30 ns a pass.

## The whole store

`ArrayStoreBenchmark`, in the tests of `server/storage`, with ZGC and a transport that costs nothing. Each variant undoes one change.

| Per slot, at 4+2 | ns | Bytes allocated | Serial CMAC, ns | A key per array, ns |
| --- | --- | --- | --- | --- |
| Write an array | 1,172 | 137 | 1,652 | 1,168 |
| Write an array of seeds | 179 | 136 | 201 | 188 |
| Write a log batch of 24 cells | 1,091 | 180 | 1,596 | 1,086 |
| Read 40% of an array | 1,211 | 190 | 1,752 | 1,189 |
| Read 8 slots of 550 arrays | 1,806 | 744 | 1,945 | 2,104 |
| Read 40 | 1,437 | 455 | 1,800 | 2,075 |
| Read 100 | 1,406 | 419 | 2,009 | 2,237 |
| Read 100, with one; two data nodes down | 1,864; 2,557 | 2,169; 2,870 | 2,593; 3,143 | 2,847; 3,537 |

The cipher is 70 to 90% of each healthy row but the smallest round, so further gains need another construction or native AES. A round allocates one small object per item, besides its requests.

## Labels

An id is the epoch, the counter and an item index in one AES block. That leaves 24 bits to authenticate an extent's label, and a listing can hold a million guesses. So an extent that is
newer than the directory counts only if its node also lists one of its items, which matches in 104 bits. Labels use the index secret, not a key generation: an outdated directory may
come with an outdated keyring, and a label hides only a name and a position.

## Writes

- **Waiting for the last column.** An incomplete column costs five reads for one during the array's life. So a write waits up to 750 ms in total for each column, which outlasts three pauses of 200 ms.
  A limit per put would let a node that always takes 600 ms slow every job.
- **Jobs write on other threads,** so the leader would never see a node reject their puts. They report each receipt, and the leader sends a write probe to the nodes that missed it.
- **One retry budget** per provider suspends its writes for up to 32 s. A provider that stores probes and fails all arrays still causes one attempt per suspension.
- **A restart holds the barrier** for its provider until the node's peers have answered a probe. My first version lacked that, so a log batch could be acknowledged on pads that all nodes had
  just lost, if only one of them had replied since. Release 0.4.0 drops the pads instead, which here would abandon all spare log extents at every restart.

## Tests

54 mutations of the store, each of one rule, all fail at least one test. They cover quorums, verification, the barrier, deletion, rollback, budgets, hedges and labels.

## What remains

- Listings see only extents. A directory that is outdated by less than one extent needs [the backup's check](oblivious-backup.md).
- An extent of another history, with a counter that this directory has reached, looks like an orphan. Only the wait for three providers' listings keeps such a history from starting.
- A slot whose own column is bad, while a silent node might still restore it, is retried until that node answers or is removed.
