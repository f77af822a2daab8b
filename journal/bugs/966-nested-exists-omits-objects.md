# 966. `exists` of an object inside `nested` omitted matches

**Found by** an independent model tester of writes, against OpenSearch 3.5. A delete by query under `must_not` removed the omitted document.

| case | cause | fix |
| --- | --- | --- |
| The object's only values are stored, but not indexed | `exists` of the nested path is one term, and skipped the checks that `exists` of a field has. | It runs them for every field, so it gets 400. |
| They are in a second level with `include_in_parent` | That parameter was ignored. | 400 |
| `exists` names a parent of the nested path | The parent is no mapping of the nested scope, so it counted as an absent field. | It equals `exists` of the path. |

**Rejected.** Marking those objects at indexing. Earlier generations would need the refusal anyway, and both mappings are rare.

**Cost.** With either mapping, `exists` must name fields instead of the object.

**Tests.** `NestedQueryTest.refusesExistsOfAnObjectWhoseValuesAreNotAllIndexed`, `NestedQueryTest.matchesExistsOfTheParentOfItsPath`.
