# 1800. A node kept the lost topology after a re-seed, and its gateway served the lost history

**Found by** a run of all scripts, in which `operator_gateway_added_after_backup` failed once. An earlier failure with 503 had been put down to shared cores.

**How it showed.** Two voting relays were replaced after the backup. `reseed` reported the region as re-seeded. In one of two runs, the gateway beside the third relay then answered 503 for 24 s.
If home was also restarted after the restore, so that it could not reach the two added relays, that gateway served the lost document for the remaining 32 s of the run.

**Cause.** The index role passes its latest catalog to `Membership` with each view, and a catalog of another history replaced the snapshot. So the topology of the re-seed, which gossip brought once a second, lasted under 100 ms each time.
The node's roles kept asking the lost voters. The relay skips a gap only after 1.5 s with one selection, and did not get that far. Only a lucky report of the index role to a new voter ended the cycle.

**Fix.** A catalog that the snapshot's re-seed supersedes replaces nothing (`Membership.observeCatalog`).

**Cost.** None known. The rule applies to the histories of one bootstrap, because the positions of two do not show their order.

**Test.** `TopologyGossipTest.keepsTheTopologyOfAReseedWhileALocalRoleServesTheLostHistory`. The script passes on real processes, also with the restart of home.

**Wrong guesses.** The gateway witness of [297](297-old-relay-disk-vouches-for-rollback.md) has no part in it. Pausing the third relay, so that an added one pulled the stream, did not show it.
The same runs showed [1801](1801-dropped-voters-serve-lost-history.md).
