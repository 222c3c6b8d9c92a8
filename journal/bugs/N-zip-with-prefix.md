# `import` skipped the first of two concatenated zips, and exited with 0

## Found by

A model that wrote none of the code, testing imports.

## Symptom

`cat a.zip b.zip` imported only `b.zip`. A truncated archive with an uncompressed inner one imported only the inner one.

## Cause

Zip readers take the last end record, and accept any bytes before that archive.

## Fix

`InputFiles` refuses an archive that does not start at offset 0, with exit code 2.

A model that tested this fix found a second case: if two zip64 archives have one size, the last one's locator points at the first one's end record, and both readers show only the first.
Neither library tells where the central directory ends. Since 0.5.0, `ZipChecks` reads the locator, and requires the record that it names to end where the locator starts.

## Test

`ImportFormatsTest.concatenatedZipsAreRefused` and `concatenatedZip64ArchivesOfOneSizeAreRefused`.

## Cost

One more read of the central directory.

## Attempts that failed

None.
