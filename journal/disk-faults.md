# Corrupt files and full disks

2027-01-06. **Decision:** Lucene files have in-memory checksums per 4 KB, and a verification expires after 10 ms. A node with a full
disk stops serving and retries. The expiry was reconsidered and kept on 2027-01-08.

## A flipped byte in a Lucene file
Lucene has one checksum per file, and checks it only when it merges. Starts and peer copies already verified every file,
but a byte that changed afterwards in postings, points or doc values could serve searches until the scrub came by: 30 s
at the least, and an hour for 30 GB.

| option | verdict |
| --- | --- |
| Scrub faster | The window stays proportional to the index size. |
| Verify each block on its first use only | Misses the usual case: a page is evicted and read again from a failing disk. |
| Checksums inside the files | Commits would no longer be standard Lucene indexes. |
| **Checksums per 4 KB in memory, and a verification that expires** (chosen) | |

Opening a file reads all of it, checks the footer and records the block checksums. A merge opens its result on its own
thread, so a refresh reads only what it has just flushed. Each read then compares the block's epoch with the node's, and
verifies the block if they differ.

CPU µs per search of the standard mix, on 500,000 listings in 21 segments (630 MB, in the page cache), without network
or gateway. The machine was shared, so the spread is wide; the variants ran side by side or alternately.

| a verification expires | 1 thread | 4 threads |
| --- | --- | --- |
| No verification | 264, 252, 297 | 297, 265, 302, 310, 307, 311 |
| Every 1,000 searches | 322, 335, 343 | 280, 338, 367 |
| **Every 130 searches**, about 10 ms (chosen) | | 377, 367, 390 |
| Every search | 336, 385, 322 | 393, 406, 402 |

So the default costs about a fifth of the shard's search CPU, and opening 630 MB costs 0.15-0.2 s more. The guess was
that computing checksums would dominate. It does not: most of the cost remains when verification is rare, so it is in the
wrapper around each read. An input that reads the mapping itself could recover part of that. The cost to refreshes and
merges has not been measured.

A test flips bits in every file under an open reader, and demands the right results or an error that names the file. It
found that Lucene's readers of packed values wrap the `IOException` in a plain `RuntimeException`, which would have given
a 500 and left the replica in service.

### Verifying only after a disk read
2027-01-08. **Decision:** keep the expiry of 10 ms. Searches outside the cached path had 31% of their samples under the
verifying input, and the plan was to verify a block only when it comes from the disk. But a mapping does not report that:

| signal | why it does not keep the guarantee |
| --- | --- |
| Bytes read, or major faults | They move after the search has used the page. The search would have to be repeated, and all that it has cached be discarded. |
| Reclaim counters | They miss an eviction by another program's `fadvise`. |
| `mincore` | A system call costs more than the checksum, and another reader may have loaded the page again. |

None was built, because the [batch executor](batch-executor.md) removed the cost instead: it reads copies that are verified
once. In a JFR profile of both mixes, 1.8% of the search samples are under the verifying input. Phrases, which still read
positions from the files, have 14% there, but under 1% in verification itself.

Most of the remainder on running nodes was `PageLoader`'s system call for each hit, 2% of their CPU. It should stop while the
process reads nothing from the disk, but a process that only writes segments was seen to read 4 KB in 20 s, presumably file
system metadata. Reads below one readahead window are now ignored. That change's gain has not been measured.

## Real ENOSPC
The simulated disks cover neither Ratis nor RocksDB, so nodes were run on a `tmpfs` each, which was filled under load and
freed again. Relays and index nodes stopped and healed by themselves. Three defects showed or followed from reading:

- **A full disk made a log node discard its log.** Ratis writes its term file through a stream that renames the temporary
  file on close, also after a failed write. The result is an empty file, which we took for corruption. One node then
  rejoins as empty, but log nodes hold the same data and fill up together, and then none would have been left to lead. An
  empty term file now counts as an old one, which every restart already assumes.
- **An I/O error in the store halted the process.** Retrying the write would have blocked a leader without deposing it. The
  store now declares itself unusable, the node leaves Raft, and it reopens the store at its durable position as after a
  restart. The order matters: a store that cannot be opened has no durable position, and the log would look corrupt.
- **An index node named only the replica's directory**, because the JDK's message has no path.

Filling all three log nodes at once then found a fourth. A candidate that cannot store its term logs the error, ends its
election thread and remains a candidate. The two nodes with the longest log did that, and the group had no leader a minute
after the space was back. A node now checks every second that its term file is not empty, and otherwise restarts its Raft
server.


After that fix, the disks of a whole home region were filled for 12 s under 1,500 writes/s. The cluster was green at the
first check, about 10 s after the space was back, with no restart; the benchmark found no wrong answer and no lost write,
and `verify` was clean. On one node RocksDB itself failed, and the store was reopened; no automated test covers that yet.
One limit remains: a replica whose write fails closes its readers, so a shard whose copies are all full answers 503 rather than stale.

## A log node that did not halt, and a server that did not close

On two cores, `DiskFaultIT` failed once in three runs. A node found a damaged table file as it started, and closed its Raft
server moments after starting it. The close did not end within its 60 s. The timeout now logs
every thread's stack. A SIGTERM just after a start later reproduced the hang once: gRPC waited for a connection that it had accepted
as it shut down, and had not closed. `RatisShutdownTest` forces that, and fails without the fix.

The timeout should have halted the process, but the node ran on without its log. Ratis's `ExitUtils` installs its own
default handler of uncaught exceptions, and with `System.exit` disabled that handler only logs. So no uncaught exception had
halted a log node. `RatisMember` now restores the node's handler.
