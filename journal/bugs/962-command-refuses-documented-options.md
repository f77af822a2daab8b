# 962. `rebuild` refuses `--setting sort=null`, and options beside `--file`

**Found by** an independent model tester, on real processes.

**How it showed.** `rebuild` refuses `--setting sort=null`, and options beside `--file`.

**Cause.** `RebuildCommand.createBody` sends `null` as a string, and puts options beside `settings.index`.

**Fix.** An option first removes every spelling of its setting from the file's body, with the values above and below it. The value `null` is sent as JSON's null.

**Test.** `RebuildCommandTest`.
