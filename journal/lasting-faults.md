# Faults that never end, in the simulation

## Problem

Release 0.2.0 passed 10,000 seeds, and still filled disks and gathered extents on one machine. The simulation ended every
fault, gave all providers one latency, put each node on its own machine, and never looked for erased bytes.

## What the new checkers found

On the code of 0.2.0, 21 of 40 seeds failed: 12 with pads below a quorum, 8 with endless writes or growing disks, and 1 with a
status that counted nodes as machines. These causes were not known before:

| Cause | Seen in |
| --- | --- |
| One rejecting node, or one that reports false restarts or omits extents, makes an idle shard write for ever. | about 20 of 120 seeds, counting groups of such nodes |
| With a provider 50 ms away, a small shard's sweep fences the pads of flushes in flight. They fail, which adds backlog and more fences. | about 1% |
| A pad counts the piece of a node that has not answered its put. | about 1% |
| A new leader never serves if half of a provider's nodes hang on writes. | 2 of 360 |
| False restarts make the leader write and drop pads for as long as requests renew its budget. | about 1% |

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| How to get extents of 0.1.0 | Rewrite the format in the leader's `OpenExtent` proposals | The leader seals in the committed format. A stored fixture has one configuration. Extents with `data_pieces` above 1 or seeded pads cannot be written this way. |
| How to check erasure | Search every healthy disk for the last 8 bytes of each earlier piece | A listing shows a deletion, not an overwrite. |
| When to check the window | At once | The earlier wait of 2 s hid the fence livelock. |

The check without a wait failed in 1 of 200 seeds for a cause that no leader can avoid: a page's get failed 1.2 s earlier, and
its entries cannot be flushed before it is read. So for 3 s after faults, the window is measured from the oldest live page
that the leader wrote to the log itself. The page that showed the livelock was a log page.

## Wrong guesses

- Writes were to stop within 180 s. A lying node can make the leader spend its byte budget at a few KB a second, so the
  timeout is an hour of virtual time. Other seeds stop early and cost no more.
- Service was required whenever a provider had enough healthy nodes. A quorum must be on enough machines, and the
  promise about lies covers one node per provider.
- The check of pads counted only acknowledged pieces. In 2 of 400 seeds a piece was on disk without an acknowledgement, after
  its provider had crashed, and a new leader rightly used it.
- A sweep that ignores old extents passed 40 seeds, because the load moved it past them anyway. Half of such runs now wait
  for the conversion without load.
