# Recovering the catalog

**Problem.** `load` repeated a list of known changes through the public API: five settings, the aliases, a creation and a deletion. Each newer feature was missing from that list:
deleted indexes ([898](bugs/898-recover-omits-deleted-indexes.md)), canaries ([899](bugs/899-recover-reverts-canary-region.md)), indexing versions ([900](bugs/900-export-lacks-indexing-version.md)),
changes in place ([901](bugs/901-recover-fails-after-in-place-change.md)) and cluster settings ([975](bugs/975-recover-omits-cluster-settings.md)).

**Design.** The tools send home two whole catalogs: that at the last shared position, and that at the end of the lost history. `CatalogRecovery` merges them into home's in one record.
Of each index, alias and cluster setting it takes the survivor's state, unless home has changed that too. An index is copied as a record, so a future component needs no code here.
The copy takes the path of a restore from a deletion: same id, new generation numbers, and a backfill. `recover` then asks home for the remaining differences, and ends the hold only if there are none.

`load` sends the same request for its one index, without the aliases, which it moves after the rows. Without a hold, only a missing index is added.

| option | why not |
| --- | --- |
| Extend the list | Each entry needs an API that can reach the lost state. None sets an id or an indexing version, and a rebuild needs the regions, which follow another history. |
| Replace home's catalog with the survivor's | It loses what clients have created or changed during the hold, and has the lost topology and history. |
| Merge in the tool | Comparing two indexes needs the rules by which a re-seed settles a rebuild, which are home's. |
| Let rows address a deleted index | The write path resolves names. A staging name needs no change there. |
| Copy the members too | The restored log group and the fence depend on home's topology. `recover` names the changes instead. |

## Runs against a model

`rig/scripts/repro/operator_recovery_campaign.py` compares every document, version, tombstone, alias and setting after each recovery.
On 876471e9, an independent model tester ran the seeds 14601 to 14610, which draw all seven procedures, with `timer_scale=4`.

| seeds | result |
| --- | --- |
| Four | Passed at once. |
| Three | Passed after a first attempt on overloaded cores was aborted. |
| Two | Passed after errors of the campaign itself were fixed. |
| 14610 | First lost the last writes, because it killed every relay that held them before their next sync, which is a documented loss. It passed with a refresh before the kill. |

Two later seeds found more. In 15701 (`bootstrap,restore,same-backup --deleted --canaries`), two deleted indexes had one uuid, because one recovery had copied both (bug 1573).
In 15702 (`majority,elsewhere --layout`), a rebuild with `number_of_replicas: 0` put a shard on the node that was down, and still waited for it after four minutes. The campaign now draws one replica with `majority`.
