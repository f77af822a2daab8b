# 53. The wait for a fetch permit ignores the timeout

**Found by:** an independent model tester of extreme inputs.

**How it showed:** While a slow aggregation held the only permit, eight pages of 2 MB and a search for one hit, all with
`timeout: 1s`, got 504 after 13 s.

**Cause:** A large read blocked on a semaphore, without a timeout, and kept its search thread. Two of them occupied all
threads.

**Fix:** A read blocks for no longer than it has already run, and at most 100 ms. Then it gives up its thread, keeps its
views and its position in the queue (`LargeReadPermits`), and starts again when the permit is granted. Its timeout or
cancellation ends the wait. Beyond 256 waiting reads, the node answers 429. The permit is now held until the response is
encoded, which is when most copies of it exist. The test also showed that `ReadQueue` started no second worker for a single
read while the first was delivering a response; it now does.

**Tests:** `SearchBudgetsTest.readThatWaitsForAPermitHoldsNoThreadAndEndsAtItsTimeout`, `FetchBudgetTest`; the script
`stress_permit_wait_ignores_timeout`.

**Cost:** A read that has to wait repeats the work up to its first megabyte. Not measured.

**Rejected:** A timed wait on the thread: reads with the default timeout would still block small searches for 30 s.

**A regression of this fix:** a model tester of the change found by reading that the exception which ends a waiting attempt was
taken for a possibly corrupt file. Every wait therefore verified all files of the read's shards. It is now rethrown like an API
error, and the test above checks that no replica is verified.
