# 1102. The synonym of a stop word is required in place of the query's own word

**Found by** an independent model tester of the fixes of searches, on real processes.

**How it showed.** Under the rule `it, information technology` before `stop`, "IT manager" with `operator: and` omitted the title "IT manager". 0.4.0 does too.

**Cause.** A path of only removed tokens was dropped, which made the other paths mandatory.

**Fix.** Where words can be required, such a section is omitted like a stop word, unless the text has no other.

**Open.** A synonym of one word, as in `it, tech`, shares its edge with the removed token, so the removal is not noticed. That needs the tokens right after the removing filter, to compare by term.

**Test.** `PhraseGraphTest.doesNotRequireTheSynonymsOfAStopWord`; `stillRequiresTheOneWordSynonymOfAStopWord` is the expected failure.
