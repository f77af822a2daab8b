# 469. One log node with an abandoned disk began a write hold

**Found by** an independent model tester, in one run of the script of [129](129-abandoned-disk-rejoins.md), `homelog_newer_disk_after_rollback_loses_writes`.

**How it showed.** Roll back all disks of a cluster with one region, save a write, and stop it. Give one log node its `log` directory of the abandoned history, and start all three.
Writes got 429 for the script's 40 s, although no relay had kept a lost write.

**Likely cause,** by reading: that of [401](401-hold-returns-after-resume-writes.md). The abandoned node is a source that conflicts with the relays before their first probe of home has succeeded.

**Fix.** That of 401, with which the script passed once. It has no Java test of its own.
