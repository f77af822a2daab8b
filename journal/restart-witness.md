# Restarting while another node is dead

2027-01-08. **Decision:** log nodes and relays note their promises in `/dev/shm`, and use that witness only when a peer does not answer.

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

The witness is the last resort because it is wrong in one case: the node has run on another machine since. Using it only
when a peer is silent makes that case need a second fault.

## What the models show
| configuration | states |
| --- | --- |
| Three log nodes, two restarts, one old disk, witnesses lost at will | 19,841,673; holds |
| Five log nodes, one restart | 25,650,623; holds |
| Without the terms, the acknowledgements, the leader's commits, or the floors of an earlier recovery | violated after 6,288; 134,968; 122,818; 6,875 |

## On a running cluster
One of three log nodes was killed, and another killed and restarted; one run each, on a loaded machine. Before, a write got 503 after
its timeout of 45 s. With the witness it was saved 4.8 s after the start.
