# 1001. `PUT _settings` is acknowledged before the region serves it

**Found by** an independent model tester, on real processes.

**How it showed.** `PUT _settings` is acknowledged before the region serves it.

**Cause,** by reading. `SettingsUpdate` awaits the catalog only for settings that affect searches. Always waiting must not block `recover` during a write hold.

**Open.** No fix has been tried yet.

**Test.** `readpoint_setting_acknowledged_before_served`, which is expected to fail.
