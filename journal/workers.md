# Running jobs on workers

## Problem

Across machines, a leader's network link is the limit. In [the prototype](engine-prototypes.md), jobs and log pads were 20 of the 31 KB per operation that crossed it.
The fetch p99 was 141 ms with them on the leader, 46 with them on two other machines, and 82 for release 0.4.0.

## What a worker is

| Option | For | Against |
| --- | --- | --- |
| A flag on an ordinary gateway | Status, revocation and key commands cover it unchanged. | About 40 uses of the gateway list would have to exclude it, and each missed one counts it in a majority. A dead worker would block key retirement, splits and audit searches. It would write an audit log. |
| **A list of its own in the membership, and a gateway's bundle** | No quorum can count it. Certificates, passphrases and bundles need no new code. | It must be added where it matters: TLS, status, revocation and the membership's steps. |
| A process without documents, which gets keys with each job | Nothing on disk | It needs the membership to authenticate gateways anyway. |

A worker follows the documents as a learner does. It has one port and no HTTP server; gateways report its state.

## The protocol

All messages are calls from the leader, on the links between gateways. The reply to `Start` is the job's next event. A `Poll` lists the jobs that the leader still expects, with their rates.
That one message renews leases, changes rates, cancels jobs, and returns progress and load. It is idempotent, so it may overtake a large `Start`.

The links for jobs have their own event loop. On the clients' loops, a saturated leader would take its own delay for that of all workers, and move the jobs back to itself.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When is a job late? | A deadline from its size. For a job of 55 MB on a host at 10 MB/s, it expires after 3.6 s of a lag of 4.5. | The delay behind a minimum rate, from the progress in each report. The rate is divided by the host's jobs, so saturation abandons nothing. |
| Who pays for an abandoned job? | The provider's retry budget, as for a failed one. One killed worker with a level 2 job spends all 64 MiB, which refuses stores for a second. | Nobody, for two attempts. The third is local and has no timeout, so a provider that delays a job everywhere triples its cost at most. |
| Repeat log pads under the same name? | The bytes would be equal, but a name would have two writers. | The extent is abandoned, as after a failed put. |
| What is a gateway's spare capacity? | Its CPU time. Providers see which process runs a job, and would learn the rate of cache hits. | The rate of job slots that it plans or runs |
| Gateways on the leader's machine | | They get no job and no link, so one machine behaves as before. |

## What could go wrong

- **Other keys under the same generation number,** as after a recovery from an old keyring. The worker would report every slot as forged, and write an array that nobody can open. So a job names the digest of its leader's keyring.
- **An older membership.** The worker would not find the new nodes. So a job names its leader's version.
- **A key that is retired while a paused worker holds a job.** The job would throw, and halt the process. The service cancels such jobs before their threads see the new keyring.
- **Erasing a job that still runs** would seal shares under seeds of zeros. The erasure is a task on the job's thread, after its cancellation.
- **The size of a job.** Its blocks are the real steps of one partition, 1.1 KB each, and their transfer delays the job's first get by milliseconds. That would show how many steps were real, and which bucket they drew.
  The message is padded to the Bernstein bound for the window's steps. That is calculated at 1.8 MB instead of at most 1.3 for a full shard, or 0.9 KB per operation.

The least loaded worker is chosen by output slots, which are public, [times the round trip of its polls](time-table-full-size.md#findings), which excludes the wait for the shard's thread. Lateness depends on the slots that a job has read and written, which its provider has counted too.

## The question for separate machines

One machine cannot show a network link as the limit. For one shard of 3.75 million records with full pads: what are the latency at 13,125 operations/s and the saturated rate with jobs on workers, on the other gateways and on the leader?
How long do requests wait after the leader is killed, and after all processes are?
[time-table-one-shard.md](time-table-one-shard.md) has the answers.

## Tests

Each of these defects fails `WorkerTest`: no check of the keyring or of the membership, no lease, no timeout, no limit on the attempts, and no cancellation at a key's retirement.
The last two passed at first. The paused worker's jobs were cancelled by a queued poll before they needed a key, and with six workers their suspensions alone ended the repeats.
