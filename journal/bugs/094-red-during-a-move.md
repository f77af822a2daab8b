# 94. Health is red while an only copy moves and answers

**Found by** an independent model tester of the operator's tools.

**How it showed.** During a drain, 9 of 32 samples were red, beside complete answers.

**Cause.** Health looked only at the nodes on which the catalog places a shard. The previous holder answers until they do.

**Fix.** Any node that holds the point makes the shard available. The region is yellow meanwhile.

**Tests.** `ShardHealthTest.countsAShardAsAvailableIfAnyNodeCanAnswerAtThePoint`, and `operator_health_red_during_move.py`.

**Cost.** None.
