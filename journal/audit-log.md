# The audit log

## Problem

Every request, reads included, needs a tamper-evident entry, at 105,000 requests a second and for
under 5% of the rate.

## Choices

- **Responses do not wait for the disk.** Waiting would add a sync on a disk that the providers
  already saturate to every cache hit. A write without a sync from the event loop would survive a
  process crash, but blocks the loop when the kernel throttles dirty pages. The price is up to about
  100 ms of entries in a crash, which verification reports. The alternatives were not timed.
- **One HMAC per block, not per entry**, on the writer's thread. A request pays for one locked
  append of about 40 bytes. The id's hash is the record tag that routing has already computed.
- **A full disk refuses requests**, since access without a record is worse than failing over.
- **Each start begins a new file.** Truncating a torn tail in place would also erase the evidence of
  tampering, which looks the same.

## Bug found

The test that flips every byte showed that a larger length field in the very first block made the
whole first file look like a torn write, and the next file like the start of an archived log: two
warnings and no error. The reader now takes the expected first block number from the oldest file's
name.
