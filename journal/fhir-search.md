# FHIR search, `$everything` and `$purge`

## Problem

[Index keys](index-keys.md) find records, but a FHIR client sends none. A hospital needed a second database to know a patient's resources, and deleting a Patient
left the rest of the chart. [The reference](../docs/reference/fhir.md#search) describes the result.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, so they have no figures.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where keys are derived | In `RecordCall`, for every store of `[hospital/]Type/id` whose body has that `resourceType`. That covers `/fhir`, `/v1/records/`, envelopes, `import` and `restore` with one mechanism. The converter calls the same function. | Only in `/fhir` and in the importer: other stores would be missed, and would remove the keys. By media type: `/fhir` serves a record of any media type, and release 0.1.0 stored none. |
| Other content under such an id | Stored, with `Vadelma-Fhir-Indexed: false` | A refusal: exports with such records could not be restored. |
| Whether clients see the keys | No: the prefix `vadelma:` is reserved, and fetches, exports and fingerprints omit it. | Visible keys: `export` would write each resource as an envelope, a client that sends fetched keys back would keep the former patient's, and `/v1/query` would bypass the permission `s`. |
| The definitions | `SearchTableGenerator` reduces HAPI's `hapi-fhir-validation-resources-r4` to a table during the build. The artifact is not shipped. | Reading 28 MB of XML and JSON at each start. HAPI's FHIRPath engine, which needs each resource as an object model. A committed table, which is outside data and can go stale. |
| A reference's key | The hospital and the id, without the type or the base URL. The search checks both in the fetched resource. | With the type: 12,196 of the 19,485 references in the sample data are `urn:uuid:`, which has none, and `subject=1` has none either. |
| The searched type | The query's scopes, so other types are not fetched | A key for each type and patient: a second key on each resource, for `$everything`. |
| An identifier's key | The value, without the system | Both forms: two keys for each identifier. |
| An absolute URL | Local if it starts with the request's base URL, or any gateway's | Always local: another server's `Patient/1` would enter this patient's chart, and be purged. Only the request's, as first built: a `Location` of one gateway was foreign at the next, so a purge there answered 200 and left the resource. |
| `_id` | Fetches by id, one after another | A key for every resource |
| Reading a resource | One streaming pass along a trie of paths | A tree: 16 MiB of `{}` are millions of nodes. |
| Several values of the indexed parameter | 400 | One query for each: the pages would need a merged cursor. |

## Over 16 keys

The first build refused such a resource. That refused a large Group and a Provenance that lists a chart by `urn:uuid:`, failed their restore, and stopped a conversion.

| Option | Verdict |
| --- | --- |
| More keys | Any limit is too low for a Group, and each store with keys is padded to the limit. |
| Coarser keys, as buckets of the hashes | All of a resource's keys must fall into 16 buckets, so there can be only about 16, and they select nothing. |
| One overflow key for each hospital | A Patient with 17 identifiers would be fetched by every chart. |
| **One for references and one for identifiers** | A search lists its key and the overflow key in one request. Two requests could miss a resource that crosses the limit between them. |

The cost is linear: with one such Provenance for each of 10,000 patients, each chart fetches 10,000 records. The sample data has none. Since these resources are large, filters now run off the event loop.

## `$purge`

It deletes with the version that it saw in the compartment, repeats passes until one is empty, and deletes the Patient last. Once a delete may have happened, each refusal becomes 504, since a refusal promises no effect.

| Problem | Decision |
| --- | --- |
| The first build followed the compartment, so the purge of a merged duplicate deleted the surviving Patient that links to it. | A first pass answers 409 with the shared resources. The deleting passes check again, so a resource that becomes shared stays. An option to skip them was rejected: its 200 would not mean erased. |
| A `urn:uuid:` reference has no type, and most in the sample data are of that kind. Counting each as a patient would refuse every chart with a performer. | It counts if it is the subject, or if a Patient has the id. That costs one fetch for each distinct id. It misses a patient who has no Patient resource and is not the subject. |
| A first pass with the deadline of 4 s would never end for a large chart, since each repetition starts again. | It runs while the client is connected, and returns only conflicts, so it uses no rate limit. |
| A second model found by reading that a purge's 200 could precede the backup of its deletes: attempt 1 deletes in shard A and gets 504, and attempt 2 finds nothing. `recover` then brings the resource back, as in [L24](bugs/L24-results-ahead-of-backup.md). | A last listing waits for the proven backup of every shard. A conditional delete without a match does the same. |
| R4's compartment omits Device, so a purge leaves the patient's implants. | The answer names such types. |

## Conditional writes

I first held that they need transactions, since two requests can both find nothing. But they need only meet at one record. A new resource's id is a keyed hash of the hospital, the type and the identifier,
and its store has `If-None-Match: *`. The loser searches again, and the query's guarantee makes it find the winner. A match is written with `If-Match`.

| Case | Decision |
| --- | --- |
| Other conditions, or an identifier without its system | 400. Two texts that select the same resource would give two ids. |
| An update without a match, whose body has an id | 400. Two such requests would not meet. |
| The id belongs to a resource that has lost the identifier | 409. Trying a second id is unsafe: a request can pass the first while it is deleted, and another then takes it. |
| The Patient of that id was deleted, and its chart was not | 409, found by one listing. Otherwise the next person with that record number would inherit the chart. |
| A concurrent plain create | Not excluded. It checks nothing, so the same duplicate results if it runs second. |

## Figures

One run of a throwaway program over the 5,616 Synthea resources of the sample data (mean 1,350 bytes), as the thread's CPU time on a busy AMD EPYC.

| | Measured |
| --- | --- |
| Deriving a resource's keys | 7.3 µs after warm-up; 16 µs in the first round |
| A store whose id has no slash | 22 ns |
| Loading the table (96 KB), at the first FHIR request or store | 11 ms, and nothing at the start |
| Keys of a resource | 0: 43; 1: 4,835; 2: 414; 3: 308; 4: 1; 5: 15 |
| The 19 compartments, against a text search for each patient's id | 5,391 of 5,399. The other 8 are Devices, which R4's compartment omits. |
| Token, date and reference parameters, as pairs of type and name, without the common ones | 1,225 supported. 99 are not: canonical URLs, `email`, `phone`, `telecom`, `deceased` and expressions with other functions. |

One run on a local cluster of three shards and 15 nodes, on 8 cores of a busy machine, with the same data and a cache of 1 MiB:

| | Result |
| --- | --- |
| US Core's mandatory searches, from its server CapabilityStatement at commit `ed8828f34` | 56 of 65 get 200. Most were run for their status only. |
| For each of 19 patients: a search by record number, `$everything`, and laboratory results by date, against a script's own selection | No difference |
| `$everything` for 249 and 1,274 resources | 0.07 s and 0.46 s |
| `$purge` of each patient | 200 at the first request, in 0.2 to 0.4 s, and 1.1 s for 1,274 resources. Only the 8 Devices and the resources of no patient were left. |
| 12 concurrent conditional writes at three gateways, for each of 10 identifiers | One 201 and eleven 200 each time, and one Patient |

That run also showed that the purge of a mistyped id claimed to have deleted the Patient. The answer now says that none existed.
The test after a conversion showed that the Java client took the answer of `$everything` for a proxy's, since it names no shard.

## Tests

Five mutations each fail a test: no first pass, no wait for the backups in the gateway or in the shard, and no precondition on a create or on a match. Two of them passed at first.
The conflicts were all on the first page, where the deleting pass also finds them before any delete. And concurrent creates that overwrite each other still leave one patient, so the test now counts the writes.

## What remains

- Resources that the conversion keeps as unreadable have no keys, so searches omit them. Their ids and contents are unknown, and a key that every search lists would refuse all searches.
- A write through `/fhir` parses its body once more for the keys, which could share the pass of `FhirResource`.
- The conversion's estimate of a shard's blocks omits the keys' bytes.
- `import` does not use the search for its conditional entries, and keeps `urn:uuid:` references. With their types, a Provenance would need no overflow key.
- Not built: searches in a batch, string parameters, `_include`, `_revinclude`, `_sort`, `_since`, and `patient/` scopes. `urn:vadelma:operation:purge` has no OperationDefinition.
