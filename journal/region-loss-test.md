# An independent test of log regions, moves of home and lost nodes

2027-01-09. An independent model read the code, and aimed faults at real processes. `audit --url` recorded the clients at 100 to 200 writes/s, with continuous rebuilds,
256 kB of Raft retention and 512 kB of channel retention. Each scenario ran once.

**Found:** [500](bugs/500-spares-elect-second-leader.md) and [501](bugs/501-second-home-is-never-fenced.md), both from reading, and shown with single requests. Spares are the first former members that keep running.

| tried in vain | saved writes | reads |
| --- | --- | --- |
| 2+2+1: home is cut off and killed, and returns with one old and one empty log disk; home receives nothing; the target of a move is cut off, in both directions and in one | 20,368 | 23,065 |
| 2+2+1: five cuts of home of about 5 s; home sends nothing; it is destroyed during a move, the third region's log node reboots, and home returns empty | 8,456 | 11,466 |
| 2+2+1: a cut-off home is removed, and the leader killed at once; the removed region returns; another log node reboots with a disk that still lists it | 5,914 | 5,438 |
| Home only: a cut at the end of a move; one spare returns old and one empty; a move back is cancelled; all six log nodes reboot during the next | 12,597 | 10,748 |
| Four zones of one node: a replaced voter returns old, empty or from a pause, and votes again; a second node is lost; all voters reboot | 14,790 | 7,161 |

No audit found a violation. A write that was sent after the leader's region was cut off took 1.4 to 3.3 s.

**Wrong guesses.** A removed region's second log node does not break the removal of its first: the Raft configuration keeps its address. Restored spares that reach another region learn the topology before they elect.

**Not checked.** Two clusters shared eight overloaded cores, so the audits ran with `--max-lag 0s`, which judges neither the 3 s of lag nor that a cut-off region answers. Writes paused for up to 6 s
without a fault of a voter; the logs show handovers of slow leaders. Not tried: flapping once a second, TLS, mixed versions, a restore, and a zone of several nodes.
