# 258. Just after a cut, a green gateway refuses writes

**Found by** `ApiContractIT`, which failed in two whole runs, and then shown with a script on `ef892978`: one write of 24.

**How it showed.** The region was green again, yet a write got 503, "home is unreachable", within milliseconds.

**Cause.** A gateway that has found no log node for 3 s refuses at once. Its connections reopen with a backoff of up to 1 s, so the relay's can be first.

**Fix.** When the gateway sees its region's lag fall to 3 s, in a status or in the exchange that health uses, its own 3 s start anew.

**Tests.** `ReadAvailabilityTest.holdsARequestToHomeForAGatewayThatReconnectsAfterItsRelays`; `region_write_refused_after_heal.py`.

**Cost.** If only the gateway stays cut off, its writes wait 3 s once more before they fail.

**Wrong guess.** We first suspected the fix of 238, which had just changed the gateway's choice of a relay.

**Tried in vain.** The first fix restarted the timeout when a relay had a source again, and `ApiContractIT` failed as before. An idle region is green as soon as one
probe has reached home, which was 185 ms before the stream resumed.
