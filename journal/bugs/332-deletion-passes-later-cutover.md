# 332. The deletion of one index moved the read point past a later cutover of another

**Found by** the simulation, in seed 4019394 of 20,000.

**How it showed.** An index node was partitioned. Before it timed out, one index was deleted, and then another cut over to a generation with a shard on that node. The point passed both changes, and that index answered 503 (I8).
No answer was wrong.

**Cause.** A deletion justified every later tick, and the relays chose the newest. In the seed, the deletion was at position 710, the cutover at 719, and the point moved from 694 to 724. The old generation held 718, where
the deletion is visible and the index could still answer.

**Wrong guess.** That `CutoverChecker` only lacked a case for deletions, because the run passes without that assertion. The held ticks show that the 503 was avoidable. The checker is unchanged.

**Fix.** `CandidateSelector` prefers any tick that an index holds. Failing that, it takes the first tick after the deletion.

**Test.** `RecoveryScenarioTest.deletionOfAnotherIndexDoesNotPassALaterCutoverToALostShard`.

**Cost.** Several deletions take one step of the point each while no index advances.

**What remains.** A deletion after such a cutover still passes it, as documented. The checker accepts that because the deleted index has held a tick since the cutover. It would object if that index had a full disk.
