# 1801. Two relays that a re-seed had dropped kept serving the lost history

**Found by** a model fixer, in the logs of [1800](1800-lost-catalog-reverts-reseeded-topology.md).

**How it showed.** Two voting relays were replaced after the backup, home was restored and restarted, and the third relay died. `reseed` reported the region as re-seeded, with the two old relays. A gateway beside an added relay still served the lost document, labeled as stale.

**Cause.** A relay learned the voting set of a re-seed only from its log or from a voter's merge. Home cannot dial a node that its topology lacks, and the new voters do not contact it. The two added relays remained a majority of the lost set.

**Fix.** A relay's probes are answered on its own connection. If the answer names a re-seed after the relay's voting set, it fetches home's catalog once, and stops voting unless that set has it (`ReadPointService.maybeFetchReseededVotingSet`).

**Cost.** One request for the catalog for each voting relay and re-seed. No message changed, and no Spin model either.

**Test.** `RelayReplacementTest.keepsServingTheSupersededHistoryOnlyIfAReseedKeepsItsVoters`.

Relays that cannot reach home serve their old state until they can, as any region that is cut off during a re-seed does.
