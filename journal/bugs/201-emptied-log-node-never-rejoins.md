# 201. An emptied log node does not rejoin under load

**Found by:** the first full run of `five_region_campaign.py --seed 20270108 --write-rate 5000 --search-rate 500`, on `08e2b25e`.

**How it showed:** A log node restarted with an empty disk, at about a million writes. The leader logged "changing the members" once, and nothing more about
that change. Home stayed yellow for the remaining nine minutes, two of them without writes, so the campaign injected only 43 faults. The other checks of the
audit and `bench` passed, with at most 2.4 s of lag and 1.4 s without a saved write. Seen once.

**Cause:** Not diagnosed. The first suspect is the fix of 190 (`742264bd`), which changed how a joining node is admitted.

**Fix:** None yet. Only the campaign shows it.
