# 61. Three of five intact log nodes elect no leader

**Found by** an independent model tester of the home log.

**How it showed.** Two nodes restarted while a third was down. When only those three ran, they elected nobody.

**Cause.** The two had taken new member ids although their witnesses were valid. The third knew only the old ids, and
Ratis, unlike Raft, refuses a candidate that is not in the voter's configuration.

**Fix.** A node with a valid witness keeps its id. That alone leaves the stall after reboots or a replacement, so
`UnknownCandidateVote` also grants the vote to an unknown candidate with a longer log. The term floor then excludes a
second vote in that term.

**Tests.** `LogRecoveryTest.prefersItsWitnessToANewId`, `LogRestartTest.votesForMembersThatHaveJoinedInItsAbsence` and
`homelog_five_nodes_majority_elects_no_leader.py`. The model has no membership changes, so it does not cover the new
vote, which is that of standard Raft.

**Cost.** One more call of a private method of Ratis.
