# Writes that survive their leader

2027-01-08. **Decision:** a gateway resends an unconfirmed write under one request id. Each transmission names one epoch and a deadline
on that leader's monotonic clock. Raft entries carry the results as receipts, which log nodes keep only in memory.

## The problem
Killing the leader at 30,000 writes/s gave 5,000 writes a 503. Such a write could take effect at any later time, so a
client without external versions could neither retry it nor safely write the document again.

## Options
Only the chosen ones were built; the sizes are estimates.

| question | option | verdict |
| --- | --- | --- |
| Where are results remembered? | In RocksDB | Survives checkpoints, but adds a row, and later its deletion, to every request, and changes the store's format. |
| | In the entry, and then in memory | Chosen: about 7 bytes per write and 18 per request, which followers do not decode. A node that has just installed a checkpoint lacks the receipts, knows that from the attempt's `afterSeqNo`, and answers 503 as before. |
| Which results? | Only those with a record | Wrong for a partly committed bulk: in "create, create, delete", the second create would succeed when evaluated again. |
| | All through the last record | Chosen. Later operations had no effect, and simply run. |
| What is a deadline? | A wall-clock time | Depends on synchronized clocks. |
| | A duration from the arrival | Misses the time in a socket buffer or a paused leader. |
| | A reading of the leader's monotonic clock, plus the time since the gateway received it | Chosen. Every response has a reading, and an idle gateway asks for one each second. It costs one round trip after a change of leader. |

## What the model found
`models/write_resend.pml` was written after the code, and violated it at once.

| defect | counterexample | fix | flag; states |
| --- | --- | --- | --- |
| A resent request joined an expired first transmission | The second transmission commits. The deadline passes, and the leader forgets its answer. The first arrives and is queued. The third joins it, and gets 429 for a saved write. | Refuse an expired first transmission on arrival | `QUEUE_EXPIRED`; 36,939 |
| A remembered refusal outlived its truth (found while reading that trail) | Leader 1 refuses a resent request. Leader 2 commits it. The gateway reaches leader 1 again, which repeats the refusal. | Check the history before the remembered answer | `NO_HISTORY_CHECK`; 166,826 |

With both fixes it holds for three leaders: 695,717 states with three transmissions, and 7,101,624 with four.

A 429 from the transport says nothing about earlier transmissions. So once one is unconfirmed, the gateway accepts a
refusal only as a result of the leader's deduplicator, and resends after any other failure.

## On a running cluster
Three nodes on a loaded machine, 32 clients on a surviving gateway, each writing its own document; one run each.

| event | before | after |
| --- | --- | --- |
| SIGKILL of the leader | 32 of 5,785 writes got 503, and one of those was saved | 0 of 4,555 failed, and no version was skipped |
| SIGTERM of the leader | not run | 0 of 8,178 |

A gateway used to wait 1 s for an unresponsive leader, because giving up meant a 503. It now waits 300 ms. The slowest write
while the leader was paused, in four pauses of two clusters that ran side by side; the first pause met uncompiled code:

| wait | slowest write, ms |
| --- | --- |
| 1 s | 1,300; 1,492; 1,219; 1,192 |
| 300 ms | 1,457; 789; 693; 663 |
