# 30. The migration guide's steps lost, revived and changed data

**Found by** an independent model tester of clients and `load`.

**How it showed.** Unrefreshed writes were in neither the copy nor the replay, 1234567890123456789 arrived rounded, and a date
that OpenSearch had mapped dynamically got 400. Fields that `_source` omits were dropped in both directions.

**Cause.** The commands lacked a refresh and several options, and the mapping parser lacked `print_format`.

**Fix.** The copy refreshes its source, and keeps number literals. It fails if OpenSearch's mapping filters `_source`, and the way
back uses `ignore_mapping`. Step 1 fails on an error status. A `print_format` that equals the default, `numeric_detection: false`
and `blocks.*: false` are accepted.

**Tests.** `OpenSearchDifferentialIT`, which now compares copies by their text; the script `clients_migration_steps`.

**Cost.** None.

**Tried or considered in vain.** `--support-big-int` alone passes the script, but elasticdump's `jsonparser.js` then turns every
string that looks like a number above 2^53 into a number. Naming a field that no document has in `--big-int-fields` turns both of
its conversions off.
