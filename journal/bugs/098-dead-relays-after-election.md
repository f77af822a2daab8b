# 98. Two dead relays cannot be replaced after an election

**Found by:** an independent model tester of the operator's procedures.

**How it showed:** Both drains waited for a report of the region for ever.

**Cause:** A relay enters a new epoch only with a live peer, so the survivor never received the catalog, and home ignored its
reports as outdated.

**Fix:** It needs no peer once its topology, which arrives by gossip, shows both as draining. A live peer can still object.

**Tests:** `RelayMembershipTest.theLastVoterEntersANewEpochOnceBothPeersAreDraining`; the script
`operator_dead_relays_after_election`.

**Cost:** Such a relay, if it is behind the end of a backup, can follow a restored home. The index nodes' served positions
then report the mismatch.
