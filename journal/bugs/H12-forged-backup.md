# H12: an encrypted backup could be forged

## Found by

The model that wrote the backups, which documented it. The test below reproduced it.

## Symptom

Someone who could write to the backups' storage replaced an export, and `import --private-key` stored its records without a message.

## Cause

Encryption to a public key does not authenticate the writer, and the manifest with the digests lay beside the files. `import` also
took plain files despite `--private-key`.

## Fix

`export --sign-with` signs the manifest with Ed25519, and `--signed-by` admits only the files that a signed manifest lists. `--private-key` needs that option
or `--accept-unsigned`. Every saved manifest is signed, and `--resume` checks it, so that it cannot sign a forger's digests. The second pass over a file
compares SHA-256 instead of CRC32C, since a forger could change the file between the passes. The storage can still offer an older, authentic backup.

## Test

`ForgedBackupTest`; `BulkCommandsTest` verifies the signature with `openssl`.

## Cost

A second key pair. Reading an encrypted backup of 0.3.0 needs `--accept-unsigned`, since it cannot be told from a forgery. Two more SHA-256 passes over verified input; not measured.

## Attempts that failed

A key of the cluster was ruled out on paper: a backup must outlive the cluster.
