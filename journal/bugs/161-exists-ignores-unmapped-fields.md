# 161. Field patterns skip unmapped fields, so `_delete_by_query` deletes documents that do not match

**Found by:** an independent model tester of the clients.

**How it showed:** With `dynamic` omitted and `seller.name` mapped, `must_not exists seller` matched, and deleted, a listing that had only
`seller.company`. OpenSearch keeps it. `multi_match` on `seller.*`, or without `fields`, silently missed it.

**Cause:** A search that named an unmapped field was refused, but patterns were checked only under `dynamic: true`.

**Fix:** An index node refuses a pattern while a live document of its shards has an unmapped field that the pattern's prefix could select
(`UnmappedFieldCheck`). That covers queries, the filters of aggregations, `_explain`, `docvalue_fields`, and highlights that do not depend
on the query's own fields. Indexing version 3 gives each document a term for each unmapped path. Earlier generations have no such terms,
so the node reads their sources, once for each segment and prefix, and caches its progress.

**Tests:** `UnmappedFieldCheckTest`, in both versions; the scripts `search_exists_ignores_unmapped_fields` and
`upgrade_indexing_version_splits_replicas`.

**Cost:** Availability: one write with an unmapped field makes a `multi_match` without `fields` fail until the field is mapped, the document
is changed, or `dynamic` is false. A source with such a field is parsed twice. In a generation of version 1 or 2, a pattern gets 504 until
the sources of a large new segment have been read. None of this was measured. An index node of 0.2.0 still answers as before.

**Rejected:** Refusing every pattern when `dynamic` is omitted: that is the default, so it would break searches whose answers are right.
Refusing only `exists` on an object leaves the missed matches. Reading the sources in every version would repeat the 504 after each large
merge. Indexing the paths in existing generations tells nothing about the documents that 0.2.0 indexed.
