# 103. A cut-off region makes a new field unwritable

**Found by:** an independent model tester of rebuilds.

**How it showed:** Under `dynamic: strict`, `PUT _mapping` was acknowledged, but writes with the field got 400 while another
region was cut off.

**Cause:** Home checked each write against the generation of that region too.

**Fix:** Once a region serves a newer generation, home no longer enforces `strict` for an older one, unless it is kept for a
rollback. A replica now indexes the mapped fields of such a document. It still reports the violation, which fails a rebuild.

**Tests:** `RebuildTest.acceptsANewFieldOfAStrictMappingOnceARegionServesIt`, `BufferSegmentTest`; the script
`rebuild_put_mapping`.

**Cost:** The first version was wrong beside replicas of 0.2.0 (bug 133). It also let a rollback return to a generation that rejects
saved documents (script `rebuild_put_mapping_gaps`). Now the generation before a rebuild is exempt only if that rebuild just adds
fields, and its rollback then gets 409. A value that only a widened type can hold still waits for the last region, which could not index it.

**Rejected or tried in vain:** Acknowledging only after every region has switched: one outage would block all mapping
changes.

**After a restart of home** the bug returned, because the feature versions of bug 133 were only in memory. Log nodes now store them in
`node.features`, and pass them to each other, so a replaced log node knows them too. Tests: `TopologyGossipTest`, and the script
`rebuild_new_field_after_home_restart`. This costs one small file and one component of a message. Keeping them in the catalog would have changed four formats.
