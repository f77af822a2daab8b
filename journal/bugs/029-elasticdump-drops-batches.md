# 29. The documented elasticdump copy dropped batches after a link cut

**Found by** an independent model tester of clients and `load`.

**How it showed.** 59,000 of 60,000 documents arrived, with `dump complete` and exit code 0.

**Cause.** A bulk whose items fail has the status 200, and by default elasticdump only prints such items.

**Fix.** The guide's commands have `--ignore-es-write-errors=false`, so the copy fails, and the guide says how to repeat it.
`ElasticdumpCopy` now reads its commands from the guide.

**Tests.** `OpenSearchDifferentialIT`, in which a copy onto a deleted id must fail; the script
`clients_elasticdump_outage_drops_documents`.

**Cost.** An outage ends the copy.

**Tried or considered in vain.** A 503 for a bulk whose items all failed would not cover one that fails in part, and OpenSearch
answers 200 too.
