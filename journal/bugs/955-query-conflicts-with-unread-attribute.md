# 955. Four query types made every increment a conflict

**Found by** an independent model tester of writes, on real processes.

**How it showed.** `_update_by_query` with `rank_feature`, `more_like_this`, `knn` or `script_score` ended with 409 while another client incremented a counter that the query did not read.

**Cause.** `QueryFields` takes a type that it does not list for one that reads every field, and these four came later.

**Fix.** It collects their fields, those of a `knn` filter, and those among the variables of a compiled script. `more_like_this` without `fields` has default fields, and still reads all.

**Cost.** None.

**Test.** `QueryFieldsTest.findsTheFieldsOfEveryClause`.
