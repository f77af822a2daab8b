# 445. A filter on a boolean missed hits once its grouped copy was built

**Found by** the first run of `ShardEquivalenceTest`. No release has it.

**How it showed.** With all access paths forced, `{"term": {"sold": false}}` found nothing in any segment that had a copy.

**Cause.** The planner reads a grouped copy by the field's code. The builder grouped by code only for keywords, and took every other field for a geo point.
A boolean has numeric doc values, so all its rows were in one cell.

**Fix.** A field with numeric doc values and terms has the type of a keyword: a boolean's values are the ordinals of its two terms.

**Rejected.** Leaving booleans to their postings. A rare value, such as a flag on promoted listings, gains from a copy as a category does.

**Test.** `RowPlanningTest.findsABooleanInItsGroupedCopy`, and `ShardEquivalenceTest`.

**Cost.** None.
