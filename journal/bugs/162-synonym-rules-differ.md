# 162. Synonym rules pass through earlier synonym filters

**Found by:** an independent model tester of the clients.

**How it showed:** After `trainers, boots => shoes`, the rule `trainers => sneakers` made `sneakers` match boots. Two lists with a common
word, or a rule with an accent after `asciifolding` with `preserve_original`, got 400.

**Cause:** The rules were analyzed by all preceding filters. OpenSearch's `getSynonymFilter` omits synonym filters, and folds without the original.

**Fix:** Indexing version 3 does the same. It also splits a string as `articles` or `protected_words` at its commas, which had the same
kind of difference. Release 0.2.0 accepts any version and would index by version 2 ([135](135-step-limit-splits-replicas.md)), so the leader
uses 3 only once every node has announced its feature version, or a generation already has it. Until then, a definition that newly depends
on these rules gets 503, so that a new cluster with an unreachable node does not silently get the old ones.

Of the tester's further differences, three are OpenSearch silently ignoring its input (`synonyms` as a string, `#tag`, `_cjk_`). The
`thai` analyzer has corrections that OpenSearch's older Lucene lacks, and the stemmers were already refused by name. `docs/compatibility.md` lists them.

**Tests:** `IndexingVersionTest.analyzesTextInVersion3`, `RebuildTest.usesIndexingVersion3OnceEveryNodeHasAnnouncedItsFeatureVersion`; the
scripts `search_synonym_rules_differ` and `upgrade_indexing_version_splits_replicas`.

**Cost:** An existing generation keeps the wrong rules until it is rebuilt. For a node of 0.2.0 that joins later, see
[209](209-old-node-joins-late.md).

**Rejected:** Deciding by the announcements alone: a node that has been added but has not started would return a rebuilt index to version 2.
