# 55. `collapse` refuses a small page with 413

**Found by:** an independent model tester of search.

**How it showed:** With 40 sellers of 2,000 consecutive listings each, a page of 24 hits claimed 240 MB.

**Cause:** Each round found one group among up to 2,000 whole hits, and the memory and fetch bytes of all rounds added up.

**Fix:** Later rounds return only ids and values, and only the largest of them counts against the memory. One last search
fetches the hits of the page. A first round with `from`, or of over 200 hits, omits the sources too.

**Tests:** `TopHitsTest.collapsesLongRunsWithinTheMemoryOfOneRound`; the script `search_collapse_exceeds_limits`.

**Cost:** One more round if the first does not fill the page; not measured.
