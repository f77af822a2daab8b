# 922. Script errors gave a `write` key the value of a hidden number

**Found by** an independent model tester of access control, on real processes.

**How it showed.** `reserve_price += N; missing_field += 1` always fails, and its reason told whether the first statement had overflowed. 21 requests yielded the value, and saved nothing. The result `noop` confirmed a guess of a hidden string.
After a first fix, the status of `x += N; x -= N` still told of an overflow, and a second tester saw the change feed confirm a guess: the right one appeared as `op: update`, and a wrong one as `op: index`.
Reading found a third comparison. A write with `if_max_seq_no` got `noop` if its source equalled the stored one, and otherwise 409, so it tested any number of guesses and saved nothing.

**Cause.** Home compared values of the request with stored ones, without regard to the key's role or to the `_source` filter.

**Fix.** The gateway marks each update and each write with `if_max_seq_no` of a key below `admin` (`WriteCondition.concealsHiddenValues`). `HiddenValueGuard` then applies these rules, none of which reads the document:

- A marked script that reads a hidden field gets 403, unless the field is a searchable number, whose value the key can read anyway. So hidden ranking counters keep working.
- A marked write is never taken for its own repetition on an index that hides fields.
- An update that supplies a hidden value, or an array that may replace one, never reports `noop`. It is a put, unless the value is a searchable number. A whole document is always a put on such an index. This holds for every role, because the role `read` sees the feed.
- Every 400 of a script that reads a hidden path has one error, and the error for an oversized document omits its length.

**Rejected.** Unbounded integers, because a mapped type has a range too. Refusing such scripts to every role, which needs no mark, but takes them from clusters without keys for no gain.

**Cost.** A `write` key can no longer increment a hidden field that is unmapped or not searchable. On an index that hides fields, a whole document that changes only a price is indexed again.
Each update of a `write` key carries a condition of about 100 bytes to home, by the length of its names; not measured. A leader of 0.4.0 ignores the mark.

The limits on a document still depend on the size of its hidden values. That is [1290](1290-limits-reveal-size-of-hidden-values.md).

**Tests.** In `ScriptedUpdateTest`: `failsWithOneErrorWhateverTheHiddenValue`, `hasOneStatusWhateverTheHiddenValue`, and those that begin with `confirmsNoGuess`. `UpdateRoleTest` covers the mark.

**Second reading** of the fix, by an independent model. Fixed as reported, given 1290. Bug 1290 has a further case: the exemption for searchable numbers assumes that the indexed value equals the stored one. For a `half_float`, a `scaled_float` or a fraction in an `integer`, increments and `docvalue_fields` yield the further digits.
