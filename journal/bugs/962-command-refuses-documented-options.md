# 962. `rebuild` refuses `--setting sort=null`, and options beside `--file`

**Found by** an independent model tester, on real processes.

**How it showed.** `rebuild` refuses `--setting sort=null`, and options beside `--file`.

**Cause,** by reading. `RebuildCommand.createBody` sends `null` as a string, and puts options beside `settings.index`.

**Open.** No fix has been tried yet.

**Test.** `rebuild_command_refuses_documented_options`, which is expected to fail.
