# 1150. `local up` failed on a restored home that held writes

**Found by** the script of bug 203, on real processes. It is a regression of 0.5.0.

**How it showed.** After `restore --replace-topology`, `local up` exited with 1 after about 5 minutes, so `load` could not follow.

**Cause.** Since the fix of [350](350-reseed-before-load-revives-deleted-document.md), a region within a write hold is `red`. `LocalCluster` waited for `green`, and stopped every process after its timeout.

**Fix.** The start also ends at a gateway through which home reports a write hold. Accepting only a health with that one problem would have been too narrow: a region that has kept its data is `yellow` until `recover`, which needs the running cluster.

**Test.** `LocalClusterTest`; the set-up of `operator_move_home_lowers_watermark`.

**Cost.** During a hold, `local up` does not wait for the replicas.
