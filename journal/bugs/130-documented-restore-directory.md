# 130. The documented `restore` wrote where the documented deployment never reads

**Found by** an independent model tester of the operator's procedures.

**How it showed.** `restore` exited with 0, and the nodes founded an empty history.

**Cause.** The page had `--data-dir /var/lib/tidemark`, and the systemd unit a subdirectory with the node's name.

**Fix.** The page has the unit's directory and user, and says how to recognize the restored history. `restore` refuses a directory
that contains one with the node's name.

**Tests.** `BackupIT`; the script `operator_documented_restore_directory`, which reads both paths from the files. The `sudo`
commands were not run.

**Cost.** None.
