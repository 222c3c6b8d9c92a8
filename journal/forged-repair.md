# Repair beside a forging node

Nodes hold no keys. Repair took each share from the first peer that listed it, so a forged share with a
valid checksum could be copied. The cluster then reported full redundancy with one authentic copy.

| Option | Result |
| --- | --- |
| Never copy from a suspect node | Not built. A node is suspect only after a gateway has read a forgery, and only to that leader. A node that forges only towards peers never is. |
| The gateway authenticates what repair copies | Not built. It would read whole pages from four providers, and so retire them out of write order. |
| A tag with each share | Not built. A key that nodes hold lets them forge it, and a signature per share is too slow. |
| Read from one more source than needed, and skip shares on which the sources disagree | Spreads nothing, but restores nothing either: the directed test still failed for k = 1, 2 and 4. |
| The same, and the leader then makes the extent urgent for the sweep | Chosen. The sweep authenticates and rewrites the pages in write order, and finds the node at fault. |

With three copies, repair then sent twice the bytes inside the provider, until the second source
sent only digests ([repair.md](repair.md)). One forged share can cause a
sweep of everything older than its extent, as a key rotation does.

The test has one node of each provider forge, wipes a second, waits, stops a third and reads every
record. Without the comparison it fails in two of its three configurations.

A share with no spare source is still copied unchecked, since refusing would leave it at one copy. The
random simulation therefore does not forge repair reads. The first version also insisted on an answer
from every source that had listed the share, which let one node with hanging reads block repair.
