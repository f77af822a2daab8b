# 249. `export` omitted the changes of definitions beyond a stalled read point

**Found by** a model fixer, from what remained of [186](186-export-omits-writes-after-last-tick.md).

**How it showed.** A region's index disks were full. Its export had a later delete, but lacked a new alias and had the old `allow_recreate`. It exited with 0.

**Cause.** The rows came from the end of the relays' logs, and the definition from the read point.

**Fix.** Both come from the end of the logs. An index that was created after the read point is not searched, because that would read its predecessor.

**Tests.** Two cases of `IndexExportTest`; the script `operator_export_misses_late_definition`.

**Cost.** One more request.

**Wrong guess.** The script's first version passed without the fix. It filled the disk only once, and did not check that the stall lasted.
