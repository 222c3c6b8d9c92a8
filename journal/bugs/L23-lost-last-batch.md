# `recover` undid a delete after a provider's rollback

## Found by

A model that wrote none of the code, testing recovery.

## Symptom

One provider returned to a snapshot from just before a delete, and the gateways lost their disks. `recover` printed "and no delete", and the record returned.

## Cause

A delete was acknowledged with its own batch. If one provider loses the last batch, that looks like a crash during its write. A lost last fallback batch leaves no trace at all.

## Fix

A delete waits until two providers hold something that was sent after its batch was durable (`BackupEvidence`). That is the segment's next batch, which is empty if there are no
log entries, or while the segment is late, two fallback batches or a marker. They follow every last batch, so they do not show that a delete waits. The existing checks for gaps then report the loss.

## Test

`BackupTest.providerRollbackKeepsTheLastDeleteOrIsReported`.

## Cost

A delete takes one more period of 50 ms, and needs two providers that accept writes. A quiet shard writes one more backup page per request. Release 0.3.0 reads the empty batches and markers unchanged.

## Attempts that failed

Reporting every unreadable last batch was rejected by reasoning: a crash under load leaves one, so ordinary recoveries would need `--accept-damage`.
