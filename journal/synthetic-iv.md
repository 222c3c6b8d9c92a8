# Ciphers that tolerate a repeated slot

## Problem

Release 0.1.0 used the slot as the nonce of AES-GCM and GMAC. A gateway that resumes from a memory image repeats its
slots and pads with other records, and no counter or generator in that memory can prevent it. `MemoryImageTest` runs a
shard twice from one generator state. With the old ciphers, the two closing shares of a page of records agreed in 98.4%
of their bytes, and those of backup pages in over 99%: one provider had the XOR of the plaintexts. GMAC with a repeated
nonce is affine, so the XOR of three stored shares had a valid MAC (`ShareAuthenticatorTest`).

Upgraded clusters keep their page size and have full fragments, so the tag and the share MAC must stay 16 bytes each.

## Candidates

Thread CPU time for one 3,072-byte page, as the median of 5 x 20,000 calls after 4 s of warm-up, on JDK 25 and an AMD
EPYC with VAES and SHA extensions. Builds ran beside it, and the same code varied by up to half between runs, so
only the larger ratios mean something.

| Sealing a page | µs, G1 / ZGC | Verdict |
| --- | --- | --- |
| AES-GCM of the JDK | 1.3 / 1.3 | Unsafe. |
| AES-GCM-SIV of Conscrypt 2.9.0 | 2.9 / 2.3 | A 7 MB jar with native code in the process that holds the keys, to save 0.2 cores. |
| SIV of the JDK's HMAC-SHA256 and AES-CTR | 3.1 / 3.0 | Sound, and saves 0.15 cores, but we found no RFC or test vectors for it. |
| **AES-SIV (RFC 5297) on the JDK's AES-CBC and AES-CTR** | 4.8 / 4.4 | Chosen. S2V and CMAC's padding are our code. |
| AES-SIV of Tink 1.24.0 | 11.9 / 12.3 | The same bytes for 0.75 more cores. |
| AES-GCM-SIV of Bouncy Castle 1.87 | 49 / 50 | Five cores. |

| One share MAC | µs, G1 / ZGC | Bytes allocated | Verdict |
| --- | --- | --- | --- |
| GMAC | 1.9 / 2.1 | 4,072 | Unsafe. |
| GMAC, with the tag encrypted under a second AES key | 2.1 / 1.8 | 4,104 | Saves up to 0.4 cores, but is not a standard mode and allocates 1.6 GB/s. |
| **HMAC-SHA256, truncated to 128 bits** | 2.6 / 2.9 | 72 | Chosen. |

Cores are for 50,000 pages sealed and 50,000 opened per second, with four MACs each. The finished classes, under ZGC:

| | Seal, µs | Open, µs | Write a MAC, µs | Verify a MAC, µs | Cores |
| --- | --- | --- | --- | --- | --- |
| Format version 1 | 0.8 | 1.4 | 1.8 | 1.1 | 0.7 |
| Format version 2 | 4.5 | 5.1 | 2.5 | 2.5 | 1.5 |

The MACs cost twice as much as the page cipher. If they limit throughput, try the encrypted GMAC first. Not measured:
the collector's time, a whole cluster's throughput, and a CPU without SHA extensions, on which HMAC will be slower.

`AesSivTest` runs the deterministic vector of RFC 5297 and Wycheproof's 147 vectors with 512-bit keys. Those are short, so
the class was also compared once with Tink at every length from 0 to 8,192 bytes, without a difference.

## Backup keys

A backup extent's key depended on 56 random bits, and a shard creates such extents all the time. Ten million of them in one
key generation contain two with the same key and nonces with probability 0.07%.

| Option | Verdict |
| --- | --- |
| A longer epoch | The extent's name already fills the one AES block of its label. |
| Add the extent's position to the derivation | Adds no randomness, and a retry repeats a position. |
| One salt for each extent, in its first page | Pages would have two capacities, and the reader would need state. |
| The same salt in every page | Colluding providers could recognize the shares of a page by their XOR. |
| **A 128-bit salt for each page** | Chosen. Backup shares have no MAC, so each page already had 16 unused bytes. |

Deriving the key makes a backup page cost 14 µs to seal. A recovery tries both formats, so rejecting a wrong combination
of shares costs 15 µs instead of 4; it tries each fallback pad slot for a page of a fallback batch.

Share labels still depend on 56 random bits. A collision repeats labels but no key, and can damage a backup only if both
extents are stored at once.

## What remains

[keys.md](../docs/operations/keys.md#restored-memory-images) lists the risks that no page cipher removes. Pads are written before
their page exists, so they cannot depend on its contents.
