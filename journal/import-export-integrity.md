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
a CRC32C for each MiB, and the second checks it before inflating. A pipe is spooled compressed, in an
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
