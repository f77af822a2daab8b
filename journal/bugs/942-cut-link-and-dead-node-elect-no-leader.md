# 942. With 2+2+1, one dead node and one cut link leave a connected majority without a leader

**Found by** an independent model tester, on real processes.

**How it showed.** With 2+2+1, one dead node and one cut link leave a connected majority without a leader.

**Open.** No fix has been tried yet.

**Test.** `homelog_cut_link_and_dead_node_elect_no_leader`, which is expected to fail.
