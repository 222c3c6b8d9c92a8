# Power loss on separate machines

Killing a process keeps the page cache, so only a power loss tests fsync. This test ran on 16
virtual machines whose data disks drop every unsynced write when their power is cut: 3 gateways
(2 vCPUs each), 12 provider nodes (1 vCPU each) and one client that kept its power.

The cluster was deployed from the release tarball with `vadelma init` and one bundle per machine,
at commit 5d64433. Settings were the defaults except `cache_mib = 1`, so that fetches rebuild pages.
Each bundle, data directory and audit directory was on the disk that loses writes.

    vadelma verify faults --cluster cluster.json --records 30000 --clients 64 --seconds 190 --seed 1

## One run with six power losses

Each machine was started again 3 to 8 s after its power loss. The load reports every 5 s, which is
the resolution of the last column.

| Power loss of | What clients saw |
| --- | --- |
| A node of provider 0, while the records were first stored | not recorded apart from the history |
| A node of provider 1 | no refusal |
| All nodes of provider 2 | refusals for about 10 s |
| One gateway | 704 refused or unknown calls within 10 s, including those of the clients that use this gateway; 70 more soon after its return |
| All gateways | first answers after 15 to 20 s, no refusals after 40 s |
| All 15 machines, within 4 s | first answers after 20 to 25 s, no refusals after 60 s |

**The history check and the read-back of all 30,000 records passed:** 108,735 calls, of which 16,471
were refused and 361 had an unknown outcome. Afterwards `vadelma status` reported complete redundancy
without any operator action. The gateways ran at 85 to 100% CPU throughout, so the recovery times are
those of saturated 2-vCPU machines with a cold JVM.

## The test can fail

A scratch build replaced `channel.force(false)` in `FileDisk` with a call that does nothing. With
2,000 records, one power loss of provider 2 failed the test with 6 `FINAL_READ_BACK` violations:
acknowledged stores that could not be fetched for 3 minutes. The gateways refused those records and
returned no wrong bytes, and `status` reported unreadable pages.

## Not tested

- Torn blocks: these disks keep or drop whole 4 KiB blocks. The `torn-tails` scenario covers files
  that end inside a record.
- A missing fsync of a directory: on these disks any fsync also saves earlier creates and renames.
- A control build without the Raft log's fsync, and more than one seed.
