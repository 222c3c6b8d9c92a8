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

## Truncated files and removed gateways

The writer kept its own offset. After `truncate -s 0`, as logrotate's `copytruncate` does, it wrote
behind a hole of zeros, and the reader stopped at the first byte that was no block: 0 of 5 later
accesses were listed. One damaged block hid all later ones of its file in the same way, and a restart
then continued the chain from before the damage.

- **The writer** starts a new file when the current one is shorter than what it wrote, and appends
  with `O_APPEND`, since a truncation can fall between the check and the write. Refusing requests
  would have turned a nightly logrotate job into an outage of all gateways at once.
- **The reader** searches for the next authentic block after damage. That also recovers the entries
  behind the holes in existing files. The damage stays an error.
- **Not built:** a file with the newest head, to notice a truncation while the gateway is stopped.
  Whoever can empty the log can remove that file too, so it would not replace the saved `--head`.

The MAC covers the gateway's name, which only its bundle supplied, and the procedure for removal
erases the bundle. The key is the same at all gateways, so `--gateway` with any bundle is enough.

## Ids, searches and size (0.3.0)

"What did this credential touch" needs ids, and an entry with the id, credential id and address has about 100 bytes instead of 42.
A table of actors in each block would have left about 70. Instead the audit thread compresses each 100 ms block with zlib level 1 and
encrypts it once, so request threads only copy strings. Importing 5,628 FHIR resources, mostly with UUIDs, wrote 198,337 bytes: 35 an entry,
with one credential and address. Small blocks compress less. The audit thread took 1.5 µs of CPU time for each of 300,000 batched
fetches of random UUIDs at 16,000 a second, syncs included. The tag is no longer stored, since the id gives it.

The key derives from the index secret, like the chain's. A generation's key would make archives unreadable after `keys retire`.

A search scans, and skips files outside its time range. An index by id would cost a write for every request, for a rare question.
