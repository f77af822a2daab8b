# 230. A region that has not switched takes an acknowledged field for absent

**Found by:** an independent model tester of rebuilds. Under `dynamic: strict`, the fix of [103](103-new-field-unwritable.md) caused it.

**How it showed:** `PUT _mapping` added `renewed`, and 100 listings were saved with it. In a current region that still served generation 1,
a `_delete_by_query` with `must_not: renewed` deleted all 100. Searches there returned such listings too.

**Cause:** Under `strict` and `false`, an unmapped field matches nothing. For `strict` that was exact only while no document could have one.

**Fix:** The gateway compiles the request against a view of the schema that compares each name with the newest generation that any region
serves (`AddedFieldCheck`). The catalog precedes the writes in the log, so a region that has such a document also knows of that cutover.

| request | gets 412 for |
| --- | --- |
| `_delete_by_query` | Any name or pattern that selects an added field, multi-field or `copy_to` target, under every `dynamic` |
| A search, count or `_explain` | The name of a field that documents may have against the served generation's `strict` |

**Tests:** `AddedFieldTest`; the script `rebuild_delete_by_query_ignores_new_field`.

**Cost:** Availability: those requests fail until the region has switched, also for a program that named the field before it existed. Meanwhile the
gateways of that region compile each search of a strict index once more, on a worker thread (not measured). A gateway of 0.2.0 answers as before.

**A gap in the first version,** which another model tester found: it asked whether home still waives `strict`. A later rebuild that hides a field ends
that (bug 223), but the documents remain. The script `rebuild_hidden_field_ends_added_field_check` shows it.

**Rejected:**
- Refusing searches as widely as deletes. Adding a field would stop every `multi_match` without `fields` in four regions, although a rebuild
  must cause no downtime. Such a search, and one under `dynamic: false`, still gets the old generation's answer, labelled as such.
- Status 503: clients and load balancers take the gateway for failed.
- Looking for the name in the request's text: a shopper's word could equal it.
- Enforcing `strict` until the last region has switched: that is bug 103.
