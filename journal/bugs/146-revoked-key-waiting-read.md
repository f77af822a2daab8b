# 146. A revoked key reads later writes through a waiting read

**Found by:** an independent model tester of the fixes of searches.

**How it showed:** A read with a future `min_watermark` and a long `freshness_timeout` returned a document that was written
after its key had been revoked.

**Cause:** The fix of bug 20 checked the key for the last time when the handler started.

**Fix:** The key of every read is checked again before its response. A bulk that has started still ends, since all of it was
sent under a valid key.

**Tests:** `HttpSecurityTest.withholdsTheResponseOfAReadWhoseKeyIsRevokedWhileItWaits`; the script
`security_revoked_key_waiting_read`.

**Cost:** A third SHA-256 of the key per read; not measured.
