# 50. Regular expressions in one `_msearch` block a gateway's event loop

**Found by:** an independent model tester of extreme inputs.

**How it showed:** 90 items with `include: "(a?){999}"`, in 7.5 kB, made plain searches through that gateway time out. One
such expression took 4.6 s to be refused.

**Cause:** The gateway compiled expressions that it never runs, on a transport thread if the body was small. Lucene's work
limit counts the states that determinization visits, and here each had up to 999 transitions.

**Fix:** The gateway only parses an expression (`KeyPattern`), and starts and renders every `_msearch` on a worker, with a
deadline check before each item. An index node compiles all expressions of a search within 8,000,000 steps, which count
transitions and table elements, check the deadline and reserve memory. An expression whose expansion could have over
2,000,000 transitions is refused before Lucene builds it.

**Tests:** `SearchBudgetsTest.boundsTheWorkOfAllRegularExpressionsOfASearch`, which also accepts 1,024 ordinary expressions;
the script `stress_regex_blocks_gateway`.

**Cost:** Two thread handoffs for a small `_msearch`. Not measured.

**Rejected:** Dividing Lucene's limit by the highest number of transitions of a state could refuse ordinary lists of
alternatives.
