# 896. `export --data-dir` stopped at a corrupt entry with exit code 0

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** One bit of the open Raft segment was inverted. The export lacked 16 of 20 saved writes.

**Cause.** `StoredEntryReader` took any invalid entry of the open segment for a tail that a power loss had torn.

**Fix.** The export fails at any invalid entry, names the file, and advises another log node. `--allow-missing-writes` exports the entries before it.

**Test.** `HomeRoleTest.exportsTheWritesThatOnlyTheLogOfACrashedNodeHolds`.

**Cost.** A tail that a power loss has really torn needs the option too.

**Rejected.** To fail only if a valid entry follows the defect: a corrupt last entry can be a saved write, and one disk cannot tell.
