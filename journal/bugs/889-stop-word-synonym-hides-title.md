# 889. A synonym that begins with a stop word hid the titles with its own words

**Found by** an independent model tester of public bug reports, on real processes.

**How it showed.** After the rule `the wardrobe, closet`, a search for "the wardrobe" found only "closet". OpenSearch does the same.

**Cause.** `stop` removes the first edge of one branch of the token graph, and the rest of that branch is then unreachable. A lost last edge can join two branches.

**Fix.** If an analyzer removes tokens after a graph filter, the query text is also analyzed up to that filter. If a branch has lost its first or last edge, `RestoredGraph` puts the removed edges back as empty terms, which become gaps of each path.

**Rejected.** Repairing the filtered graph alone: the rules "x the, the y" and the path "x the y" leave the same tokens. Refusing such rules would have refused brands such as "the north face".

**Cost.** A query text under such an analyzer is analyzed three times.

**Test.** `PhraseGraphTest.findsSynonymsThatBeginOrEndWithAStopWord`, with five kinds of query.
