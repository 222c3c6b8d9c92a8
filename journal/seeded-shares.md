# Seeded shares

With `pad_seed_bytes = 32` a provider stores each pad as a 32-byte seed and only closing shares in
full. The gateway sends the two kinds as two puts and expands seeds when it reads. Providers needed no
change.

`hospital`, 100,000 records, 50,000 operations/s, one run of 8 s each on an idle 32-vCPU machine:

| | Disk KB/op | Network KB/op | Stored bytes per live byte | Provider CPU µs/op | Fetch, store p99 ms |
| --- | --- | --- | --- | --- | --- |
| Full-length shares | 16.8 | 23.5 | 59 | 100 | 40, 58 (2 cores lost to the hypervisor) |
| Seeded | 5.5 | 8.0 | 19 | 67 | 16, 23 |

The guess was a fourfold cut; it is threefold, since the backup, the Raft log and block padding do
not shrink. At 80,000 operations/s it had no errors and a p99 of 128 ms.

It stays off. Items have two sizes, which breaks invariant 6: a provider knows which items are closing
shares, and so the round in which their pages were written. It exceeds three leakage limits; see
[unlinkability.md](unlinkability.md#the-effect-of-each-setting).
