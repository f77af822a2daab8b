# 36. One document's analysis stops all writes

**Found by:** an independent model tester of large inputs.

**How it showed:** With four documents under 1 MB, a write to another index got 503 after 20 s.

**Cause:** Only the tokens at the end of a chain were counted, after an unbounded check of their lengths. Several of Lucene's
filters are quadratic, and a regular expression can backtrack without reading. The sequencer takes its slices in order, so
every write waited.

**Fix:** `AnalysisBudget` gives a document 250,000,000 steps, which depend on the input alone. A meter after the tokenizer
and after each expanding filter charges for the following filters before they run. `HtmlScanCost` follows the scans of
`html_strip` in one pass. An empty lookahead before each zero-width element makes a pattern ask for the text's length, which
is counted. Malformed values, date formats and templates are charged too.

On the sequencer's threads a document gets 256 steps per byte, and at most 8,000,000. Beyond that its request leaves the
queue, other threads run and record the checks (`SourceChecks`), and the request returns with their results.

**Tests:** `AnalysisLimitsTest`, `ExpensiveWriteTest`; the script `stress_slow_analysis_stops_writes`: the other write took
0.01 to 0.04 s, and the three refusals that were noted 0.4 to 1.7 s. Two one-off fuzzers: 459,012 random patterns matched
alike with the lookaheads, and of 9,785 repeated HTML fragments of 40 kB that were estimated as linear, the slowest took 15
ms.

**Cost:** Not measured. Custom analyzers make at least one more call per token. Documents over about 8 kB with `html_strip` are analyzed once more at home. The expensive documents of one request are checked by one thread. New
definitions cannot use the flag `x` or `\c\` in a pattern. Bugs 135 and 141 revised this fix.

**Rejected or tried in vain:** A time limit: replicas would disagree. Taking slices out of order: small requests share a
slice with the slow one, and a bulk occupies every worker. Charging `html_strip` the rest of the text for each `<`: that
refuses ordinary pages. The fuzzer found that `\c\Q` defeats the pattern lexer.
