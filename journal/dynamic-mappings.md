# Dynamic mappings

2027-01-08. **Decision:** `dynamic_templates` and `dynamic: true` are accepted, and add no field. A search that names an unmapped field, or
whose pattern could select one, gets 400. A template's `copy_to` applies. `PUT /{index}/_mapping` adds fields by a rebuild.

## The problem
Searchkick, Magento and Shopware all send `dynamic_templates`, so each got 400 before its first document. Their sources showed further
refusals behind that one: an empty `_routing` (Searchkick); a mapping that follows the creation of the index, `store: true`,
`docvalue_fields` of `_id` and `_score`, and `extended_stats` (Magento); `nested`, `dynamic: true` and `_source.includes` (Shopware).

## Options
None of the rejected ones was built.

| option | why not |
| --- | --- |
| Home extends the mapping in the total order, as OpenSearch does | It would be exact. But a generation's schema would change under its writers, backfills and cached plans, and every new field would send the whole catalog to every region. |
| A write with a new field starts a rebuild | One document could cost hours of CPU in five regions, and Magento has two such fields for each category. |
| Index each value by its template, without recording the field | A query cannot know whether `price_0_1` is a string or a number, and documents can disagree. |
| Reject documents with an unmapped field, like `strict` | Every search would be exact. But Shopware writes price fields that only scripts read, and the Magento client that we read ignores the errors of bulk items, so products would vanish silently. |
| Ignore the templates, like an omitted `dynamic` | Silently wrong in two ways: Searchkick's default search is `*.analyzed`, and Magento's template copies unmapped strings to `_search`. |
| **Save the document, and refuse what could be incomplete** | The shop has to list the fields that it searches. Copying the mapping from its OpenSearch does that. |

Refusing every search of `_search` would have refused all of Magento's quick searches, so the copy is implemented. It needs no state,
because the target is mapped.

Applying `_source.includes` to every response also truncated the documents of `tidemark export`, which a review noticed. It now asks for
the stored source.

An index that omits both `dynamic` and the templates still expands a pattern to its mapped fields, as 0.1.0 documented.

`PUT /{index}/_mapping` gets 409 while a generation is kept for a rollback, because its rebuild would delete that generation.
