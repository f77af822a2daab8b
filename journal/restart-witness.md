# Restarting while another node is dead

2027-01-08. **Decision:** log nodes and relays note their promises in `/dev/shm`, and use that witness only when a peer does not answer.
A witness is valid only under the newest incarnation number that the peers have stored.

## The problem
The [restart rule](log-node-restart.md) treats every disk as possibly old, and so needs every peer. With one of three log
nodes dead, a crash of another stopped all writes. Four of five killed log nodes elected no leader, and two of three
relays in a cut-off region served no read.

## Options
| option | verdict |
| --- | --- |
| Trust a majority of the disks | Loses writes: `MAJORITY_ROUND` in the model. |
| Four of five without a witness, with floors for each silent peer | Safe for one old disk only. With two old disks and the third holder down, no rule can see the loss, and waiting survives it. Not built. |
| A counter of starts | Misses a disk that is rolled back within the last run, which is what the old-disk tests do. |
| A file on a second disk | Survives a reboot, but adds a sync to every commit, and a snapshot of the machine rolls it back too. Not built. |
| The highest promise, in shared memory | Chosen. |

A log node takes its witness as its floors, instead of comparing it with its disk. That is less code, and an old disk can
then still vote for a peer that has the log. A relay only compares: a witness that outlived a wiped region would otherwise
put a position of another history into the register.

A leader notes an entry when it commits it, not when it appends it. A killed leader usually has appended entries that never
reached its disk, and that floor could be out of every survivor's reach.

## A witness on an earlier machine
The first version was wrong in one case, and only documented it. A node runs on machine A, then on B, and returns to A with the disk that it had there.
That disk and A's witness agree, and both lack B's promises. With one peer down, a log node voted again, and a region's read point fell from tick 59 to 29
(`rejectsTheWitnessOfAnEarlierMachine` in `LogRestartTest` and `RelayReplacementTest`).

| option | verdict |
| --- | --- |
| Store the machine's identity on the disk | The old disk names the old machine. |
| Let a witness expire | A start on B would have to wait as long as the slowest restart on A may take. |
| An incarnation number on every vote and acknowledgement | It needs fields in Ratis's messages, and the check is needed only once, at the start. |
| An incarnation number in the status rounds | Chosen. |

A log node keeps its member id without a witness only after hearing every member, so every member can store the new number, and any majority
knows it. That costs one more round, and only after a reboot. A new member id needs no number: the old id's witness is still right for the old id.
A member that has just joined could have missed a number, so a recovery ends with one more round with a majority. The model does not cover that step.

Relays already had incarnation numbers, which both peers store in a merge. A relay now writes no witness before a merge on that machine.
**One case remains, and no protocol removes it.** A relay may take its floor from home while a peer is down. So the relay on B, the
second relay and home can publish points, and the relay on A and the third relay can resume. These two sets share no process. Closing the case
would stop a region's reads either when one relay is dead and another reboots, or when two of three restart in a cut-off region. Both are far more likely than
a move, a return with the old disk, one peer down throughout, the other down afterwards, and a cut link. The last condition is new: home's floor now
takes precedence over the witness, which waits 2 s for it.

## What the models show
| configuration | states |
| --- | --- |
| Three log nodes, two restarts, one old disk, witnesses lost at will | 19,841,673; holds |
| Five log nodes, one restart | 25,650,623; holds |
| Without the terms, the acknowledgements, the leader's commits, or the floors of an earlier recovery | violated after 6,288; 134,968; 122,818; 6,875 |
| A log node moves between two machines | 2,541,906; holds |
| Without the incarnation number, or without asking a majority for it | violated after 184,372; 176,963 |
| A relay returns to an earlier machine | 7,322,169; holds |
| Without the incarnation number, or without a merge on the second machine | violated after 608,406; 1,942,150 |

## On a running cluster
One of three log nodes was killed, and another killed and restarted; one run each, on a loaded machine. Before, a write got 503 after
its timeout of 45 s. With the witness it was saved 4.8 s after the start.
