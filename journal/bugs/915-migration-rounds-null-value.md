# 915. The migration guide rounded a large `null_value`

**Found by** an independent model tester of clients and connectors, on real processes.

**How it showed.** A `null_value` of 2^53 + 1 became 2^53, so a `term` query missed documents.

**Cause.** jq 1.6 reads numbers as doubles.

**Fix.** Both directions edit the definition with Python, whose integers are exact. Requiring jq 1.7 would have left the default of Debian 12 silently wrong.

**Cost.** The guide needs `python3`.

**Test.** `MigrationGuideTest`, which runs the guide's commands.
