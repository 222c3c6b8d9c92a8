# The record cache's policy

Caffeine's admission filter rejected a working set that moves, and a step-down scanned the gateway's whole cache. The table has hit
rates on a synthetic `hospital` trace: 3.75 million records of equal size, a cache of 2.5%, 10,000 operations/s and one seed.

| Policy | Turnover in 10 minutes | The 5 s after a scan | Turnover in 1 minute |
| --- | --- | --- | --- |
| Caffeine | 0.764 | 0.757 | 0.660 |
| LRU | 0.734 | 0.566 | 0.706 |
| Segmented LRU, 30% protected | 0.751 | 0.721 | 0.705 |
| **Segmented LRU, 50% protected** | 0.764 | 0.752 | 0.697 |
| Segmented LRU, 80% protected | 0.759 | 0.754 | 0.669 |
| 50% protected, with a ghost list | 0.764 | 0.748 | 0.700 |
| S3-FIFO | 0.772 | 0.772 | 0.680 |

The chosen policy is within 0.02 of the best in each column, and needs two linked maps. Each replica has its own, so it takes no
lock. A real shard hit 0.76 with the slow turnover and 0.70 with the fast one.
