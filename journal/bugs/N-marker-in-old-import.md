# `import` of 0.3.0 stores the start marker of a plain export

## Found by

The model that added [the marker](N-plain-export-truncation.md), reading the code of 0.3.0.

## Symptom

The first resource of a plain stream export of 0.4.0 gets seven bytes of leading white space if release 0.3.0 imports it. Its JSON value is unchanged.

## Cause

Release 0.3.0 stores each line byte for byte, and drops only a byte order mark, a final CR and blank lines.

## Fix

Since 0.5.0, `export` writes no markers. `import` still removes those of 0.4.0.

## Test

`StreamExportTest.eachLineOfPlainOutputIsExactlyItsRecord` and `concatenatedMarkedExportsAreImportedExactlyAndCheckedSeparately`.

## Cost

A plain export that is cut between lines after it was written looks complete again.

## Attempts that failed

The three markers that 0.3.0 drops were ruled out on paper. Readers that parse each line as JSON, such as Python's `json.loads`, fail on a byte order mark or a blank line.
A CR at the end of the first line makes an export that is cut after that line equal to a complete one, and any file with mixed line endings look truncated.

A program then tried all 24,336 pairs of a prefix and a suffix of up to three spaces, tabs, CRs, LFs and byte order marks. The `LineReader` of release 0.3.0
returned the exact record for 1,225 of them. Python's `json.loads` accepted every line of only two: the bare record with LF, and with CRLF.
Both are complete files of one record, so neither can mark an export that is cut after its first line. Longer markers add nothing, since 0.3.0 keeps all other bytes of a line.
A fix must therefore break other readers, or accept a truncated export. Release 0.4.0 judged both worse than the white space. That was wrong:
the markers changed the bytes and hashes of two records for every reader that takes a line as the record, and gzip and directories already prove completeness.
