# H3: a revoked token worked again

## Found by

A model that wrote none of the code, testing recovery, disks and access.

## Symptom

The token returned after a restored bundle, a flipped bit, a full disk, or a recovery that found no backup of the credentials.

## Cause

- A started gateway trusted a bare majority, which can overlap the revocation's only in the restored bundle.
- The files had no checksum, and the highest version spread.
- A change took effect only after its write.
- Emptied nodes got their copy only once a minute, and `recover` took silence for the absence of a copy.

## Fix

- Requests wait for `AcceptorCatchUp`, which also covers the other documents.
- All JSON documents and ballots have a checksum (`ChecksummedFiles`). A start or `recover` refuses a mismatch.
- Committed credentials apply in memory first. A failed write does not count towards the majority, is retried, and shows in `status`.
- Gateways list the copies every 2 s. `recover` refuses while most of the chosen nodes of two providers are silent.

## Test

`BundleFaultTest`, `CredentialBackupTest`, `DocumentBackupTest`.

## Cost

A started gateway admits requests only with 3 of 3 or 4 of 5 gateways, or the override; its replicas needed that already.
Each gateway sends 12 listings every 2 s for each document that has changed. Speed: not measured.

## Attempts that failed

None.
