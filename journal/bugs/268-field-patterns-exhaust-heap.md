# 268. Field patterns expand to millions of clauses, and exhaust a gateway's heap

**Found by:** a model that reproduced a lead of the list on real processes.

**How it showed:** Six concurrent searches with 4,000 `exists` patterns over 990 fields ended a gateway of 1 GB. With 2,000 empty `multi_match` queries each, they took 8 s under a timeout of 1 s.

**Cause:** `QueryBudget` counted a pattern as one query, however many fields it selected. An empty text adds no terms either.

**Fix:** The `exists` queries and `fields` lists of a search may select 32,768 fields in all.

**Tests:** `SearchBudgetsTest.limitsTheFieldsThatPatternsSelect`; the script `stress_field_patterns_exhaust_heap`.

**Cost:** A search beyond that gets 400, even if Lucene would have merged its equal clauses.
