# Isolating credentials, and pacing bulk work

## Problem

In release 0.4.0 one hospital's default `import` made the others' p99 10 to 18 times as high, and its 16 MiB attachments got 82 to 100% of another's 100 KB stores refused.
Each queue and each memory limit was first come, first served.

## Design

Every operation has a `Requester`: a credential and a priority. [The manual](../docs/reference/http-api.md#sharing-among-credentials) has the behaviour.

| Resource | Mechanism | Why |
| --- | --- | --- |
| Log batches and rounds | `FairQueue`: deficit round robin by bytes, within the classes small, large and bulk | The order follows from arrivals and sizes, so it cannot depend on buckets. For one requester it is the former queue. |
| Memory and queue lengths | `FairBudget`: a reserve beyond the limit, for requesters below an equal share | Admitted bodies cannot be taken back. A threshold relative to the free memory would halve what a credential gets alone. |
| The retained log and pinned blocks | Bulk stores leave 512 blocks, as uploads already did. | |
| Steps before rounds wait for a job | Write-only steps leave a reserve while bulk work competes. | See below. |
| Cores, links and disks | `BulkPacer`: a rate that follows the interactive latency | No order in a shard's queue helps once bulk work saturates a disk. |
| The command's own queue | `CongestionWindow`: the stores in flight follow their latency. | 2,048 stores at the least rate would wait for 4 s, and be refused. |

The pacer does not watch the latency of whole fetches. That depends on whether they hit the cache, and providers see the resulting rate. It watches the barrier, and the time of small stores' batches.

## Protecting the rounds

`IsolationTest` runs one shard of 6,000 records in virtual time. Its jobs take 60 ms, which limits it to about 17,000 steps/s. The interactive client sends half of the sustained rate, which the test takes as 70% of the saturated one.
Its p99 alone is 10.8 ms. Each cell is its p99 beside the bulk work, and the part of the spare capacity that the bulk work got.

| Rule | Import | Attachments | Export |
| --- | --- | --- | --- |
| Admit no bulk store below 340 steps of headroom | 70 ms; 0.97 | 38 ms; 0.77 | 14 ms; 1.04 |
| The same, and lower the rate whenever that happens | 10.8 ms; 0.17 | 10.7 ms; 0.13 | 14 ms; 0.99 |
| Write-only steps leave three rounds' steps | 10.8 ms; 0.86 | 10.9 ms; 0.64 | 26 ms; 1.10 |
| The same, and bulk reads slow down below 256 or 160 steps | 10.8 ms; 0.84 | 10.8 ms; 0.77 | 10.8 ms; 0.27 |
| The same, below 96 steps | 10.8 ms; 0.84 | 10.8 ms; 0.77 | 27 ms; 1.07 |

The rows are not strictly comparable: the first and third measured the rates on the shard that then ran the test, and the rounds' sizing changed after the second.
Admission was the wrong point: stores that are already admitted still take their steps. Headroom is a sawtooth, so touching a threshold is no sign of congestion.

The third rule is the one in use. The cases with attachments and the export run only with `-Dvadelma.longIsolationTests=true`.
Attachments are counted in whole records, so their figure moves in steps of 0.13.
No threshold suits the export, which stays the known issue `N-export-delays-misses`. The likely cause is that rounds keep their size for at least 4 s: a lower rate then only replaces misses by cover,
and falls to its minimum without freeing a step. The next thing to try is that `RoundSizer` never grows for bulk misses while rounds lack headroom.

At three times the saturated rate of stores, the goodput was 0.98 of that rate.
Virtual time has no contention for cores or disks, so this test does not show what the pacer gains.

## Real processes

One run had three gateways, twelve nodes and the clients on three cores of an overloaded machine, where a store of 100 KB took about 0.4 s on an idle shard.
Beside twelve clients that stored 16 MiB, 2 of another credential's 8 stores were refused and none of its fetches. No attachment finished within 120 s.
An import of 6,000 records, which began while those uploads still ran, ended without an error, and 5 of the other credential's 12 stores were refused in its first seconds.

That run showed one flaw. Paced uploads wait so long for their turns that each counted as starving, and went before the small stores. Now only a wait of all uploads counts.
The run was not repeated. Uploads that take turns at the least rate still all finish late; serving each credential's oldest first would finish some.
