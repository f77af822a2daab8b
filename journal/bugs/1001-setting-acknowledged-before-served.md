# 1001. `PUT _settings` is acknowledged before the region serves it

**Found by** an independent model tester, on real processes.

**How it showed.** `PUT _settings` is acknowledged before the region serves it.

**Cause.** `SettingsUpdate` awaits the catalog only for settings that affect searches.

**Fix.** It always waits, as a change of aliases does. In a region that needs a re-seed the wait ends at once, with `"acknowledged": false`, which `recover` does not read.

**Cost.** The request takes one replication lag longer.

**Test.** `GatewayRoleTest.acknowledgesASettingOnlyOnceThisRegionServesIt`.
