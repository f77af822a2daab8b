# 177. A leader whose transport thread is blocked keeps leading

**Found by** the model that fixed bug 42, which asked why the region had not gone on without the deadlocked node.

**How it showed.** A debugger suspended the leader's transport thread for data. No write was saved for all 10 s observed.

**Cause.** Heartbeats have a thread of their own, and Raft has its own threads and connections. Both reported a healthy node.

**Fix.** `ThreadWatchdog` keeps an empty task in the queue of each transport thread. A thread is blocked once that task has waited
for 1 s in which the thread used no CPU time, or for 30 s in any case. The node logs the stack, and stops its control lane until the
task has run. To the others it is then a paused node, which every role already handles. A leader also abandons its term.

Ending the process was rejected: a wrong verdict under a load that all nodes share would stop them all.

**Tests.** `NettyTransportTest.countsAsPausedWhileAThreadIsBlocked`, and `partition_blocked_transport_thread.py`, also with
`--control-lane` and `--relay`. Only the script covers the leader's part.

**Cost.** One thread, and five wake-ups a second for each transport thread. A thread that waits for 1 s, for example on a
blocked standard error, takes its node out of service meanwhile. A deadlocked node stays out until it is restarted.
For the event loops of the roles, see bug 236.
