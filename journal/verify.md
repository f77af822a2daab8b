# Verification while writes flow

2027-01-06. **Decision:** each replica leases a snapshot, home names the ids that have changed since, and both sides compare sums of
the rest.

## Problem

The home store and a replica are never read at the same position, and neither keeps old states of a document. A plain
range checksum therefore differs whenever one document of the range was written between the two reads. At 30,000
writes/s with a skewed key distribution, that is nearly every range, on every retry.

## Options

Only the last was built. The numbers of the others are estimates for 20 million documents and 10 replicas.

| option | why not |
| --- | --- |
| Pin one position on both sides for the whole run | Home would hold a RocksDB snapshot at a tick chosen in advance, and every replica a reader, for minutes. A region that is behind could not take part. |
| Compare small ranges, and retry those that changed | A range with a hot document never settles. |
| Sum only documents with `seq_no` <= B on both sides | Wrong. A document written at home after B leaves home's sum, but is still in the sum of a replica that has not applied that write. A delete leaves nothing in a replica from which to tell. |
| Each replica asks home by itself | Needs no lease, but home reads every source once per replica: 200 GB instead of 20 GB. |
| Send a digest per document | Exact, but about 700 MB per replica over the WAN. |
| **Lease, then let home name the changed ids** | Chosen. |

## The chosen protocol

For each range of up to 16 MB of source:

1. Each replica leases its newest snapshot, at some position W. B is the least W.
2. Home reads the range at a position M at or past every W. It returns 64 sums over the documents with `seq_no` <= B, and
   the ids of all others, tombstones included.
3. Each replica sums its snapshot without those ids.
4. Where a sum differs, both sides list that sixty-fourth of the range by document.

A document with `seq_no` <= B at M has not changed between B and M, so every W must show exactly that state. A differing sum
is thus never a false alarm. The order matters: a replica read after home could hold changes that home's list lacks, which
is why step 1 needs a lease. The price is that documents written in that window are skipped.

Repair discards the replica, and reuses the path of an empty disk. Patching single documents would need a second writer beside
the stream, and a reader at a tick would no longer follow from the log alone. All inconsistent replicas are discarded at once,
so that none is copied from another, and are then verified again. A replica whose history conflicts with home's is never
called inconsistent: after home was restored from a backup, a repair would delete the newer data.

## Measurements

Two regions 80 ms or more apart, 2 shards, 8 replicas, all processes on 9 cores of a shared machine at a load average of 60 to 150.

| case | result |
| --- | --- |
| 429,500 listings, no writes, 4 runs of the command | 3.0, 3.2, 3.3 and 4.4 s, JVM start included |
| 80,000 listings at 1,500 writes/s, cores saturated | 39.9 s and clean, with 3,090 skipped; 14.2 s and clean |
| The same, during the initial load | 28.5 s and not clean. No replica was logged as inconsistent, so some were `unverified`; the cluster's lag reached 26 s in that run. |

A control run without verification also lagged by 10 s, so the effect of verification on lag is not known from these runs.
They do show that the scan thread, at nice 9, becomes many times slower when the cores are saturated. 20 million documents were
not measured; the first row extrapolates to about 2.5 minutes.
