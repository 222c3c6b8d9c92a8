# Permutations, pads and the record cipher

## The problem

These run for every slot or operation of the oblivious engine, whose target is 170 µs of CPU time per operation. A closing job needs three pads per evicted block,
from about 1,500 seeds, and a seeded pad needs an AES key of its own. The guess was that the JDK's cost per `Cipher.init` would dominate.

All figures are from JDK 25 on one thread of a shared AMD EPYC with VAES and SHA instructions and without AVX-512. Each is the fourth lowest of nine loops, on a heap that was touched in advance.

## Pads

| One call | ns | Bytes allocated |
| --- | --- | --- |
| The JDK's AES-CTR, initialized for each slot: 1,008 bytes; 32 bytes | 285; 99 | 128 |
| The same with a new key | 685 | 808 |
| **Counter blocks through the JDK's AES-ECB:** 1,008 bytes; 32 bytes | 537; 39 | 0 |
| A bound pad: another seed, then XOR; full; seeded | 1,003; 1,462 | 728; 1,456 |
| The same full pad with a new `PadStream` | 4,502 | 11,760 |
| Expanding one stored seed into a share | 968 | 728 |
| XOR of a share: by bytes; **by words** | 314; 47 | 0 |

- The guess was half wrong. Initializing CTR is cheap, and CTR is 250 ns faster for a whole share. ECB stays because it allocates nothing and is faster for seeds.
  At a calculated four dummy slots per operation the difference is 1 µs. Both give the same bytes, which a test checks, so the choice can change without a new format.
- A new key costs 400 to 450 ns and 700 bytes in either mode. The JDK has no public way to avoid that allocation.
- A new cipher object costs 3.5 µs more than a new key. So a job has one `PadStream` and changes its seed. A cache of streams by seed was not built:
  a job of 1,140 evictions uses each seed only twice, and all its bound pads take 3.4 ms.
- A byte loop with two offsets is not vectorized, and a loop over words is seven times faster.

## Pad formats

With `pad_format = "seed"`, three providers store 32 bytes per block. A model of the engine stores 4.8 times the records' bytes with seeds and 19.8 with full pads, and writes 9.9 KB per
`hospital` operation instead of 16.9. The cost is three expansions per missed block, 2.9 µs together. Full pads are the default because the product's requirements ask for four shares of full length.

## The permutation

For 55,040 slots, deriving the key and the tables takes 42 µs, one position 73 ns, and the whole inverse table 25 ns per slot. The table is faster because it runs each Feistel round
on a whole row of values, so that no load waits for the previous one. With 2 rounds instead of 24, the test of joint positions fails.

## Records

| | 2,000 bytes: seal; open | 16 MiB: seal; open |
| --- | --- | --- |
| One GCM message | 3.5; 1.9 µs | 274 ms; not measured |
| **Segments of 16 KiB** | 3.6; 2.1 µs | 20; 12 ms |

One message was 14 times slower for a large record, also after 50 such calls. The likely cause, which no profile confirmed, is that the JDK's intrinsics apply only in compiled callers, and a long input takes a
branch that rare calls never get compiled. Segments stay on the path of small records, and need no second copy of the record. They add 0.1% to its length.
Each segment's nonce is its offset, and the associated data has the whole length, so exchanged or dropped segments fail.

Two of five deliberately broken ciphers first passed the tests. One left the body out of the salt, and the test's two bodies differed in length, which the salt also covers.
The other repeated a nonce in every second segment. Both cases have assertions now.
