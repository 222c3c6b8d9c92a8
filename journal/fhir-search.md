# FHIR search, `$everything` and `$purge`

## Problem

[Index keys](index-keys.md) find records, but a FHIR client sends none. A hospital needed a second database to know a patient's resources, and deleting a Patient
left the rest of the chart. [The reference](../docs/reference/fhir.md#search) describes the result. **No part has run on a real cluster yet**; see "What remains".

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
| An absolute URL | Local only if it starts with the request's base URL | Always local: another server's `Patient/1` would enter this patient's chart, and be purged. |
| `_id` | Fetches by id, one after another | A key for every resource |
| Reading a resource | One streaming pass along a trie of paths | A tree: 16 MiB of `{}` are millions of nodes. |
| Several values of the indexed parameter | 400 | One query for each: the pages would need a merged cursor. |
| Conditional create, update, delete | 400 | A query and then a write. Two creates can both find nothing, and so can two updates. A delete can pin its one match with `If-Match`, but not exclude a second match. An id derived from the identifier serializes conditional creates only, and not against a plain create. |

`$purge` deletes with the version that it saw in the compartment, repeats passes until one is empty, and deletes the Patient last. Once a delete may have happened, each refusal becomes 504, since a refusal promises no effect.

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

HAPI's strict parser accepted the CapabilityStatement (113 KB), search pages and the outcomes, from gateways with a fake shard.

## What remains

1. **Run it on a real cluster.** The gateway's tests use a fake shard that ignores scopes and key hashes, so no committed test covers `listScopes`. With a temporary fake that honoured both, `IssuerTest` and 26 of the 27 cases of `FhirSearchTest` passed. The other, a purge's race, needs the fake to list a record without the key.
   The acceptance tests and those of the command line have not run with this change.
   Add to them: a search by record number, `$everything` and `$purge` through HAPI and an npm client, after `import` and with a gateway killed; and a search after the conversion of a released fixture, since only `ConvertedKeys` has a test, and not its caller.
2. **Over 16 keys is a refusal, and that is a regression.** It refuses a large Group, and a Provenance that lists a whole chart by `urn:uuid:`. It also fails their restore, and stops a conversion, after which the earlier release still runs.
   The fix: give such a resource one overflow key of its hospital, and list both keys in one `PostingRequest`. Two separate queries could miss a resource that crosses the limit between them. Rewriting `urn:uuid:` references in `import` would keep Provenances below the limit.
3. **Resources without keys are omitted silently** in two cases: those that an earlier build stored on the new engine, and those that the conversion keeps as unreadable. The first need a new store, as by `export` and `import`. For the second, `vadelma unreadable` lists the ids.
4. **Decide whether `$purge` should delete shared resources.** It follows the compartment, so purging a merged duplicate deletes the surviving Patient that links to it. The alternative is a first pass that answers 409 if a resource is also another patient's.
5. Measure a chart of 250 records against the 100 ms target, and the main job with FHIR ids. A write through `/fhir` parses its body once more for the keys, which could share the pass of `FhirResource`.
6. A filter parses its candidate on the event loop, whatever its size. `PageQuery` needs an asynchronous filter for large resources.
7. The conversion's estimate of a shard's blocks omits the keys' bytes.
8. Docs: `docs/reference/index-keys.md` still says that FHIR resources get no keys, and lacks the reserved prefix. `docs/operations/import-export.md` says that there is no search. The conversion's page lacks the refusal, and the OpenAPI file and the HTTP reference lack `Vadelma-Fhir-Indexed`. The README and the changelog lack the feature.
9. Not built: conditional writes (with transactions), searches in a batch, string parameters, `_include`, `_revinclude`, `_sort`, `_since`, and `patient/` scopes. `urn:vadelma:operation:purge` has no OperationDefinition.
