# 133. A new field of a strict mapping leaves documents unindexed on replicas of 0.2.0

**Found by:** an independent model tester of the fix of bug 103.

**How it showed:** During a rolling upgrade, a region of 0.2.0 returned 20 banned listings under `must_not`.

**Cause:** That fix let home accept a field that the old generation forbids. Only the new build skips just that field. The
fixer had seen this, and had only written an upgrade note.

**Fix:** Nodes announce a feature version in their gossip. The leader relaxes `strict` only once every index node has
announced it. A node repeats its gossip each second with a log node that it has not reached.

**Tests:** `RebuildTest.acceptsANewFieldOfAStrictMappingOnceARegionServesIt`; the scripts
`upgrade_strict_field_unindexes_document` and `rebuild_put_mapping`.

**Cost:** One more component in two messages. The versions were at first only in memory; see bug 103.

**Rejected or tried in vain:** Refusing mixed builds: every upgrade would need a full restart.
