# An independent test of the recovery and update fixes

A model that wrote none of them tested `e793b852` on real processes, with one or two regions. Each row is one run, unless a bug's file says otherwise.

| fix | attempt | result |
| --- | --- | --- |
| 340, 341 | 44 pairs of a source and a patch | [468](bugs/468-partial-point-erases-points-in-array.md) |
| 350, 351 | Six indexes, five of them deleted and restored in different ways. During the hold: a retrying writer, a change of leader and a reboot of home. | Documents, aliases and tombstones were right, and no read showed a deleted document. |
| 350 | An export from an earlier outage | [465](bugs/465-outdated-export-begins-reseed.md) |
| 350, 400 | Retrying writers on three gateways, through a rollback and through a lost majority | No write passed the hold. [467](bugs/467-load-awaits-region-without-read-point.md) |
| 400 | A failed update, or a `noop`, before the first report | [466](bugs/466-noop-ends-loss-detection.md) |
| 296 | A change of leader between a rollback and the first write | 412 in the cut-off region |
| 370 | The headers of a kept and a lost write, in a get, search, count, `_mget`, `_msearch` and scroll | 200 and 412 |
| 406 | A gateway paused with a write in flight, through a restore and a re-seed | 504 for `refresh` |
| 329, 331, 371 | A rolled-back home beside an outdated, an empty and a dead relay; in one of three runs a live one was draining | 503 until the dead relay started, then the served watermark |
| 372 | Emptied nodes | Health named `bootstrap`. |
| 293 | 72 pauses of log nodes, timed or triggered by an election's log lines, over 23 epochs | None of 943 saved writes was lost. The pauses may never have hit the race. |
| 295 | An export without a leader, beside a relay of the restored history | It had exactly the lost writes. The region did not end where the histories part. |
| 129 | Its scripts | [469](bugs/469-abandoned-log-begins-write-hold.md) |

330 and 373 were not run.

Seen, and not changed:

- Under `ignore_malformed`, `{}` replaces a point that is stored as text or as an array, and an unknown key makes a stored point malformed. Both get 200.
- An update from `0.1` to `0.10000000000000000001` is a `noop`.
