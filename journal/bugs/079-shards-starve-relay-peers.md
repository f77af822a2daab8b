# 79. Shards move to the only current relay and starve its peers

**Found by** fault runs 1, 11 and 12. An independent model tester of clients' histories reproduced it on one machine.

**How it showed.** A burst of 2 s of writes delayed the two peers of a WAN relay that could send 1.2 MB/s. That relay went from
4 to 8 subscriptions, and 40 s later the lag was 13 s and growing.

**Cause.** A shard left every relay that was 0.4 s behind the longest log, although the read point needs two relays, so that the
longest log alone is of no use. The relay then shared its capacity equally, and its peers never caught up.

**Fix.** `VoterPriority` calls the stream to a live voting peer congested while a frame has been in flight for 150 ms.
- The relay's shards and leaf relays then get only what its best peer has. Those that are ahead get nothing, and none is held
  before a position that the read point could reach.
- The status carries that limit. Shards and leaf relays compare relays by it instead of by the head, so they stay where they are.
- A limited relay is the last choice among equals, and a shard leaves it for a better one without the return delay.

**Tests.** `VoterPriorityTest`: two cases fail without the fix, and the third guards against starving the shards.
`region_shards_starve_relay_peers.py`.

**Cost.** One new component in a status, which 0.2.0 ignores and omits. While one peer catches up and the other is current, the WAN
relay's shards wait for that one's acknowledgements, which are up to 25 ms apart. Not measured.

**Tried in vain.** Without the third rule, the shards of the slower peer chose the congested relay half of the time: 2.1 s of lag
in the simulation, against 1.2 s. Two designs were rejected by argument:
- Strict priority would stop the shards for good behind a peer with a constant delay.
- An index node cannot itself compare with the second-best relay: if it does not reach a current one, it would stay on a lagging
  one while the read point moves on.
