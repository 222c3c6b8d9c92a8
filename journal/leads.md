# Leads from the tests of release 0.3.0

The testers of 0.3.0 listed suspicions that they had no time to try. These are the ones that could lose data or answer wrongly,
and that have no file in [bugs/](bugs) under a known bug's id. "Read" means that only the code was checked.

| Lead | Result |
| --- | --- |
| A lost write at the start of a recycled segment | Reproduced and [fixed](bugs/N-stale-first-header.md). That also covers a reused sequence. |
| A second recovery with a slow clock | Reproduced and [fixed](bugs/N-slow-clock-seed.md). |
| A batch on a shard without a leader; `/readyz` with an inactive child | Reproduced and fixed: [batch](bugs/N-batch-without-leader.md), [readiness](bugs/N-ready-with-inactive-child.md). |
| `restore` from another cluster's backup | [Fixed](bugs/N-restore-evidence.md). |
| A zip member that is identified by size and time | [Fixed](bugs/N-zip-checkpoint.md). |
| A FHIR create whose key has expired | [Fixed](bugs/N-fhir-create-id-reuse.md). |
| A ballot file with a retired key | [Fixed](bugs/N-ballot-keeps-retired-key.md). |
| An export that continues at a cut-off gateway | Read: each chunk checks that the credentials are current. |
| Two conditions with one fingerprint | Read: they differ only in tags that match no version, so their results are equal. |
| `safe-to-stop` ignores the backup's missing copies | Read: it refuses while a backup extent lacks a copy. |
| A torn share is listed again after a second crash | Read: true until compaction or the scrub. It was never acknowledged, and no read returns it, so it acts like one flipped bit. |
| A stripe's column is not compared until its digest is known | Read: true until the next listing. Not tried. |
| `fsync = off` on a PostgreSQL standby | The primary cannot show it, so a gateway cannot check it. |
| An override that lets two empty members form a second group | Not tried. It needs `--accept-data-loss`. |
| Settings of 0 for pools and delays | Accepted, and [documented](paged-engine.md#security) as weakening the mechanisms. |

Leads that concern only availability or memory were not tried: the fetches of many shards on a small heap, a split to 1,024 shards,
idle connections at a provider node, and staged fragments in a small shard's sweep.
