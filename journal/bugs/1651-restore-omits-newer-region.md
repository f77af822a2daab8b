# 1651. After `restore --home` into an emptied region, `recover` omits a surviving newer region (open)

**Found by** an independent model, by reading, and reproduced on real processes with a model tester's script: in two of two runs, and not under `--control`.

**How it shows.** `eu` joins after the backup, and serves a later write. Home and every disk of `us-west` are lost, and home is restored in `us-west` with `--home`. `recover` exits with 0 and ends the hold, without that write. `eu` still has it.

**Cause,** by reading. Neither the backup nor the emptied region knows `eu`, and `eu` does not know the restored log nodes. So nobody reports to the hold, and nobody is awaited.

**Open.** No fix has been tried. `restore --replace-topology` with the surviving region works, and is in the manual. Left to try: the hold also awaits every region of the restored nodes' `cluster.yaml` that the backup lacks, as the poll of [501](501-second-home-is-never-fenced.md) does.

**Test.** `operator_restore_omits_newer_region` is expected to fail.
