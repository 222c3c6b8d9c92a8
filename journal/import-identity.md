# Which record an imported resource stands for

## Problem

Up to 0.4.0, `import` stored each resource under `resourceType/id`, and the last line won. That lost patients whose senders use
[ids local to a Bundle](bugs/N-import-ignores-request.md), and let [older files win](bugs/N-import-older-file-wins.md).
The vault has no search, and no room for notes beside a record. The options below were compared on paper; only the chosen ones were built.

## Creates

| Option | Result |
| --- | --- |
| Always assign new ids, as FHIR specifies | Changes the bytes and ids that released versions promised. Each Bundle that 0.4.0 imported would be stored a second time. |
| The resource's id if it is free, else a derived one | A record with other content is either another person, or this one after an edit. The second case would duplicate the patient. |
| The `urn:uuid:` of the entry | Senders reuse the UUIDs of a template, and `Patient/1` in the other entries would name a stranger. |
| The resource's id, with `If-None-Match: *`; on 412 compare, and report a difference | The default. It cannot replace or duplicate, and it refuses the ambiguous case. |
| Ids derived from the Bundle's tokens or from the search, with references rewritten | `--new-ids`. It needs no state, so an edit does not cause a duplicate. Off by default for the reasons of the first row. |

Rejecting only the conflicting entry was the first plan. It is worse than the bug: the second person's observations would join the first person's chart.
So `BundleCheck` reads before a Bundle's first write. Reading every id would double the requests of a Synthea import, so UUIDs are read only for patients.
The reads are futures that the Bundle's writes depend on, since a blocking check would allow one Bundle for each round trip.

A resumed import checks the whole Bundle again. Otherwise a checkpoint behind the conflicting entry would let the rest of a rejected transaction through.

## Versions

Sorting numbers by value and dropping links fixes the two reported layouts, but not a copy in place of a link, `delta` beside `full`, or a shell's `export-*`.

| Option | Result |
| --- | --- |
| Read each stored record and compare versions | Doubles the requests, needs the `read` right, and forbids restoring an older backup. |
| A first pass that finds the newest line of each id | Reads all input twice, and cannot read a pipe. |
| A table of the versions read so far | Chosen. An older line that comes first is stored and then replaced. |

The table holds 96 bits of each id's hash. With 64, two of 100 million ids would collide in about 1 of 3,700 imports, and one record could be skipped.

An export's time ranks below `meta.lastUpdated`, and a backup's time is never compared with a bulk export's: a backup can be later and still hold the older version.

## Manifests

The first guess was to look up each listed URL's file name. SMART Fetch always renames the files, and SMART's bulk data client can. So names are used where they match,
and the counts of each resource type otherwise. Lines are counted during the import, so an incomplete export is stored and reported, not refused.

## A second reading

A model that wrote none of this tried other inputs of the same kinds. Each of these lost, replaced or revived a record with exit code 0.

| Input | Change |
| --- | --- |
| A `POST` with the local id 1, and a later file with another `Patient/1` or its deletion | `CreateIndex` makes the later line bad, unless the identifier or content is equal. Across imports nothing records that an id was local. |
| `PUT Patient?identifier=7` with an older `meta`; a create or a SUBSETTED resource after a deletion | These take part in the comparison of versions. An older one is bad and not skipped, since its id may belong to another person. |
| `delta.ndjson` beside `full.ndjson`, `Patient (1).ndjson` beside `Patient.ndjson`, names of months | Variants of one name have no order. Refusing all names without a number was rejected: the released manual orders files by path, and Synthea's collections repeat organizations. The list of words is English. |
| `--bundles keep` with a SUBSETTED resource or a marker | The option alone no longer lets it replace a record. |
| A gzip stream of 0.4.0 with a stored marker, which deleted the record | The JDK's gzip header suggests an export, but Go writes the same. Such a marker is stored only where no record is, with a message. |
| A manifest with a nested key `resourceType`, which was skipped unchecked | `transactionTime` identifies it. |

The version table gave exit code 1 for 60 million ids on a machine below 32 GiB, with the JVM's default heap limit of a quarter. The launcher now allows 55%. With that limit for 15.2 GiB of memory, the table alone took 60 million ids in 3.1 GB and 55 s; no import of that size was run.

Still open: an identifier that a record has under another id is not found, because the vault has no search.

## Cost

Three cores of a machine with a load average over 100, so only alternating runs can be compared. The figures are the CPU time of `import`.

| Input | Store | 0.4.0, s | With these checks, s |
| --- | --- | --- | --- |
| 224,640 lines without versions | A stub; median of 3 | 3.7 | 4.6 |
| The same with `meta.lastUpdated` | A stub; median of 3 | 4.0 | 6.8 |
| 84 Synthea Bundles | A stub; median of 3 | 7.2 | 8.1 |
| 60,000 lines without versions | A cluster on the same cores; two runs | 14.1, 16.2 | 16.3, 14.9 |
| The same with `meta.lastUpdated` | A cluster on the same cores; two runs | 15.9, 15.3 | 18.6, 18.2 |

In a profile of the second row, parsing the times took 14% of the samples, the check of each id 5% and the hash of each body 5%. That hash is now a CRC-32C, whose gain was not measured.
A parser of our own for the times was not tried.

A real Synthea run of 16 files and 9,140 resources took 14 reads, and a second import changed no record.
95 mechanical variants of three samples found one silent fault: a manifest's `count` of `5.0` was ignored.
