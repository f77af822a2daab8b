# 113. Once its field is cached, `match_phrase` omits the best hits

**Found by:** an independent model tester of the clients.

**How it showed:** With `keyword_repeat` and a stemmer, the first searches returned the best hits, and later ones at the same
watermark none of them.

**Cause:** Every term's highest score was taken for a bound of the phrase's. Lucene counts one match per occurrence of the
first term, so if that is emitted twice at a position, the phrase is more frequent than its other terms. Without the cache
the bounds are too loose to matter.

**Fix:** Only the first term bounds the score.

**Tests:** `SearchParametersTest.keepsTheBestHitsOfAPhraseWhoseFirstTermRepeatsAtAPosition`; the script
`search_cache_drops_best_phrase_hits`.

**Cost:** Phrases are pruned less; not measured.
