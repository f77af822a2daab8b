# 1441. With the filter `synonym`, a stop word near the end made a word of its synonym required

**Found by** an independent model tester of clients, on real processes. It is a remainder of [1102](1102-stop-word-acronym-hides-title.md).

**How it showed.** Under the rule `it, information technology` before `stop`, "manager of IT" with `operator: and` omitted that title. OpenSearch 3.5 does too. The new test showed the same for "IT manager" in `simple_query_string`, or with a synonym of three words.

**Cause.** The filter emits no graph. It puts the further words of a synonym on the following positions, and adds positions where the text ends first. Those have no word of the text, so they did not count as a stop word.

**Fix.** If the text has such added positions, each stop word with synonyms is analyzed alone. The added positions that its synonyms reach are omitted with it.

**Rejected.** Omitting the positions whose offsets lie in a removed word. Their offsets are those of the last word of the text, whichever word the synonym belongs to.

**Cost.** One more analysis of each such stop word. Not measured.

**Tests.** `PhraseGraphTest.omitsOnlyTheStopWordsOfTheText`. `requiresTheSynonymsOfAnotherWordBesideAStopWord` guards against omitting too much.
