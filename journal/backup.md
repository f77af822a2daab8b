# Backup and re-seeding

2027-01-06. **Decision:** a backup is a checkpoint of the home store. A re-seed is one catalog record far above every position, with a
new generation of each index.

## Problem

A home that is restored from a backup, or started empty, assigns positions that the regions already hold with other
contents. Epochs detect that, and the regions stop. Something must then move them to the new history. The catch-up after
an outage cannot do it: it copies what changed since a position, and home has no tombstone for a write that it never saw.

## Options

These were compared by reasoning, not by measurement.

| option | why not |
| --- | --- |
| Stop each region, delete its disks, start it | A login on every machine, no answers until the backfill ends, and watermarks fall. |
| A message that makes each role wipe itself | Every cache and register keyed by `seq_no` needs a reset, in an order across nodes. A node that is down misses it. |
| Do everything offline, in `restore` | It cannot know the regions' positions or generations, and does not cover an empty home or rolled-back volumes. |
| **One catalog record far above every position, with a new generation of each index** | Chosen. |

To a region, the chosen record looks like an outage during which it missed a rebuild, which was built and tested already:
a gap, a backfill beside the serving generation, and a cutover. Watermarks and generations rise, reads continue, and a
region that is cut off needs no second command. Three rules were new:

- `History.conflictsWith` is false for a position before the other history's re-seed.
- That is safe only if nothing before the re-seed is served, so `SegmentLog` presents those records as a hole. Otherwise a
  region at position 40 would receive the empty home's own records 41 and up.
- A replica discards state from before its generation began. The margin of 100 generations makes a collision with an
  unreachable region unlikely; this rule makes it harmless.

## Wrong first ideas

- **A symmetric exemption.** If a re-seeded region also exempted a home below its re-seed, a second loss of home would
  pass as a prefix, and its commit position would make the region look fresh for ever. The exemption has a direction.
- **Guarding `refresh` with the region's mismatch flag.** The flag arrives some hundred milliseconds after home elects a
  leader, and writes that waited for that leader are answered inside this window. A write response now carries its
  epoch, and the wait requires that epoch in the read point's catalog. `min_watermark` is a bare number, so it has only
  the flag; this is why `restore` skips positions as well.
- **Each relay decides alone.** A relay that is behind the end of the backup agrees with both histories. Had it followed
  home, the index nodes would have taken its catalog as the newest and discarded the serving replicas. A relay now ignores
  a source that conflicts with all its live peers.
- **Starting the restored Raft log at index 0.** A member that joined later would replay that log onto an empty store. The
  restored state is at index 1 with no log before it, so such a member copies a checkpoint.
- **A checkpoint of the leader holds every acknowledged write.** The store is written behind the acknowledgement, so the
  checkpoint now waits for the applied position.

All five were found by reading, before the code ran.

## A bug that the process test found

The second run of `BackupIT` had a second `reseed` accepted right after the first. "Needs a re-seed" was inferred from a
mismatch without a parent, which also describes a relay that is about to pass the gap. The relay now reports `reseeding`
itself, and home disregards the reports of relays below its latest re-seed.

## The lost-majority procedure

`BackupIT` follows the procedure of `docs/log-nodes.md` on real processes, on every build.

## Measured

One run, with two regions on nine cores of a busy machine, and a store of 202 MB that does not compress:

| step | result |
| --- | --- |
| `backup` with a 48 MB heap, beside a bulk writer | 12.9 s, with the JVM's start, the flush and both verifications |
| `restore`, three at once | 3.7 to 4.0 s |
| `reseed`, with one node of the remote region killed and restarted during it | 19.2 s |
| Reads of the remote region, from the restart of home to the end | 1,054, none failed; only the old count and the new one appeared |

No store of several GB has been measured.

## A lagging relay could follow a restored home

The rule that a relay ignores a source which conflicts with *all* its live peers was too weak. `RelayTreeTest` reproduced
that a relay behind the end of the backup takes the restored history while both peers are down. With one peer as far behind
or empty it did not reproduce, because the relay was not current and so copied from the third relay first. Index nodes take the highest tick of any relay, so they would have failed their replicas and
discarded the commits, before anyone confirmed a re-seed. The check also ran only when a parent was selected, and not on an
open stream or a start point.

- **Relays.** Entering another epoch needs one live voting peer, and any peer that shares the relay's log can refuse it. The
  read point is on two of three relays, so this is a quorum intersection. It is checked on each catalog that is appended.
  The cost: a relay whose peers are both down stops at the next election. Its region publishes no point then anyway.
- **Index nodes.** That argument fails once a relay has lost its disk while another is down. Requiring both peers would stop
  a region at every election while one relay is dead. So each index node stores the history of its newest read point, at
  most once a second, and sends it with each report. A relay whose log contradicts it gives that node no view, proposes no
  point, and reports the mismatch, so that `reseed` is accepted. `ServedHistoryTest` covers it.
- The same check closes a second path to a discard: an index node that restarted after a re-seed could take its first view
  from a relay that had yet to pass that re-seed.

Not covered: a backup that ends within the last second of a region's state, if that region also loses two relays' disks
and every index node restarts.
