# The FHIR endpoint

| Question | Options | Choice |
| --- | --- | --- |
| Server | HAPI's plain server needs a servlet container in the process that holds the keys, and serializes resources again. | Subclasses of the record and batch calls, so rights, audit and limits exist once. HAPI is only the test client. |
| Versions | A client takes `If-Match` from `meta.versionId`, and sends the old value in the body of an update. Returning stored bytes would give it a stale version. The version is unknown until the store commits. | A read splices the version into the bytes. |
| Hospitals with an id prefix | Taking the prefix from the credential would make one URL mean different records. | A lowercase path segment, which cannot be a resource type. |
| A write in a batch | A status for each entry, or a refusal of the Bundle. | A refusal: a client that ignores entry statuses would believe that it had stored. |
