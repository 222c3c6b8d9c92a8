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
