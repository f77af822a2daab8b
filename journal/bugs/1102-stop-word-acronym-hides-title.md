# 1102. The synonym of a stop word was required in place of the query's own word

**Found by** an independent model tester of the fixes of searches, on real processes.

**How it showed.** Under the rule `it, information technology` or `it, tech` before `stop`, "IT manager" with `operator: and` omitted the title "IT manager". 0.4.0 does too.

**Cause.** A path of only removed tokens was dropped, which made the other paths mandatory. A synonym of one word shares its edge with the removed token, so that removal was not even noticed.

**Fix.** The text is also analyzed without its synonym filters. A section of the graph in which that leaves no token is a stop word: where words can be required, and in a phrase, it is omitted, unless the text has no other section.
`simple_query_string` analyzes each word separately, so it omits such an operand beside required ones. The filter `synonym` follows the same rule, unless the field indexes synonyms too, which makes them exact.

**A wrong first fix.** It made every section with a removed path optional, also where the stop word was only a synonym. "information technology manager" then matched every manager, as its phrase already did in 0.4.0. That path is now dropped.

**Rejected.** Marking tokens with an attribute to see which ones survive. A second synonym filter replaces tokens, which would look like a removal.

**Cost.** A text with synonyms is analyzed four times instead of twice, if a filter removes tokens after them. Not measured. The omitted synonyms do not add to the score.

**Tests.** `PhraseGraphTest.doesNotRequireTheSynonymsOfAStopWord`, `omitsOnlyTheStopWordsOfTheText` and `requiresTheSynonymOfAStopWordThatIsIndexedWithIt`.
