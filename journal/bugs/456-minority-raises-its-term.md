# 456. A minority raised its term, and deposed the leader after the heal

**Found in** the logs of [455](455-voters-alternate-refusing-pre-votes.md).

**How it showed.** Cut off the leader with one of its four followers. That follower raised its term every 0.7 s. After the heal, the majority's leader stepped down.

**Cause.** A leader that lost its majority transferred the leadership to any follower that answered. A successor skips the pre-vote, also when it retries.

**Fix.** Without an active majority, a leader only steps down. The test is `LogMembershipTest.keepsItsTermInAMinorityThatIncludesTheLeader`.

**Remains.** A cut that begins during a transfer can still cost one election after the heal.
