# 1150. `local up` fails on a restored home that holds writes

**Found by** the script of bug 203, on real processes. It is a regression of 0.5.0.

**How it showed.** After `restore --replace-topology`, `local up` exited with 1 after about 5 minutes, so `load` could not follow.

**Cause,** by reading. Since the fix of [350](350-reseed-before-load-revives-deleted-document.md), `HealthRoutes` reports `red` at a point within a write hold. `LocalCluster` waits for `green`, and stops every process after its timeout.

**Open.** No fix has been tried. `local up` should accept a gateway whose only problem is the hold.

**Test.** The set-up of `operator_move_home_lowers_watermark` fails. There is no Java test yet.
