# 201. An emptied log node did not rejoin under load

**Found by:** the first full run of `five_region_campaign.py --seed 20270108 --write-rate 5000 --search-rate 500`, on `08e2b25e`.

**How it showed:** A log node restarted with an empty disk, at about a million writes. The leader logged "changing the members" once. Home stayed yellow for
the remaining nine minutes, so the campaign injected only 43 faults.

**Cause:** Ten seconds into the admission, the leader's appender for that node ended with `Failed to updateIncreasingly for nextIndex: 1099 -> 1013`. A late
acknowledgement had raised the next index while a request was being built. Ratis restarts an appender only for a member. For a joining node it just drops it,
then finds no lagging follower, and completes the change. The node was a member to which nobody sent anything.

Any exception of an appender did this. By reading, a member's restart is broken too: the leader goes on counting the old appender's match index, and
the next aborted admission removes the new appender.

**Fix:** No exception reaches Ratis's restart. The failure of a joining node's appender aborts the admission, which starts again and keeps what was copied. That of a
member's appender ends the term. A request is also discarded if the next index has moved, which leaves microseconds of that race instead of a read of the disk.

**Tests:** `AppenderFailureTest`, `FollowerAppenderTest`; the script `logfaults_failed_appender_strands_member`. The script fails the appender by a purge during a
slow read. No script forces the campaign's race.

**Cost:** A change of leader when a member's appender fails.

**Wrong guesses:** The fix of 190 had no part in it. The warning was missed twice, because its logger and its text contain neither "Ratis" nor "Raft". Counting a log's
lines by thread and logger showed it at once. The two thread dumps held only the usage text of `jstack`.

Ratis also ignores a joining node's higher term, which looked like a second way to hang. A fix for it was written and dropped: its script passed without it, because
`StatusRound.findWorkingLeader` lets no node join a leader of a lower term.
