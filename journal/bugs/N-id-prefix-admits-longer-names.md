# The credential of east read the records of eastlake

## Found by

A model that wrote none of the code, using the product as a hospital would.

## Symptom

A credential issued with `--id-prefix east` read, changed and exported `eastlake/Patient/1`.

## Cause

Prefixes are compared as bytes, which one line of the documentation said.

## Fix

An issue stores `east` as the prefix `east/` and the exact id `east`, unless it asks for `byte_prefixes`. The comparison is unchanged, so stored credentials keep their meaning.
`credentials list`, `upgrade check` and `status` report the ones that admit longer names.

## Test

`IdPrefixTest`, `CredentialIssueTest.listShowsHowAPrefixWithoutASeparatorIsStored`.

## Cost

Such a prefix is stored twice. Nothing changes for an id within a prefix.

## Attempts that failed

Three designs were rejected on paper. A flag that changes the comparison would be dropped by a gateway of 0.4.0 during an upgrade, which would widen the credential; dropping
`exact_ids` only narrows it. Appending `/` alone would keep `Patient/1` from reading `Patient/1`. The syntax `east*` for the old meaning would widen what a script with a literal `*` issues.
