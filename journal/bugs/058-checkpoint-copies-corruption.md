# 58. One flipped bit spreads through a checkpoint

**Found by** an independent model tester of the home log.

**How it showed.** A follower copied the checkpoint of a leader with one flipped bit. Both then found the corruption,
and two damaged nodes of three elected no leader.

**Cause.** The chunks' checksums were computed over the bytes as read, and nothing verified the copy.

**Fix.** `CheckpointReceiver` verifies every block before the installation. After any failure it tries another log node.

**Tests.** `LogCheckpointTest.copiesFromAFollowerIfTheCheckpointOfTheLeaderIsCorrupt` and
`homelog_checkpoint_copies_corruption.py`.

**Cost.** The receiver reads the copy once more. Not measured.

**Not built.** The source could verify its files as it sends them. It would then leave the group while the receiver has
no state, and two of three nodes would be unusable at once. It finds the corruption by its own reads or its next scrub.
