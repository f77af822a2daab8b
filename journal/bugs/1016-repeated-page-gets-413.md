# 1016. A page of changes under `max_lag` got 413

**Found by** an independent model tester of clients, on real processes.

**How it showed.** One consumer asked for a page of 8 MiB with a `max_lag` near the region's lag, and its request reserved 141 MB.

**Cause.** The read was repeated whenever the lag had grown, and each discarded page kept its reservation.

**Fix.** Each new page of a request releases the memory of the previous one (`PageReservation`). It costs nothing.

**Tests.** `PageReservationTest` covers the class, and `ChangePollTest` its use. Without the fix, the latter gets the 413.
