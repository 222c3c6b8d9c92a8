# A backup that 0.3.0 wrote does not show its end

## Found by

A model that read the code. The tests remove the trailers from a current backup.

## Symptom

An old directory served if one provider had rolled back too. A torn last batch makes a current directory wait for two silent nodes. Both end once a leader of 0.4.0 has served.

## Cause

Without [trailers](L12-old-directory-served.md), the last batches must be read, which needs all four providers. The leader tried only the last three.

## Fix

If a provider's listing of a segment ends two or more batches early, `LastBatchReader` also reads the last batches whose shares all providers list, up to 64 pages.
Pages take older pads, so these usually include batches from after the rollback. The directory is refused only if one of them has a log entry that it lacks.

Two cases remain, in which the nodes that answer prove nothing about the directory:

- The provider has rolled back further than the directory, or has lost the whole segment. Three shares of a page are independent of its contents, and the listings do not say how many log entries a batch has.
- Two silent nodes of one provider may hold a last batch that the third lacks. It may be torn, or durable and newer than the directory, so the leader waits.

## Test

In `BackupEndCheckerTest`: `oldDirectoryIsRefusedAfterOneProviderRollsBackWithoutTrailers` and `currentDirectoryServesAfterOneProviderRollsBackWithoutTrailers`.
`oldDirectoryIsRefusedAfterOneProviderRollsBackFurtherWithoutTrailers` and `currentDirectoryServesAfterATornBatchWithoutTrailersWhileTwoNodesAreDown` are expected to fail.

## Cost

After a provider's rollback, a new leader fetches up to 256 more shares from each holder of such a segment.

## Attempts that failed

Refusing whenever a provider has lost batches was rejected by reasoning. A current directory would be refused too, and the only way on, `recover --accept-damage`, would undo the deletes in those batches.
One provider could then cause the loss that now also needs old disks at all gateways. See also [the rollback of one provider](N-old-directory-provider-rollback.md).
