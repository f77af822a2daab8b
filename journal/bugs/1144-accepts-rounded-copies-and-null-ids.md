# 1144. `load` saves a fraction that an integer sub-field or `copy_to` target truncates

**Found by** an independent model tester, on real processes.

**How it showed.** `load` saves a fraction that an integer sub-field or `copy_to` target truncates.

**Cause,** by reading. `checkCopyTargets` runs only for string fields, and only with a format option.

**Open.** No fix has been tried yet.

**Test.** `load_accepts_rounded_copies_and_null_ids`, which is expected to fail.
