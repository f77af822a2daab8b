# 35. One write halts two log nodes

**Found by:** an independent model tester of the home log.

**How it showed:** The pattern `\R+` overflowed a worker's stack, and the errors of a bulk made a Raft entry of 20 MB. The
resend then halted the next leader.

**Cause:** Only `RuntimeException` failed a write, and the reasons in a receipt had no bound.

**Fix:** A stack overflow gives that write 400, also in a dry run and in `_analyze`. A reason keeps its first and last 512
characters. A record that would not fit an entry together with its receipt gets 400. Aliases, nodes and settings could
outgrow an entry too, so no request may raise the catalog above 12 MB.

**Tests:** `ExpensiveWriteTest`; the script `homelog_one_write_halts_every_leader`. The two size checks have no test of their
own.

**Cost:** Long reasons lose their middle.
