# 480. A restore with `--replace-topology` reset the voting sets of surviving regions

**Found by** reading the restore after votes had begun to move without an operator. It was not reproduced on processes.

**How it showed.** The backup had the voters `eu-4`, `eu-2` and `eu-3` at version 5. The restored catalog named `eu-1`, `eu-2` and `eu-3` at version 0. Relays keep the
higher version, so until a re-seed, home and the region's index nodes would use other voters than its relays.

**Cause.** The configuration's topology replaced the backup's whole, and it has no voting sets.

**Fix.** The restore keeps each stored set whose relays the configuration has in that region. Giving the first three relays a higher version instead could change several voters at once.

**Test.** `BackupTest.keepsTheVotingSetOfARegionWhoseRelaysTheNewTopologyHas`.

**Cost.** None at run time.
