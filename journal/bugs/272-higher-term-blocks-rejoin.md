# 272. With one of five log nodes dead, a node with a later term than the leader stayed out

**Found by** a model fixer, from a lead in the list of bugs.

**How it showed.** A node started on a copy of another's directory, which continues its term at the wall clock. It had not rejoined after 45 s, so home had no spare node. A reboot during a campaign can leave such a term too.

**Cause.** Without an answer from every member, a node joins only a leader whose term no answer exceeds. It takes no part in Raft until then, so its term never reached the leader.

**Fix.** A leader adopts a later term that an inactive node of its group reports in its status, as Raft does for any message. No floor or vote changes, so the model does not either.

**Tests.** `LogMembershipTest.admitsARebootedNodeWithALaterTermWhileAnotherIsDead`; the script `homelog_higher_term_blocks_rejoin`.

**Cost.** One election when such a node starts.
