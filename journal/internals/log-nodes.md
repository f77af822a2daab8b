# Log nodes

Three or five log nodes keep the home log in one Raft group. A cluster with fewer than three does not start. This page covers their
restarts and their storage; [Membership](../../docs/membership.md#replace-a-node) covers their replacement, and [log layouts](../../docs/recovery.md#choose-a-log-layout) their regions.

## What happens when

| event | result |
| --- | --- |
| A new cluster starts | It waits for [`tidemark bootstrap`](../../docs/deployment.md#4-bootstrap-and-use-it), which needs every log node up and empty. |
| The leader dies, pauses or is cut off | Another node leads about 100 ms after the election timeout, or later if the old leader still answers heartbeats. A leader that is stopped with SIGTERM hands over first. |
| The leader's disk, CPU or network is [slow](#a-slow-leader) | It hands over after about 1 s. |
| The leader's disk hangs, or its entries reach no follower | It stops leading after 4 election timeouts without a sync, or 12 without a completed write, if the other nodes form a majority. Each repetition doubles these times. |
| A read or write of a node's store hangs | After 12 election timeouts it counts as recovering, and hands over if it leads, unless the store of every follower hangs too. |
| The leader's sequencer thread is blocked | After 5 s the node logs the thread's stack, stops leading, and counts as paused until the thread resumes. |
| An added node is still copying the log | Its admission yields to that of a member that has lost its disk or id, and ends when the node is drained. |
| A member's Raft port answers nothing for 5 s | Its connections are replaced. That time doubles, up to 320 s, while a follower answers on the new connections without catching up, as behind a slow link. |
| The leader logs `cannot send the log to member` | It starts that node's admission again, or hands over if the node is already a member. |
| The followers cannot connect to the leader, or only they reach some region | It hands over after 5 s. |
| A node restarts | It cannot tell an old disk from a current one, so it never votes below its [acknowledgement marker](#the-acknowledgement-marker). It needs answers from a majority, and waits 1 s for the others. |
| A node reboots | It asks every other log node for its term and log, and then never votes below them. |
| A node reboots while another is dead, of five | It keeps its log and takes a new member id, which the leader swaps in. Writes continue, after an election if its term is above the leader's. |
| A node reboots while another is dead, of three | **Writes stop** until the dead node is started or replaced. An empty replacement is enough. |
| Every node stops, and only a majority returns | Writes resume if a majority still has its marker. Otherwise they wait for every node. |
| Most nodes reboot | They also need answers from a majority of the log nodes in their topology, including added ones that their disks do not list as members. If the cluster has other regions, they first get that topology from two voting relays of one of them, or from all three if one is empty. **Writes stop** until such a region is reachable. |
| A node starts with an empty disk | It joins under a new member id, and copies the log or a checkpoint. It never starts a new history by itself. |
| A node is behind the retained log | It copies a checkpoint of the document store from the leader or from a nearer region, verifies its checksums, and copies the log after it. If that fails, it tries another log node. If the disk has no room for both, it deletes its obsolete store first. |
| A follower is catching up, or gets no heartbeat from a leader | Health is `yellow` and lists it as recovering. If the leader fails meanwhile, writes stop until that follower has copied the log. It need not have applied it, and leaves the election to a current node. |
| The last log segment is torn or corrupt | The node names the file, truncates it, and recovers as from an old disk. |
| Any other file of the log is corrupt | The node names the file and rejoins as empty. It deletes nothing until the other nodes have a leader. A segment that the store already includes is just deleted. |
| A file cannot be read | The node names the file, leaves the group, deletes nothing and retries every second. It rejoins as empty only if reads still fail 10 s after a majority without it holds the whole log. A segment that the store already includes is just deleted. |
| The log or the store cannot be written or accessed | The node names the file, leaves the group and retries every second. Meanwhile it counts as dead. |
| A node holds another cluster's history, or writes that a restore, a rollback of the disks or an [override](../../docs/recovery.md#overrides) has abandoned | It stays out, keeps its data and logs `holds another history`. Empty its data directory to make it join. |

Acknowledged writes survive as long as fewer than half of the log nodes have an old, empty or corrupt disk at the same
time. A node counts from the loss until `tidemark_raft_recovered` is 1 again. Restart log nodes one at a time, and wait
for that gauge in between.

At 30,000 writes/s on 8 cores, a node that was away for about 20 s is current 9 s after it logs its start. Under a leader that lacks CPU, a catch-up has taken 35 s.

A follower repeats the first 300,000 writes that it applies after its recovery on one thread, without effect, so that its write path is
compiled before it leads. It then logs `the write path is warm`.

## A slow leader

Every log node measures four delays, as medians over 0.4 s, and polls those of the others.

| delay | meaning | tolerated |
| --- | --- | --- |
| disk | The age of the oldest entry that is not synced, or ten times that of the oldest running read of the store | 100 ms |
| apply | The age of the oldest committed entry that is not applied | 200 ms |
| CPU | How late a sleeping thread wakes | 3 ms |
| network | The round trip to the nearest majority of the log nodes, less the distance between their regions | 100 ms |

A leader hands over once one of them has exceeded its tolerance, and four times that of a follower, for 0.6 s. These times
scale with `raft.election_timeout`. It logs `stops leading term N, because it is slower than`, with its delays, and gateways resend the writes in flight.

- The successor is current, is not slow in another way, and reaches a majority and every region that the leader reaches. It is never a node of release 0.3.0.
- A node whose delays ended with its leadership is judged by them for 2 minutes.
- If the same delays show on its successor from the start, the load is their cause, and they cause no handover for 10 minutes.
- Repeated handovers of one node double the 0.6 s each time, up to 19 s.

## The acknowledgement marker

Before a log node or a relay confirms anything, it also notes the position in a small file under `/dev/shm/tidemark-*`. That
file outlives the process but not the boot, and restoring a data directory does not roll it back. With it, a restarted
node needs only a majority of its group, itself included:

- A log node votes only for a log that has everything in its marker, so old disks lose no write, however many they are.
- A relay answers only if its disk has everything in its marker.

A node has no marker after a reboot, on another machine, in a new container with its own `/dev/shm`, or without a tmpfs there. A log node
then needs an answer from every member, or a leader that has a majority without it. A relay needs both peers, or one peer, home and 31 s. Unless two of the three registers are complete, it also [asks home first](../bugs/860-old-and-empty-relay-disks.md). While a peer is being replaced, it can need the leaving relay or home. The node also
takes a new incarnation number, which its peers store. They thereby reject a marker that it has left on an earlier machine.

A peer that is down misses that number. A relay's marker therefore also expires 30 s after its process has stopped running, so have a
supervisor restart relays at once. While one voting relay is down, a second one that restarts votes as follows:

| its marker | home is reachable | the region is cut off |
| --- | --- | --- |
| Is unexpired, on the machine on which it last reached both peers | At once | At once |
| Has expired on that machine, or its disk is old. It is renewed after 31 s. | Once the region has caught up | Not before the third relay returns |
| Is missing | The same, but 31 s after its start at the earliest. Further restarts within 30 s do not wait again. | The same |

After a reboot of most log nodes, the last two rows [also need the third relay](../../docs/guarantees.md#what-stops-service), until the read point has passed that reboot.

## Log retention

A node keeps [`raft.retention_bytes`](../../docs/configuration.md#the-home-log) of the log that its store includes, so a longer outage of another node needs a
checkpoint. A restart reduces that to 256 MB, which the node reads before it votes. The leader keeps up to `raft.max_retention_bytes` for a
follower that is copying a checkpoint or catching up. By default that is half of the free disk space plus the log's size, measured at each purge.

The heap also limits retention, to one entry per 16 KiB of heap and, for such a follower, one per 2 KiB: 262,000 and 2.1
million entries with 4 GiB, and an eighth of that with 1 GiB. A copy inside a region that outlasts the larger limit starts again.

## The document store

Each log node keeps every document's latest source, version and tombstone in RocksDB, under `log/store` in its data
directory. It verifies all checksums at start-up and every `store.scrub_interval`, at 32 MiB/s. On a corruption it logs
the file's name, stops serving, and copies the store from another log node. After any other I/O error in the store, a full
disk included, it names the file, leaves the Raft group, and reopens the store every second until that works.
A table file that stays unreadable, as with a bad sector, is replaced with the whole store.

Sources are compressed one by one, with a dictionary that each node trains on an index's first 4 MiB. The dictionary holds
fragments of those documents until the index is deleted. An [attribute update](../../docs/writes.md#attribute-updates) stores only
its values. 20 million listings of 900 bytes take 10 GB after a load, and up to 14 GB under writes. The store frees obsolete files at 128 MiB/s, to keep the log's syncs short, so they stay for some seconds after a compaction. Add `raft.retention_bytes`
and `channel.retention_bytes` to size a log node's disk.

## With log nodes in three regions

- *Home* is the region that leads whenever it can. A leader elsewhere hands over once a log node at home has been current for 5 s, is not [slow](#a-slow-leader), and reaches every region that the leader reaches.
  Each further handover within 5 minutes doubles that time, up to 80 s.
- A log node adds its longest round trip to another log node to `raft.election_timeout`, and to its other timeouts.
- Granted pre-votes defer a follower's campaign by at most three election timeouts. Of two simultaneous candidates, the one with the shorter log or else the higher id yields, for as long (`PreVoteTracker`).
- Relays and backfills read from a log node of their own region, or else from the nearest. `parent` in `GET /_replication` names that region.
- A log node copies a checkpoint from the nearest current one. From another region, the copy takes only what the link has to spare. The node also stores the log that is committed meanwhile, in at most half of its free disk, so the copy may outlast the [retention](#log-retention).
- A drain that would leave one region with half of the log nodes gets 400. Add the new node first.

## Write results

**A change of leader fails no write.** If a gateway loses its connection to the leader, it sends the write again, to the
same leader or the next, until the write's `timeout` ends. The write is executed once, and gets its
original result. The outcome stays unknown only if:

- no leader confirms the write within its `timeout`;
- home has been unreachable for 3 s; or
- its *receipt*, the stored result, has been evicted from its gateway's share before the write is sent again. Each log node keeps 32 MiB of receipts, or 1/32 of a heap under 1 GiB,
  also through restarts and checkpoints. Three quarters hold the latest ones. The rest is shared equally among the last 128 or more gateway processes for their
  older ones, so that a paused gateway finds its own. A request takes 200 bytes, and each item about 7 or its error's text.

While a log node catches up, a new leader could save nothing until that node has copied the log. A result then waits for the next tick, up to 100 ms, so that
the write becomes searchable even if the leader fails.

## Changes of the catalog

The same rules hold for every administrative change: of an index, its settings, aliases and rebuilds, of the nodes and
regions, of the cluster settings, and a re-seed. The gateway sends it again until its `timeout` ends or its client disconnects.

- It takes effect at most once, before its `timeout` ends or never.
- Whatever its response was, it never takes effect after a change that was sent after that response.
- It gets 409 `concurrent_change_exception` if its index or rebuild was created or restored while it was on its way to home, or if the leader
  cannot exclude that, as when it has started since. A new request then succeeds. Home knows when the request reached the gateway to within
  half a second. On Linux, that and the `timeout` include a wait in the socket of a paused gateway.
- A pipelined change is dated likewise, and not by the response before it. It does apply to an index that an earlier request of the pipeline has created or changed.

A delay in a proxy is invisible to the gateway. If such a delete hits a recreated index, [restore it](../../docs/backup.md#deleted-indexes).
