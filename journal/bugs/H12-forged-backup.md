# H12: an encrypted backup can be forged (open)

## Found by

The model that wrote the backups, which documented it. The test below reproduces it.

## Symptom

Someone who can write to the backups' storage replaces an export, and `import --private-key` stores its records without a message.

## Cause

Encryption to a public key does not authenticate the writer, and the manifest with the digests lies beside the files. By reading, `import` also
takes plain files despite `--private-key`, so the forger does not need the public key.

## Fix

None yet. The exporter holds no secret that the importer could check. A fix needs a signing key for `export`, a signature over the manifest,
and an `import` and `restore` that refuse unsigned input unless told that it is from an earlier release.

## Test

`ForgedBackupTest`, an expected failure.

## Cost

None.

## Attempts that failed

None was made.
