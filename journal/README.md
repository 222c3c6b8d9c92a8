# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Its figures are those of
the commit at the time. [The README](../README.md) and `docs/` describe the product as it is.

## Bugs

[bugs/](bugs) has one file for each bug: its finder, cause, fix, test and cost.

- [What destroys data, and the proof that it needs](destructive-operations.md)
- [Open issues without a test](untested-issues.md)
- [Leads from the tests of release 0.3.0](leads.md)
- [Checks that were loosened after a failure](loosened-checks.md)
- [What the fixes of release 0.4.0 cost](cost-of-fixes.md)
- [Why the vote threshold loses no committed entry](vote-threshold.md)

## The oblivious engine

- [Whether it may become the default, and the commits that wait for that](default-engine-gate.md)
- [Deleting the paged engine, which is only in the history](deleting-the-paged-engine.md)
- [Where the time goes in release 0.4.0](time-table-0.4.0.md)
- [Where the time goes in the oblivious engine, on one machine](time-table-oblivious.md)
- [The oblivious engine against release 0.4.0, over the disk's whole cycle](one-machine-gate.md)
- [The oblivious engine against release 0.4.0, in steady state](one-machine-steady-state.md)
- [Fewer distinct blocks on a node's disk, and the last comparison with 0.4.0 on one machine](segment-reuse.md)
- [Where the time goes in one full shard, on separate machines](time-table-one-shard.md)
- [One full shard against release 0.4.0](one-shard-gate.md)
- [Where the time goes in the oblivious engine, at full size](time-table-full-size.md)
- [The second run at full size, 15 million records in one shard, and 160 shards](time-table-full-size-2.md)
- [How the oblivious engine was chosen](engine-options.md)
- [Probes and a prototype before the oblivious engine](engine-prototypes.md)
- [Sealing, striping and listing arrays](array-store.md)
- [The leader of the oblivious engine](engine-leader.md)
- [Hedged rounds](hedged-rounds.md)
- [The directory backup of the oblivious engine](oblivious-backup.md)
- [The oblivious engine in the simulation](engine-simulation.md)
- [The paged simulation's promises, on the oblivious engine](simulation-tests-of-both-engines.md)
- [The rules from earlier bugs, on the oblivious engine](lessons-on-the-oblivious-engine.md)
- [Costs of the engine against its model](engine-costs.md)
- [Permutations, pads and the record cipher](engine-ciphers.md)
- [The CPU time of jobs and rounds](job-and-round-cost.md)
- [Planning and running jobs](engine-jobs.md)
- [Running jobs on workers](workers.md)
- [Reading rounds on a second thread](read-thread.md)
- [Erasure, key rotation, repair and full providers](engine-refresh.md)
- [Pacing jobs, and the steps that unblock requests](engine-pacing.md)
- [Splits on the oblivious engine](engine-splits.md)
- [Continuing without bad slots](damaged-slots.md)
- [The warm successor of the oblivious engine](warm-successor.md)
- [The first seconds of a new leader](takeover.md)
- [Converting paged clusters](conversion.md)
- [Timeouts of bulk transfers, and two nodes down](engine-timeouts.md)

## What providers learn

- [The leakage suite of the oblivious engine](oblivious-leakage-suite.md)
- [Unlinkability: what each mechanism gains and costs](unlinkability.md)
- [Unlinkability between quiet and busy](moderate-load.md)
- [Tests that confirm a fetch, and a limit for every row](confirmation-tests.md)
- [Leakage of the log, the shuffle pool and stripes](log-leakage.md)
- [A shuffle pool that grows with the shard, and that no provider can empty](growing-pool.md)
- [What retries tell a faulty provider](faulty-providers.md)
- [An oblivious page store](oblivious-store.md)
- [Seeded shares](seeded-shares.md)
- [Ciphers that tolerate a repeated slot](synthetic-iv.md)

## Pages, the log and the shard

- [The paged engine in its last state](paged-engine.md)
- [Page format and page size](page-format.md)
- [Fewer pages per operation](pages-per-operation.md)
- [Rounds, pools and the sweep](rounds-and-pools.md)
- [Measurements before the new write path](write-path-measurements.md)
- [The write-ahead log and the shuffle pool](write-ahead-log.md)
- [Making the sweep converge](sweep-convergence.md)
- [The record cache's policy](record-cache.md)
- [Large records on a saturated shard](large-records.md)
- [Maintained state of extents, and redundancy by machines](extent-state.md)
- [Pads and the stripe index of a full shard](pad-pool-and-stripe-index.md)
- [Cache misses and tasks on the shard thread](shard-thread-cost.md)
- [Splitting the shard into packages](shard-packages.md)

## Providers and their faults

- [The provider's storage engine](storage-engine.md)
- [Write streams](write-streams.md)
- [Masked gets](masked-gets.md)
- [The node's write path under arrays](node-write-path.md)
- [Stripes](stripes.md)
- [Fan-out or forwarding](write-forwarding.md)
- [PostgreSQL as a provider](postgresql-provider.md)
- [Repair after the loss of a machine](repair.md)
- [Slow, distant and silent nodes](slow-nodes.md)
- [Stores while a provider is late](late-providers.md)
- [What one lying node could do](lying-nodes.md)
- [An extent whose replicas are all unreachable](unreachable-extents.md)
- [Writes that a provider makes useless](write-budgets.md)
- [Using the providers' disks](full-disks.md)
- [Files that disappear under a running node](lost-files.md)
- [Power loss on separate machines](power-loss.md)

## Directory, failover and recovery

- [The directory's tables](directory.md)
- [The directory of the oblivious engine](engine-directory.md)
- [Lookup by index key](index-keys.md)
- [PostgreSQL as a provider of the oblivious engine](engine-postgresql.md)
- [Blocks of 512 bytes](engine-block-size.md)
- [The Raft library](raft-library.md)
- [Pipelined Raft appends](append-pipelining.md)
- [Confirming a leader by heartbeats](leadership-confirmation.md)
- [Zones](zones.md)
- [Moving shards off slow gateways](slow-gateways.md)
- [Isolating credentials, and pacing bulk work](isolating-requesters.md)
- [Failover from a silent gateway](failover.md)
- [Unknown outcomes and slow nodes](unknown-outcomes.md)
- [The directory backup](directory-backup.md)
- [Recovery with saved bundles](recovery-with-saved-bundles.md)
- [Replicating credentials, keys and membership](replicated-documents.md)
- [Growing beyond the initial number of shards](shard-growth.md)

## Interfaces and operations

- [Requests without a valid token](anonymous-requests.md)
- [Tokens of identity providers](identity-providers.md)
- [The audit log](audit-log.md)
- [Fetching several records in one request](batch-get.md)
- [The FHIR endpoint](fhir.md)
- [FHIR search, `$everything` and `$purge`](fhir-search.md)
- [The client's transport](client-transport.md)
- [Request forwarding and the memory of a gateway](request-forwarding.md)
- [Damaged imports and incomplete exports](import-export-integrity.md)
- [Which record an imported resource stands for](import-identity.md)
- [Deployment and membership](deployment-and-membership.md)
- [Certificate revocation](certificate-revocation.md)
- [Upgrading from 0.1.0](upgrades.md)
- [A class path for each program](class-paths.md)
- [Dependencies and their advisories](dependencies.md)

## Performance

- [Finding the bottleneck on one machine](throughput.md)
- [Runs on one machine](one-machine-runs.md)
- [Tuning for one machine after release 0.2.0](one-machine-tuning.md)
- [Twenty-seven nodes on one disk and 32 vCPUs](shared-disk.md)
- [Scaling out](scaling.md)
- [Shards of full size on separate machines](full-size-runs.md)
- [The latency of a round across machines](round-latency.md)
- [The CPU time and latency of the HTTP threads](http-cost.md)
- [The cost of `get` and `import`](command-line-cost.md)
- [JIT warm-ups or the AOT cache](warm-ups.md)
- [Comparison with a store built from PostgreSQL](peer-comparison.md)
- [Checking answers in the load generator](load-generator.md)
- [Time on measurement machines](budgets.md)

## Testing

- [How the fault suites are built](fault-testing.md)
- [Bugs that the fault suites found](bugs-found.md)
- [Fault tests of the oblivious engine on real clusters](engine-fault-tests.md)
- [Independent readings of the oblivious engine](reviews-of-the-oblivious-engine.md)
- [Independent tests of the oblivious engine](testers-of-the-oblivious-engine.md)
- [The final check of the promises on the oblivious engine](final-check-of-promises.md)
- [The acceptance tests on the oblivious engine](acceptance-on-oblivious-engine.md)
- [The bug cases on the oblivious engine](cases-on-the-oblivious-engine.md)
- [Faults that never end, in the simulation](lasting-faults.md)
- [Checking that the shard thread's work is bounded](bounded-work-check.md)
- [Keeping the mutations alive](mutations.md)
- [Running every fault scenario and leakage control in CI](test-schedule.md)
