# 1550. Two scripts with a repeated parameter exhausted the leader's heap

**Found by** an independent model tester of the fix of [880](880-replay-keeps-outdated-content.md), which caused it, on real processes.

**How it showed.** A bulk of two scripts, each assigning one parameter of 1.9 MB to 32 fields, ended log nodes with a heap of 512 MB, and stopped other writes for 30 s.

**Cause.** The check for partial points merged all operands into one growing array, before any limit and on a thread of the sequencer.

**Fix.** The repeated uses of parameters may total 1 MiB. The checks that need no document go through `SourceChecks`, which defers a script whose statements copy over 256 KiB.

**Tests.** `ScriptedUpdateTest.refusesTheRepeatedUseOfALargeParameter`, and the script `writes_repeated_parameter_ends_leaders`.

**Cost.** A script that repeats more gets 400, also under a raised `limits.max_document_bytes`.
