# 1724. Node's `helpers.bulk` fails with its default options while searches queue (open)

**Found by** an independent model tester of clients, on real processes, in three of three runs on overloaded cores. Without the searches, three of three passed.

**How it shows.** Slow searches in another region limit low-priority writes to 2,000 per second. The helper keeps five bulks of 25,000 listings in flight, and waits 30 s for each. Its bulks time out four times, and the job fails visibly.
With a heap of 512 MB, one run ended with a 429 for memory instead. No confirmed write is lost. The promise is that a bulk job needs no throttle (WR-29).

**Cause,** by calculation: 125,000 listings take 62 s at that rate. Each part of a bulk has its own `timeout`, so nothing bounds the whole request, and the client repeats it from its first item.

**Open.** No fix has been tried. The tester proposed to answer a bulk's remaining items with 429 before 30 s. That alone is no fix, because the helper repeats an item only three times. It would also end the long bulks of clients that do wait.

**Test.** `clients_bulk_helper_times_out_beside_searches` is expected to fail.
