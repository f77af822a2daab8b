# 938. ICU sets escape the step limit, and stall every index for 14 s

**Found by** an independent model tester, on real processes.

**How it showed.** ICU sets escape the step limit, and stall every index for 14 s.

**Cause,** by reading. `IcuComponents` charges no steps for a set, and `LuceneWriter.dispatchRecord` compiles in the apply path.

**Open.** No fix has been tried yet.

**Test.** `stress_icu_definition_stalls_region`, which is expected to fail.
