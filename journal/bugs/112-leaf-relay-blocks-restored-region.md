# 112. A surviving leaf relay kept a restored region at 503

**Found by** an independent model tester of the operator's procedures.

**How it showed.** After home's three machines were restored empty, every read got 503, no mismatch was reported, and `reseed` got
409.

**Cause.** A subscription compares histories only through its own position. For an empty replica, the leaf with the lost history
was compatible, and the only relay with those positions. The replica replayed it, failed, and began again.

**Fix.** `RelayChannelClient` ignores a leaf whose history conflicts with a live voter's. Such a leaf is not ready, so health
names it, and it cannot become a voter.

**Tests.** `RelayTreeTest.shardIgnoresLeafRelaysThatHaveAnotherHistoryThanTheVoters`; the script
`operator_leaf_relay_blocks_restored_region`. The readiness has no test.

**Cost.** The operator must delete the leaf's `relay` directory. It does not discard that by itself, because it may hold the last
copy of the lost writes, although `export` cannot read them from a leaf alone.
