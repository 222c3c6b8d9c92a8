# An extent whose replicas are all unreachable

## Problem

A provider with more than three nodes stays in service when all replicas of an extent are down. `UnreachableExtentTest`
confirmed three defects in that state:

| Defect | Fix |
| --- | --- |
| Only missing or forged shares were quarantined. An unanswered page kept its extents, and releases stopped at the first of them, at all four providers. Every such page was also retried twice a second. | The eighth unanswered read quarantines a page. An outage of a whole provider causes no retries, and so no quarantine. |
| With any page in quarantine, releases passed over every referenced extent. The order of deletion then showed which extents had live entries in the relocation pool. | Releases pass only over extents that hold a share of a quarantined page. |
| New pages took the unreachable pads, so stores were acknowledged and unreadable. | Such pads are dropped after 2 to 4 s. Dropping them at once would shrink the pool whenever nodes return from an outage one by one. |

Dead pages stay in the retry cycle with the live ones, because retrying only live pages would identify them. Only live
pages are in the directory's quarantine, so a new leader does identify them. Retries take 256 pages twice a second, and
each success starts another, so a large quarantine does not outlast its fault by minutes.

## What remains

Strict write order cannot hold for a pinned extent: invariant 5 keeps it while later ones go. A page's pads are spread
over the pad pool, so many extents are pinned: 14 of the first 16 in the test, with three of six nodes down. Deleted
records in them are not erased until the nodes return, or the affected records are overwritten or deleted. Copying the
reachable shares into new extents would free them, but a provider could link the two copies by their bytes.
