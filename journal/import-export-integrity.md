# Damaged imports and incomplete exports

## Problem

One flipped bit in a gzip file changed a stored dose from 237 to 267: lines were stored as they were
inflated, and the checksum comes last. A file cut inside the header of its second member imported
with exit code 0, because the JDK's `GZIPInputStream` takes any error in a later header for the end
of the input. `export --resume` trusted every file with the right name, whoever had written it.

## Gzip

| Option | Result |
| --- | --- |
| Hold each member's lines in memory until its checksum passes | Unbounded: most files are one member. |
| Store, and undo on a bad checksum | Readers see the wrong dose meanwhile, and the old version is gone. |
| Verify member by member | A line may span members, and the user has to replace the file anyway. |
| Verify the whole input, then read it again | Chosen. The first three were not built. |

Commons Compress replaces the JDK's reader, since it refuses whatever follows the last member. Zero
padding, which `gzip -d` ignores, is refused too: a crash can leave zeros where a member was.

The second pass could read other bytes than the first, if the file is overwritten. So the first keeps
a SHA-256 for each MiB, and the second checks it before inflating. A pipe is spooled compressed, in an
unlinked file under AES-CTR with a key that is never stored.

## Exports

A manifest is written first, with the settings, and again last, with the files' sizes. A marker
written only at the end could not tell an interrupted export from other files, which `import` must
accept. The manifest holds a hash of the token and not the credential's name: a name can be revoked
and issued again with other prefixes, and `admin` exists in every cluster.

A trailer line would mark a stream as complete, but FHIR tools would reject it. Instead the writer
withholds the last closing brace until the end. Before, a failed `export --gzip` even wrote a valid
gzip trailer.

## Lost tokens

`System.out` hides write errors. A token that cannot be written is revoked, and not printed on
standard error, which usually goes to a log.

## Digests, formats and undo (0.3.0)

- A digest is taken while a part is written, and saved within 2 s. Hashing at the end would have approved a part that changed before `--resume`.
- A partition with unreadable records ends with `"end": false` and no `count`, so a 0.2.0 exporter still fails instead of losing them silently.
- The JDK's zip file system checks no CRC, so members take the same two passes as gzip.
- Expanding every Bundle would break the round trip of a stored one, and let a document's old Patient replace the current one. Expanding by file name
  alone would again store only the Bundle after `jq -c`. The type decides, and export writes Bundles as envelopes.
- 105 mechanical variants of three samples found one fault: a Bundle after a comment line gave an error for each line. A `resourceType` in the wrong
  case is still stored under that spelling, as 0.2.0 documented.
- Encryption: age was the first choice, but its Java library was not fully available. Tink has no file format that another tool reads. CMS needs only
  Bouncy Castle, which was there, and `openssl` decrypts it.
- Undo could have kept old versions in the vault, which conflicts with erasure. It uses the audit log and compares ETags, and uses times only to
  order other callers' writes. A model test of 5,000 random histories checks each plan.
- The first restore of 5,627 records spent 147 s of CPU time, for 3,072 RSA-3072 decryptions with Bouncy Castle and without the optimizing compiler.
  It now uses the JDK's RSA and that compiler, and reads parts in parallel: 25 s of CPU time. The three changes were not measured apart.
