# 1500. Normal writes waited behind a job, without a timeout, for a reserved document

**Found by** reading the fix of [1200](1200-alias-move-leaks-reservation.md), and reproduced on a simulated home. The fix of [1000](1000-counter-starves-deferred-update.md) had caused it, and no release had it.

**How it showed.** A low-priority update reserved its document for a check of 200 ms, and a normal increment of that document took 684 ms. Beside a check that waited for 60 s, an increment had no answer after `write.queue_timeout`.

**Cause.** After its check, the owner returned to the end of its flow's low-priority queue, and kept the reservation. Only the release resumed a waiter.

**Fix.** The reserved operation of a low-priority owner gets a slice at once, charged to the guaranteed share. A waiter leaves when it is cancelled or overdue, and gets 429.

**Rejected.** Letting normal writes ignore such a reservation: a counter would starve the job's update again.

**Cost.** One timer per waiter every 20 ms. A normal write still waits for the check itself.

**Tests.** `LowPriorityTest.keepsNoNormalWriteBehindTheLowPriorityQueueThroughAReservation`, `ExpensiveWriteTest.refusesAWriteThatWaitsForAReservedDocumentBeyondTheQueueTimeout`.
