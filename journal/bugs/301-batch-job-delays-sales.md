# 301. A batch job delayed deletes and starved searches

**Found by** a model tester under stress.

**How it showed.** Beside 128 unthrottled bulk writers, a delete's lag had a p99 of 6.1 s. A third of the searches and of the paced writes got 429.

**Cause.** All writes shared one round-robin queue and one limit. The writer with the most connections won the queue, the limit kept a backlog of 1.3 s
in the region, and nothing told home that searches were waiting.

**Fix.** Two [admission classes](../admission-classes.md). That entry has the options, the wrong guesses and what remains.

**Tests.** `BatchJobSimulationTest`: a p99 of 2.1 to 3.7 s before, and 0.5 s now. `WriteClassifierTest`, `LowPriorityTest`, and `bench --batch-writers 128`.

**Cost.** Beside other traffic a job is slower, and can get 429 where it did not before.
