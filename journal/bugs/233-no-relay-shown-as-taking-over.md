# 233. No relay is shown as taking over if the survivor had missed the last read point

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Two voting relays died while the third was paused. After their drain, `cluster nodes` said only that the leader waited for a report, so the operator could not tell which relay to force.

**Cause.** The listing took the report with the newest read point, however old. That was a dead relay's, and was then discarded because it predated the catalog.

**Fix.** The listing chooses among the relays that still report. So does the rollback of one region, which had the same mistake.

**Tests.** `LogNodeDrainTest.namesTheBlockerAlthoughADeadRelayHasReportedANewerReadPoint`; the script `operator_dead_relays_with_lagging_survivor`.

**Cost.** None known. `GET /_replication` still uses the old report, so that its watermark does not decrease.
