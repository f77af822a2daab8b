# 38. Every rebuild leaves its analyzers on the heap

**Found by:** an independent model tester of rebuilds.

**How it showed:** With a word list of 1.7 MB, each rebuild added 30 MB to every heap, until the nodes exited together.

**Cause:** A static cache kept 1,024 schemas. Each analyzer also compiled its own copy of a shared list.

**Fix:** `SchemaCache` holds the schemas of the node's newest catalog and the last one compiled, and the others only weakly.
Analyzers share their filters, except synonyms, which depend on the preceding chain.

**Tests:** `SchemaCacheTest`; the script `rebuild_schema_cache_exhausts_heap`.

**Cost:** A gateway may compile the schema of an ended generation again for a late read; not measured.

**Rejected or tried in vain:** A bound in bytes: a schema's size is hard to estimate, and evicting a current one would
compile it for each search. Soft references: they keep the heap full until it is nearly exhausted.
