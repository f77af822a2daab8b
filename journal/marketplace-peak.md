# The marketplace mix at full size, on separate machines

2027-01-09.

## Question 1: what does one copy of 20 million listings cost, and what limits it?

[On one machine](cluster-cost.md), a search of 4 million listings cost twice what the shard alone does, searches were refused beside idle cores, and increments stalled on the shared disk.
That machine cannot hold the full size: three stores and one index copy need about 78 of its 80 GB before any merge.

The smallest cluster that answers it has one region and one copy: 3 log nodes and 3 index nodes of 8 cores, 3 nodes of 4 cores with a relay and a gateway, and a generator of 8; 68 cores.
One copy is a quarter of the regional peak, so it should hold 11,250 searches/s beside all 30,000 writes/s.
