# The FHIR endpoint

| Question | Options | Choice |
| --- | --- | --- |
| Server | HAPI's plain server needs a servlet container in the process that holds the keys, and serializes resources again. | Subclasses of the record and batch calls, so rights, audit and limits exist once. HAPI is only the test client. |
| Versions | A client takes `If-Match` from `meta.versionId`, and sends the old value in the body of an update. Returning stored bytes would give it a stale version. The version is unknown until the store commits. | A read splices the version into the bytes. |
| Hospitals with an id prefix | Taking the prefix from the credential would make one URL mean different records. | A lowercase path segment, which cannot be a resource type. |
| A write in a batch | A status for each entry, or a refusal of the Bundle. | A refusal: a client that ignores entry statuses would believe that it had stored. |
| The time of a write | The directory keeps no time. A parameter of the media type would leave the body exact, but `/v1/records/` would return it, and each export line would become an envelope. | `meta.lastUpdated` is spliced into the stored body. Idempotency fingerprints and derived ids use the body without it, which is the body that 0.4.0 hashed. |
| The time in a repeated write's response | The repetition's own time was never stored. A time that derives from the key would be no time. | The gateway fetches the first attempt's version, and omits the time if that is gone. Only repetitions pay for the fetch. |
| The host in `Location` | The gateway's own address is unreachable behind a proxy. `Forwarded` and `X-Forwarded-Host` need a list of trusted proxies. | The request's `Host` or `:authority`. Without a valid one, a path. |
| A SUBSETTED resource for an absent id | It would replace nothing, but a later conditional import would then skip the whole resource. | Refused like an update. REDACTED and MASKED are stored: they label deliberate changes, as in de-identified data. |
| A deletion marker in a PUT | Deleting would let the write right erase. | Refused. |
| Unknown resource types | Refusing reads too would answer 404 for records that earlier releases stored. | Writes and deletes get 404, as R4 prescribes. Reads go on. |
| `Accept` for a `Binary` | R4 returns the content unless a FHIR type is asked for, but 0.4.0 documented the resource, and curl sends `*/*`. | The resource for no preference, and the content for any other type. |
