# 373. An index with a lost shard moved the read point past the cutover of another

**Found by** an independent model tester, who ran the scenario of [332](332-deletion-passes-later-cutover.md) on real processes.

**How it showed.** An idle region had two index nodes. One held the only copy of a shard of `reviews`, and of shards of a ready generation of `listings`. That node was paused, a third index was deleted, and the cutover was allowed.
Both remaining indexes then answered searches with 503, although the old generation had a live copy. No answer was wrong.

**Cause.** An index counted as holding a tick if its live shards did. `reviews` had a second shard on the live node, so the point passed the cutover for an index that answered no search. The test of 332 gave it one shard.

| `reviews` | deletion | count of `listings`, before | after the fix |
| --- | --- | --- | --- |
| One of two shards is lost | yes | 503 | 200 |
| One of two shards is lost | no | 503 | not run |
| Its only shard is lost | yes | 200 | not run |
| Its only shard is live | yes | 503, as documented | 503 |

Each cell is one run on real processes.

**Wrong guess.** That the live replicas held no tick between the deletion and the cutover. Neither the deletion nor the real processes mattered.

**Fix.** In `CandidateSelector`, an index with a lost shard moves the point only if no other index would be passed. A restored index already had that rule. It also protects an index with a full disk.

**Tests.** `RecoveryScenarioTest.deletionOfAnotherIndexDoesNotPassALaterCutoverToALostShard` with two shards; `PASS_FOR_LOST_INDEX` in `models/point_advance.pml`, which has the full disk.

**Cost.** Gets from the live shards of the incomplete index turn stale while the point stays for another index. They were fresh before.

**What remains.** By reading, replicas that are behind skip ticks. If all skip those between a deletion and such a cutover, the first candidate after the deletion follows both.
