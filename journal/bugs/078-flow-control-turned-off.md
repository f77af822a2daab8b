# 78. A new index or a new leader turns flow control off

**Found by** an independent model tester of clients' histories.

**How it showed.** A bulk load was held to the 380 writes/s of a 25 Mbit/s link. After a change of leader all 1,200 were admitted, and lag reached 20.7 s. New indexes gave 7.5 to 21 s.

**Cause.** A first report, or a jump in the backlog's age, made a region *recovering*. That state had no limit, and ended early only below 1.2 s, while a saturated region is held at 1.6 s. An opening replica
reports position 0, which was such a jump. Missing information lifted the limit in three more cases: before a leader's first report, after 1.5 s without one, and while a shard's only copy was absent from the reports.

**Fix.** Missing information keeps the previous write rate, or the shard's last position, for 3 s. An opening replica does not count. A region that returns under 6 s behind
keeps the previous rate, and is saturated as soon as its speed is measured.

**Tests.** The cases `keepsLimitingAnOverload...` of `FlowControlTest`: 11 to 14 s of lag before, and under 3 s now. `history_new_index_disables_flow_control.py` gave 1.7 s, and
`history_leader_change_disables_flow_control.py --kill` 1.8 s.

**Cost.** While a region is cut off, a new leader admits no additional load for 3 s. A bulk load still runs unlimited during a longer outage, by design.

**A mistake of the first version** is [197](197-recovering-region-limits-writers.md).
