# Fetching several records in one request

## Problem

A request names up to 1,024 ids, and a record has up to 16 MiB, so 6 KB of request can ask for 16 GiB. The gateway that
receives it knows no size before the shards answer.

## Choices

None was timed against its alternative; the reasons are arguments.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Reply format | JSON with base64, like an export | `multipart/mixed` saves a quarter of the bytes, but generated clients and `jq` cannot read it |
| Execution | one ordinary fetch for each id, on the connection's event loop | a batch operation in the shard would repeat the barrier, retries and forwarding, which already coalesce the fetches of one task |
| Order | gather, then answer in request order | streaming cannot send a length, and a client that stops reading would keep fetches waiting |
| Bound | 8 MiB of records, 64 fetches in progress, and no new fetch after the first omitted record | asking for all sizes first wastes no read, but adds a barrier to every chart. As it is, at most 64 records are read and omitted. |
| Memory | one reservation for each record, encoded on arrival | one for the whole reply would charge an 88 KB chart to the pool of large bodies, which uploads can exhaust |
| An invalid id | 400 for the request | a result for it would have to echo an unbounded or malformed string |
| Omitted records in the client | GET, eight at a time | another batch would read and omit most of them again |

Jackson's byte parser accepts UTF-16 and overlong UTF-8, so the body is decoded by the JDK first. Its messages quote the input,
which holds ids, so none is passed on.

## Oversized batches (0.3.0)

A batch read up to 64 large records and then omitted them. Two ideas were dropped without building them: HEAD before each fetch costs
every chart a second round, and HEAD only when a batch is slow adds load during overload. A fetch now carries a size limit of
8 MiB / 64, above which the leader returns only the size. The gateway fetches such a record again if it fits, which costs it one more round.
The limit is a trailing field that 0.2.0 skips. 1,024 ids of twelve 16 MB records took 9.5 and 9.9 s before, and 0.08 and 0.06 s after, on a busy shared machine.
