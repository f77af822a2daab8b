# 870. An update gave a `rank_feature` a second value

**Found by** two independent model testers, of writes and of search features, on real processes.

**How it showed.** Two fields had `copy_to` one `rank_feature`. The document had one, and an update added the other. It got 200, every replica stored the document unindexed, and a delete by query with `must_not` removed it.

**Cause.** Home validated only the patch, because a top-level member had always been valid or not by itself. The rule of one value per document came later, and holds across members.

**Fix.** The shortcut now needs a proof from the mappings: `SourceMappings.hasIndependentMembers` lists the field classes that take any number of values, and every target of a `copy_to`, a multi-field or a template must be
one of them. Any other index, including one with a future type, validates the merged source.

**Cost.** On such an index, each partial update that is no attribute update parses the whole source once more. Not measured. A document that 0.4.0 saved with two values stays unindexed until it is written with one.

**Rejected.** Always validating the merged source. It would refuse every update of a document that is deeper than a lowered `limits.max_nesting_depth`.

**Tests.** `PartialUpdateTest.refusesASecondValueOfARankFeature`, and `UpdateShortcutTest`. That test draws 200 histories of 60 steps over every field type, with `nested`, copies, templates, rebuilds and changes in place. It resolves each write with
and without its shortcuts, and compares the result with the fields that a replica indexes. On 0.4.0 it reports 288, 870, 873 and 876 to 879 by itself. Its first version missed 873, because a rebuild too rarely added just a `copy_to`.
It draws no query types: home sees only field names, and `QueryFields` takes a type that it does not list for one that reads every field.
