# 922. Script errors gave a `write` key the value of a hidden number

**Found by** an independent model tester of access control, on real processes.

**How it showed.** `reserve_price += N; missing_field += 1` always fails, and its reason told whether the first statement had overflowed. 21 requests yielded the value, and saved nothing. The result `noop` confirmed a guess of a hidden string.

**Cause.** The errors quoted no stored value, but named the statement and the problem. Only those of validation were redacted.

**Fix.** `HiddenValueGuard` gives one error for every 400 of a script that reads a hidden path, including those of validation, whose type would tell that no statement had failed. An update that supplies a hidden value never reports `noop`.

**Cost.** Such an error names no field. A repeated update of a hidden field is saved as an attribute update.

**Open.** The status still differs: `x += N; x -= N` gets 400 on an overflow, and otherwise succeeds and raises `_version`. A key with the role `write` can bisect a hidden number that way.
Unbounded integers would not close that, because a mapped type has a range too, and `limits.max_document_bytes` reveals the length of a result. Only refusing every increment of a hidden field to that role would, which ends hidden counters for
the programs that have them. That was not built.

The change feed still confirms one guess, as a second tester saw once, by hand: the right guess of a hidden string of 80 bytes appears as `op: update`, and a wrong one as `op: index`. A wrong guess overwrites the value, as it did with `noop`.
No test shows this yet. By the code, the 400 for [a null at a visible unmapped path](1110-cleared-path-error-confirms-hidden-value.md) also tells that a dotted key continues it, even if that key is hidden.

**Tests.** `ScriptedUpdateTest.failsWithOneErrorWhateverTheHiddenValue` and `confirmsNoGuessOfAHiddenValueByANoop`. `hasOneStatusWhateverTheHiddenValue` shows the remainder, and is expected to fail.
