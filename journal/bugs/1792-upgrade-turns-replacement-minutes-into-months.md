# 1792. The upgrade turned `placement.replace_after: 5M` into 155 days

**Found by** reading the fix of [1002](1002-month-retention-purges-after-minute.md), which caused it. No release has it.

**How it showed.** Release 0.4.0 reads `5M` as five minutes. After the upgrade, a dead node would have kept its votes and replicas for five months, without a warning.

**Cause.** That fix treated the setting as a retention, where the longer reading is the safe one. It is a timeout: an early replacement only costs a copy.

**Fix.** A stored or configured `M` is a minute again. `PUT /_cluster/settings` refuses the unit, so that no new value is misread.

**Cost.** A program that sends `5M` gets 400, which names `m` and `d`.

**Tests.** `MonthUnitTest.keepsTheMinutesOfAStoredReplacementTimeout`, `GatewayRoleTest.refusesMonthsAsAReplacementTimeout`.
